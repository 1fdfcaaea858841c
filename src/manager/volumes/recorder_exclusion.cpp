#include "manager/volumes/recorder_exclusion.h"

namespace twinblock::manager {
namespace {

const pb::AttachmentRecord& get_record(const Attachment& attachment) {
  return attachment.volume->get_attachment_record(attachment);
}

template <typename Message>
bool is_application(const Message& message) {
  return message.has_is_recorder() && !message.is_recorder();
}

}  // namespace

bool is_recorder(const Attachment& attachment) { return get_record(attachment).is_recorder(); }

bool is_application_writer(const Attachment& attachment) { return is_application(get_record(attachment)); }

bool is_excluded_by_recorder(const Attachment& attachment, const pb::AttachRequest& request) {
  return is_application(request) && is_recorder(attachment);
}

Status check_recorder_may_write(const Volume& volume, const pb::AttachRequest& request) {
  if (!request.is_recorder()) return {};
  for (const Attachment* attachment : volume.attachments) {
    if (!is_application_writer(*attachment)) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "an application on node {} has attached volume {}; the recorder overwrites its "
                      "volumes, so create a new one",
                      volume.get_attachment_record(*attachment).node_name(), volume.get_name());
  }
  if (volume.stored->application_end_id() < request.inspecting_attachment_id()) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "an application may have written to volume {} since the recorder started",
                    volume.get_name());
}

}  // namespace twinblock::manager
