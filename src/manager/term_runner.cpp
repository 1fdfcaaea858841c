#include "manager/term_runner.h"

#include <spdlog/spdlog.h>

#include "manager/metadata/metadata_adoption.h"
#include "manager/metadata/metadata_builder.h"
#include "manager/metadata/metadata_recovery.h"

namespace twinblock::manager {
namespace {

constexpr Duration kPreparedStateLifetime = 10s;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kRefusalRetryDelay = 10s;
// Peers connect to a standby in advance, but need this long to notice that a manager has started.
constexpr Duration kReconnectTime = 2500ms;
// No drive stores the terms, but a node may still know one. So each metadata recovery skips this many.
constexpr uint64_t kTermsPerGeneration = 1'000'000'000;

}  // namespace

void TermRunner::start() {
  store_.late_leader_callback = [this](MetadataSnapshot snapshot) {
    verify_checksums(snapshot);
    auto state = decode_state(snapshot);
    prepared_state_ = {std::move(snapshot), std::move(state),
                       environment_.get_time() + kPreparedStateLifetime};
  };
  store_.refusal_callback = std::bind_front(&TermRunner::set_refusal, this);
  tasks_.spawn(run_terms());
}

void TermRunner::stop() {
  tasks_.cancel_all();
  store_.late_leader_callback = nullptr;
  store_.refusal_callback = nullptr;
  is_recovery_requested_ = false;
}

void TermRunner::request_metadata_recovery() {
  is_recovery_requested_ = true;
  end_term("an operator has requested a metadata recovery");
}

void TermRunner::drop_expired_state() {
  if (prepared_state_ && environment_.get_time() >= prepared_state_->expiry_time) prepared_state_.reset();
}

void TermRunner::set_refusal(const Status& reason) {
  if (!reason.is_ok()) spdlog::error("{}", reason);
  refusal_ = reason;
}

void TermRunner::end_term(std::string_view reason) {
  if (!std::exchange(is_term_over_, true)) spdlog::warn("term {} ends: {}", term_, reason);
  term_end_.notify_all();
}

void TermRunner::require_term_above(uint64_t used_term, std::string_view reason) {
  highest_used_term_ = std::max(highest_used_term_, used_term);
  if (used_term > term_) end_term(reason);
}

Task<> TermRunner::run_terms() {
  for (;;) {
    term_ = co_await store_.acquire_leadership(highest_used_term_ + 1);
    is_term_over_ = has_term_failed_ = false;
    {
      TaskScope term_tasks(environment_);
      term_tasks.spawn(watch_leadership());
      term_tasks.spawn(serve_term());
      while (!is_term_over_) co_await term_end_.wait();
    }
    term_ = 0;
    observer_.prepare_term_end();
    const bool had_handler = std::exchange(handler_, nullptr) != nullptr;
    observer_.on_term_end(had_handler);
    if (has_term_failed_)
      co_await sleep_for(environment_, refusal_.is_ok() ? kRetryDelay : kRefusalRetryDelay);
  }
}

Task<> TermRunner::watch_leadership() {
  co_await store_.wait_until_leadership_lost();
  end_term("this manager has lost the leadership");
}

Task<> TermRunner::serve_term() {
  Status status = co_await create_handler();
  if (status.is_ok()) {
    observer_.prepare_term_begin();
    if (is_term_over_) co_return;
    is_recovery_requested_ = false;
    spdlog::info("manager {} begins term {}", options_.manager_name, term_);
    observer_.on_term_begin();
    status = co_await handler_->run();
  }
  has_term_failed_ = !status.is_ok();
  // Every manager finds the same stale metadata, but any other cause may be local to this one.
  if (has_term_failed_ && status.get_code() != ErrorCode::kDataLoss) store_.yield_leadership();
  end_term(status.is_ok() ? "the recovery or adoption of the metadata has ended" : status.get_message());
}

Result<std::unique_ptr<ClusterState>> TermRunner::decode_state(const MetadataSnapshot& snapshot) {
  auto state = std::make_unique<ClusterState>(environment_, options_);
  TWINBLOCK_RETURN_IF_ERROR(load_state(snapshot, *state));
  return state;
}

Task<Status> TermRunner::create_handler() {
  std::optional<PreparedState> prepared = std::exchange(prepared_state_, std::nullopt);
  const auto snapshot = co_await checksummed_store_.load_all();
  if (!snapshot.is_ok()) co_return snapshot.get_status();
  const auto owner = snapshot->find(kMetadataOwnerKey);
  refusal_ = {};
  if (owner != snapshot->end()) set_refusal(check_metadata_owner(owner->second, options_.cluster_id));
  TWINBLOCK_CO_RETURN_IF_ERROR(refusal_);
  if (decode_revoked_serials(*snapshot).contains(options_.certificate_serial)) {
    const Status reason = make_error(ErrorCode::kPermissionDenied,
                                     "the credential of manager {} (serial {}) is revoked; install a new one",
                                     options_.manager_name, options_.certificate_serial);
    if (options_.revocation_callback) options_.revocation_callback(reason);
    co_return reason;
  }
  const Duration startup_timeout =
      std::max(options_.target_silence_timeout, start_time_ + kReconnectTime - environment_.get_time());
  const TermContext context{environment_, options_, checksummed_store_, sessions_,
                            std::min(startup_timeout, 10 * kReconnectTime)};
  const auto cluster = decode_cluster(*snapshot);
  if (cluster.get_code() == ErrorCode::kUnsupportedVersion) co_return cluster.get_status();
  if (owner == snapshot->end()) {
    handler_ = create_metadata_adoption(context, *snapshot);
    if (handler_) co_return Status();
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await commit_metadata_owner(context));
  }
  feature_level_ = decode_feature_level(cluster.is_ok() ? cluster->feature_level() : 0);
  bool is_metadata_usable = false;
  if (cluster.is_ok() && !cluster->is_stale()) {
    require_term_above((cluster->recovery_base_id() >> kGenerationShift) * kTermsPerGeneration,
                       "the lost metadata may have issued later terms");
    const bool is_prepared = prepared && prepared->snapshot == *snapshot;
    auto state = is_prepared ? std::move(prepared->state) : decode_state(*snapshot);
    is_metadata_usable = state.is_ok();
    if (is_metadata_usable && !is_recovery_requested_) {
      handler_ = create_leader(context, std::move(*state));
      co_return Status();
    }
    if (!is_metadata_usable) spdlog::error("{}", state.get_status());
  }
  handler_ = create_metadata_recovery(context, *snapshot, cluster.is_ok() ? *cluster : pb::StoredCluster(),
                                      is_metadata_usable);
  co_return Status();
}

}  // namespace twinblock::manager
