#include "sim/frontend/ambiguous_writes.h"

#include "frontend/connection.h"

namespace twinblock::sim {
namespace {

bool overlaps_range(const history::Operation& operation, const ByteRange& range) {
  for (size_t sector = 0; sector < history::kSectorCount; ++sector) {
    if (history::has_sector(operation.sector_mask, sector) &&
        range.contains({operation.block_index * kBlockSize + sector * kSectorSize, kSectorSize})) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool AmbiguousWrites::is_repeated_by(const Original& original, const HostRequest& request,
                                     const ByteRange& range) {
  const history::Operation& operation = *request.operations.front();
  return original.volume_id == operation.volume_id && original.write_id == operation.write_id &&
         range.contains(original.range) && !original.connection->is_open(HostConnection::Side::kDaemon);
}

// The window is that of an NBD connection that was already open, which is the longest.
void AmbiguousWrites::advance_resend_window(const std::shared_ptr<HostConnection>& connection) {
  ResendWindow& window = windows_[connection];
  const size_t loss_count = count_losses(*connection);
  if (window.loss_count != loss_count) window = {.loss_count = loss_count};
  const Duration time(context_.get_time_ns());
  if (window.command_count++ > 0)
    window.active_time += std::min<Duration>(time - window.last_command_time, 1s);
  window.last_command_time = time;
  if (window.command_count <= Connection::kMaxRequestCount ||
      window.active_time <= ExportSession::kOpenSessionResendTime)
    window.end_time = time;
}

size_t AmbiguousWrites::count_losses(const HostConnection& connection) const {
  return connection.get_restart_count() + std::ranges::count_if(windows_, [](const auto& entry) {
           return !entry.first->is_open(HostConnection::Side::kDaemon);
         });
}

void AmbiguousWrites::add_transmission(const HostRequest& request,
                                       const std::shared_ptr<HostConnection>& connection, uint64_t tag) {
  const size_t restart_count = connection->get_restart_count();
  std::erase_if(originals_, [&](const Original& original) {
    return original.connection == connection && original.tag == tag &&
           original.restart_count == restart_count;
  });
  advance_resend_window(connection);
  if (request.kind == history::OperationKind::kRead) return;
  const history::Operation& operation = *request.operations.front();
  for (const ByteRange& range : request.ranges) {
    int64_t start_ns = operation.invoke_ns;
    for (const Original& original : originals_) {
      if (is_repeated_by(original, request, range)) start_ns = std::min(start_ns, original.start_ns);
    }
    originals_.push_back({operation.volume_id, operation.attachment_id, operation.write_id, range, start_ns,
                          connection, tag, restart_count});
  }
}

void AmbiguousWrites::remove_originals(const HostConnection& connection) {
  std::erase_if(originals_,
                [&](const Original& original) { return original.connection.get() == &connection; });
}

// The history lacks an attachment that the manager has committed, if its attach has not returned success. It
// also lacks those that resume an export, which are no other attachments.
bool AmbiguousWrites::has_other_attachment_since(const Original& original, const Host& host) const {
  const uint64_t own_id = to_integer(host.get_id());
  return std::ranges::any_of(context_.stored_attachments[original.volume_id], [&](const auto& entry) {
    const auto& [id, attachment] = entry;
    return id != own_id && attachment.end_ns >= original.start_ns &&
           (attachment.node_name != daemon_process_.get_name() ||
            attachment.concurrent_ids.contains(own_id) ||
            std::ranges::count(context_.get_attaches(), id, &history::AttachEvent::attachment_id) > 0);
  });
}

// The daemon cannot see what another attachment does.
bool AmbiguousWrites::was_read_and_overwritten(const Original& original, const Host& host) const {
  bool was_read = has_other_attachment_since(original, host);
  // A metadata recovery skips attachment ids, because it cannot tell which of them were issued.
  was_read |= context_.has_any_marked_since("manager_metadata_recovered", original.start_ns);
  // The export of the original may have been shared although its successor is not.
  const bool was_shared =
      std::ranges::any_of(context_.get_attaches(), [&](const history::AttachEvent& attach) {
        return attach.attachment_id == original.attachment_id && attach.mode == history::AccessMode::kShared;
      });
  bool was_overwritten = was_read && (was_shared || host.get_mode() == pb::ATTACHMENT_MODE_SHARED);
  // Without an answer from a manager, the daemon must assume another attachment.
  if (context_.has_marked_since(daemon_process_, "f5_attachment_assumed", original.start_ns)) {
    was_read = true;
    was_overwritten |= was_shared || host.get_mode() == pb::ATTACHMENT_MODE_SHARED;
  }
  // An exclusive export excludes other writers, but not in the time between two exports.
  was_overwritten |= original.attachment_id != to_integer(host.get_id()) &&
                     std::ranges::any_of(context_.get_attaches(), [&](const history::AttachEvent& attach) {
                       return attach.volume_id == original.volume_id &&
                              attach.response_ns > original.start_ns &&
                              attach.attachment_id != to_integer(host.get_id());
                     });
  for (const history::Operation& operation : context_.get_operations()) {
    if (operation.volume_id != original.volume_id || operation.response_ns < original.start_ns ||
        !overlaps_range(operation, original.range)) {
      continue;
    }
    const bool is_read = operation.kind == history::OperationKind::kRead;
    was_read |= is_read || operation.kind == history::OperationKind::kCompareAndWrite;
    was_overwritten |= !is_read && operation.write_id != original.write_id;
  }
  return was_read && was_overwritten;
}

bool AmbiguousWrites::consume_original(const HostRequest& request, const Host& host) {
  const ResendWindow& window = windows_[request.connections.back()];
  const bool may_be_overtaken = window.end_time.count() >= request.operations.front()->invoke_ns ||
                                window.loss_count != count_losses(*request.connections.back());
  for (const bool is_equal : {true, false}) {
    for (Original& original : originals_) {
      bool& has_failure = is_equal ? original.has_equal_failure : original.has_larger_failure;
      const auto is_match = [&](const ByteRange& range) {
        return (range == original.range) == is_equal && is_repeated_by(original, request, range);
      };
      if ((has_failure && !may_be_overtaken) || std::ranges::none_of(request.ranges, is_match) ||
          !was_read_and_overwritten(original, host))
        continue;
      has_failure = true;
      context_.count_event("front_end.ambiguous_write_failed");
      return true;
    }
  }
  return false;
}

}  // namespace twinblock::sim
