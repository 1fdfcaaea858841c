// `history record` overwrites a volume in which it has found no data of an application. That finding holds
// only until an application can write, so the two never have writable attachments at the same time, and a
// recorder cannot attach if an application has had one since the inspection began. A metadata recovery
// loses the ended attachments, so the recorder repeats the inspection after one.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// Both are false for a reader, and if the kind of the writer is unknown.
bool is_recorder(const Attachment& attachment);
bool is_application_writer(const Attachment& attachment);

// Whether `request` is that of an application, and conflicts with `attachment` in any mode.
bool is_excluded_by_recorder(const Attachment& attachment, const pb::AttachRequest& request);
// Fails with kAlreadyExists. A recorder preempts no application.
Status check_recorder_may_write(const Volume& volume, const pb::AttachRequest& request);

}  // namespace twinblock::manager
