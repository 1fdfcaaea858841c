#include "frontend/daemon/restriction_backup.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <spdlog/spdlog.h>

#include "frontend/daemon/nbd_names.h"
#include "frontend/daemon/unknown_clients.h"

namespace twinblock {
namespace {

constexpr Duration kRetryDelay = 1s;

// By default, the order of a map's entries depends on its address, so a simulated run would not repeat.
std::string serialize_in_key_order(const pb::DaemonState& state) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.SetSerializationDeterministic(true);
    state.SerializeToCodedStream(&output);
  }
  return bytes;
}

}  // namespace

RestrictionBackup::RestrictionBackup(Environment& environment, DaemonPlatform& platform, ClientNode& node,
                                     const std::string& nbd_socket_path, bool discards_stored_record,
                                     AdoptCallback adopt)
    : environment_(environment),
      platform_(platform),
      node_(node),
      socket_checksum_(compute_socket_checksum(nbd_socket_path)),
      discards_stored_record_(discards_stored_record),
      adopt_(std::move(adopt)) {
  // A request in progress is sent to that leader anyway.
  node_.set_new_leader_callback([this] {
    if (!stored_content_ || stored_content_->is_empty()) return;
    stored_content_.reset();
    start_updates();
  });
}

void RestrictionBackup::update_state(const pb::DaemonState& state) {
  content_ = {state.state_id(), list_crash_restrictions(state, ClientScope::kAll), {}, content_.recovery_id};
  for (const pb::ExportRecord& record : state.exports()) {
    if (!record.nbd_export_name().empty()) content_.attachment_ids.push_back(record.attachment_id());
  }
  is_required_ |= !content_.restrictions.empty();
  start_updates();
}

void RestrictionBackup::start_updates() {
  if (is_required_ && !has_stored_record() && updates_.is_empty()) updates_.spawn(run_updates());
}

Task<Status> RestrictionBackup::synchronize(Duration timeout) {
  const TimePoint deadline = environment_.get_time() + timeout;
  is_required_ = true;
  start_updates();
  for (const uint64_t store_count = started_store_count_;
       !is_current() && last_successful_store_ <= store_count; co_await completions_.wait(deadline)) {
    if (environment_.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "no manager has stored the names of the NBD exports: {}",
                           last_status_.is_ok() ? Status(ErrorCode::kTimeout) : last_status_);
    }
  }
  co_return {};
}

Task<> RestrictionBackup::run_updates() {
  co_await sleep_for(environment_, 0s);  // Concurrent changes share one request.
  while (!has_stored_record()) {
    last_status_ = co_await (is_loaded_ ? store_record() : load_record());
    is_unsupported_ = last_status_.get_code() == ErrorCode::kUnsupportedVersion;
    completions_.notify_all();
    if (!last_status_.is_ok()) co_await sleep_for(environment_, kRetryDelay);
  }
}

