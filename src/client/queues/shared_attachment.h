// What the threads of one attachment share. The node's thread and each queue have an AttachmentControl of
// their own, which is connected to this by an AttachmentLink.
//
// Changes are published as the latest state and not as messages, so a queue that is never polled delays
// nobody and accumulates nothing.
#pragma once

#include <atomic>
#include <map>

#include "client/control/client_node.h"
#include "client/io/volume_limits.h"
#include "client/io/write_gate.h"
#include "client/mirror/write_state.h"
#include "client/mirror/written_block_cache.h"
#include "client/queues/epoch_exchange.h"
#include "client/queues/mailbox.h"
#include "client/queues/pending_unlocks.h"

namespace twinblock {

constexpr size_t kCacheLineBytes = 64;

// The part for one mirror group.
struct SharedChannel {
  alignas(kCacheLineBytes) WriteState writes{true};
  alignas(kCacheLineBytes) EpochExchange epochs;
  PendingUnlocks unlocks;
};

class AttachmentLink;

class SharedAttachment {
 public:
  SharedAttachment(AttachOptions attach_options, AttachmentId attachment_id)
      : options(std::move(attach_options)), id(attachment_id) {}

  bool is_fenced() const { return is_fenced_; }

  const AttachOptions options;
  const AttachmentId id;
  WrittenBlockCache written_blocks{true};
  SharedLayerList layers;
  VolumeLimits::Rates rates{true};
  alignas(kCacheLineBytes) SharedWriteGate write_gate{true};  // Each write of each queue loads it.

 private:
  friend class AttachmentLink;

  alignas(kCacheLineBytes) std::atomic<bool> is_fenced_ = false;
  std::mutex mutex_;
  std::string fence_reason_;
  std::optional<bool> detach_result_;
  std::shared_ptr<const pb::VolumeState> volume_state_;
  WriteAccess access_;
  std::map<GroupId, SharedChannel> channels_;
  std::vector<AttachmentLink*> links_;
};

// The access of one thread to a SharedAttachment.
class AttachmentLink {
 public:
  // `on_change` runs through `post` after another thread has published something.
  AttachmentLink(std::shared_ptr<SharedAttachment> shared, bool is_queue, const PostFunction& post,
                 std::function<void()> on_change);
  AttachmentLink(const AttachmentLink&) = delete;
  AttachmentLink& operator=(const AttachmentLink&) = delete;
  ~AttachmentLink();

  // False on the node's thread.
  bool is_queue() const { return is_queue_; }
  const std::shared_ptr<SharedAttachment>& get_shared() const { return shared_; }
  const PostFunction& get_post_function() const { return post_; }
  SharedChannel& get_channel(GroupId group_id);

  // Whether another thread has published anything since the last call. Initially true.
  bool take_change() { return has_change_ && has_change_.exchange(false); }
  // Call on a queue's thread, after a change that concerns no other queue.
  void notify_node_thread();
  // Call after a change to a channel or the rates. The next four call it by themselves.
  void notify_other_threads();
  void publish_volume_state(const pb::VolumeState& state);
  // Only the first reason is kept.
  void publish_fence(std::string_view reason);
  // Call after publish_fence(). `is_confirmed`: the manager has confirmed that the fence is complete.
  void publish_detach_result(bool is_confirmed);
  // Atomically replaces the access with the result of `update`, and returns that.
  WriteAccess update_access(const std::function<WriteAccess(const WriteAccess&)>& update);

  std::shared_ptr<const pb::VolumeState> get_volume_state() const;
  WriteAccess get_access() const;
  std::string get_fence_reason() const;
  std::optional<bool> get_detach_result() const;

 private:
  // Precondition of both: shared_->mutex_ is held.
  void notify_link();
  void notify_other_links();

  std::shared_ptr<SharedAttachment> shared_;
  bool is_queue_;
  std::atomic<bool> has_change_ = true;
  PostFunction post_;
  std::function<void()> on_change_;
  Mailbox mailbox_;
};

}  // namespace twinblock
