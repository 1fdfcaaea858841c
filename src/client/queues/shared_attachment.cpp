#include "client/queues/shared_attachment.h"

namespace twinblock {

AttachmentLink::AttachmentLink(std::shared_ptr<SharedAttachment> shared, bool is_queue,
                               const PostFunction& post, std::function<void()> on_change)
    : shared_(std::move(shared)),
      is_queue_(is_queue),
      post_(post),
      on_change_(std::move(on_change)),
      mailbox_(post) {
  const std::lock_guard lock(shared_->mutex_);
  shared_->links_.push_back(this);
}

AttachmentLink::~AttachmentLink() {
  const std::lock_guard lock(shared_->mutex_);
  std::erase(shared_->links_, this);
}

SharedChannel& AttachmentLink::get_channel(GroupId group_id) {
  const std::lock_guard lock(shared_->mutex_);
  return shared_->channels_[group_id];
}

void AttachmentLink::notify_link() {
  if (!has_change_.exchange(true)) mailbox_.get_sender().send(on_change_);
}

void AttachmentLink::notify_other_links() {
  for (AttachmentLink* link : shared_->links_) {
    if (link != this) link->notify_link();
  }
}

void AttachmentLink::notify_node_thread() {
  const std::lock_guard lock(shared_->mutex_);
  for (AttachmentLink* link : shared_->links_) {
    if (!link->is_queue_) link->notify_link();
  }
}

void AttachmentLink::notify_other_threads() {
  const std::lock_guard lock(shared_->mutex_);
  notify_other_links();
}

void AttachmentLink::publish_volume_state(const pb::VolumeState& state) {
  auto copy = std::make_shared<const pb::VolumeState>(state);
  const std::lock_guard lock(shared_->mutex_);
  shared_->volume_state_.swap(copy);
  notify_other_links();
}

void AttachmentLink::publish_fence(std::string_view reason) {
  const std::lock_guard lock(shared_->mutex_);
  if (shared_->is_fenced_) return;
  shared_->fence_reason_ = reason;
  shared_->is_fenced_ = true;
  notify_other_links();
}

void AttachmentLink::publish_detach_result(bool is_confirmed) {
  const std::lock_guard lock(shared_->mutex_);
  shared_->detach_result_ = is_confirmed;
  notify_other_links();
}

WriteAccess AttachmentLink::update_access(const std::function<WriteAccess(const WriteAccess&)>& update) {
  const std::lock_guard lock(shared_->mutex_);
  const WriteAccess access = update(shared_->access_);
  if (std::exchange(shared_->access_, access) != access) notify_other_links();
  return access;
}

std::shared_ptr<const pb::VolumeState> AttachmentLink::get_volume_state() const {
  const std::lock_guard lock(shared_->mutex_);
  return shared_->volume_state_;
}

WriteAccess AttachmentLink::get_access() const {
  const std::lock_guard lock(shared_->mutex_);
  return shared_->access_;
}

std::string AttachmentLink::get_fence_reason() const {
  const std::lock_guard lock(shared_->mutex_);
  return shared_->fence_reason_;
}

std::optional<bool> AttachmentLink::get_detach_result() const {
  const std::lock_guard lock(shared_->mutex_);
  return shared_->detach_result_;
}

}  // namespace twinblock