Task<Status> RestrictionBackup::load_record() {
  pb::NodeRecordRequest request;
  request.set_key(get_key());
  const auto reply = co_await node_.access_node_record(std::move(request), kCallTimeout);
  if (!reply.is_ok()) co_return reply.get_status();
  replaced_records_.clear();
  // A successor would have removed this daemon's record, so the others are those of its neighbors.
  const bool has_own_record = std::ranges::any_of(reply->records(), [this](const auto& record) {
    pb::DaemonState state;
    return record.key() == get_key() && state.ParseFromString(record.value()) &&
           !platform_.is_from_earlier_boot(state);
  });
  const bool has_resumed_exports = !content_.attachment_ids.empty();
  for (const pb::RelatedNodeRecord& record : reply->records()) {
    // What a running daemon has adopted from this one was not lost.
    if (record.has_running_writer() ? has_own_record || has_resumed_exports
                                    : has_own_record && !discards_stored_record_)
      continue;
    TWINBLOCK_CO_RETURN_IF_ERROR(adopt_record(record));
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(check_for_lost_record(*reply));
  content_.recovery_id = reply->recovery_id();
  if (reply->records().empty()) stored_content_ = {content_.state_id};
  is_loaded_ = true;
  co_return {};
}

Status RestrictionBackup::adopt_record(const pb::RelatedNodeRecord& record) {
  pb::DaemonState state;
  if (!state.ParseFromString(record.value()))
    return {ErrorCode::kDataLoss, "the manager's record of the NBD export names is damaged"};
  bool is_replaced = !record.has_running_writer() && record.key() != get_key();
  if (state.state_id() != content_.state_id && !discards_stored_record_) {
    // Another boot id can also be that of another host, whose daemon then needs the record.
    const size_t stored_count = state.nbd_name_restrictions().size();
    if (platform_.is_from_earlier_boot(state)) remove_local_restrictions(state);
    is_replaced &= state.nbd_name_restrictions().size() == stored_count;
    pb::DaemonState adopted_state;
    for (auto& [name, restriction] : *state.mutable_nbd_name_restrictions()) {
      if (record.has_running_writer() && !restriction.is_adopted()) continue;
      restriction.set_is_adopted(true);
      if (restriction.boot_id() != platform_.get_boot_id()) restriction.clear_boot_id();
      (*adopted_state.mutable_nbd_name_restrictions())[name] = restriction;
    }
    if (!adopted_state.nbd_name_restrictions().empty()) {
      spdlog::warn(
          "the state of an earlier daemon at this NBD socket is missing, so the exports that its clients "
          "could reach get new names. To keep the names, stop those clients and pass --forget-nbd-clients");
      TWINBLOCK_RETURN_IF_ERROR(adopt_(adopted_state));
    }
  }
  if (is_replaced) replaced_records_.push_back(record);
  return {};
}

Status RestrictionBackup::check_for_lost_record(const pb::NodeRecordReply& reply) {
  const auto is_from_predecessor = [&](const pb::RelatedNodeRecord& record) {
    pb::DaemonState state;
    return !record.has_running_writer() && state.ParseFromString(record.value()) &&
           state.recovery_id() == reply.recovery_id();
  };
  if (!std::exchange(may_lack_restrictions_, false) || reply.recovery_id() == 0 ||
      std::ranges::any_of(reply.records(), is_from_predecessor))
    return {};
  spdlog::warn(
      "this daemon has a new state, and a metadata recovery may have lost the record of an earlier one. NBD "
      "clients that started before it, and possible relays, must use the printed export names. If no client "
      "of an earlier daemon at this socket runs, start `serve` once with --forget-nbd-clients");
  pb::DaemonState state;
  (*state.mutable_nbd_name_restrictions())[NbdNames::kAnyName] = make_unknown_client_restriction(platform_);
  const Status status = adopt_(state);
  may_lack_restrictions_ = !status.is_ok();
  return status;
}

Task<Status> RestrictionBackup::store_record() {
  const Content content = content_;
  pb::NodeRecordRequest request;
  request.set_key(get_key());
  request.mutable_removals()->Assign(replaced_records_.begin(), replaced_records_.end());
  pb::NodeRecord& record = *request.mutable_replacement();
  if (!content.is_empty()) {
    pb::DaemonState state = encode_restrictions(content.restrictions);
    state.set_boot_id(platform_.get_boot_id());
    state.set_state_id(content.state_id);
    state.set_recovery_id(content.recovery_id);
    record.set_value(serialize_in_key_order(state));
    record.mutable_attachment_ids()->Assign(content.attachment_ids.begin(), content.attachment_ids.end());
  }
  stored_content_.reset();
  ++started_store_count_;
  const auto reply = co_await node_.access_node_record(std::move(request), kCallTimeout);
  if (!reply.is_ok()) co_return reply.get_status();
  stored_content_ = content;
  if (reply->has_recovery_id()) content_.recovery_id = reply->recovery_id();
  replaced_records_.clear();
  last_successful_store_ = started_store_count_;
  co_return {};
}

}  // namespace twinblock
