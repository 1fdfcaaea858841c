#include "sim_environment/metadata_service.h"

namespace twinblock::sim {

class SimulatedMetadataStore final : public MetadataStore {
 public:
  SimulatedMetadataStore(MetadataService& service, Process& process) : service_(service), process_(process) {}

  Task<uint64_t> acquire_leadership(uint64_t minimum_term) override {
    lease_tasks_.cancel_all();
    bool has_called_back = false;
    while (!co_await transfer_message(process_, service_.process_) ||
           (get_elapsed_time() < service_.lease_end_time_ && term_ != service_.term_)) {
      if (late_leader_callback &&
          get_elapsed_time() + service_.lease_duration / 2 > service_.lease_end_time_ &&
          !std::exchange(has_called_back, true)) {
        late_leader_callback(service_.content);
      }
      co_await sleep_for(process_, process_.get_random().add_jitter(100ms));
    }
    term_ = service_.term_ = std::max(service_.term_ + 1, minimum_term);
    service_.lease_end_time_ = get_elapsed_time() + service_.lease_duration;
    lease_tasks_.spawn(renew_lease());
    co_await transfer_message(service_.process_, process_);
    co_return term_;
  }

  Task<> wait_until_leadership_lost() override { return lease_tasks_.wait_for_all(); }

  Task<Result<std::map<std::string, std::string>>> load_all() override {
    if (!co_await transfer_message(process_, service_.process_)) co_return make_unavailable_error();
    auto snapshot = service_.content;
    if (!co_await transfer_message(service_.process_, process_)) co_return make_unavailable_error();
    co_return std::move(snapshot);
  }

  Task<Status> commit(std::vector<Mutation> mutations) override {
    while (service_.are_writes_stalled && !mutations.empty()) co_await sleep_for(process_, 100ms);
    std::span<Mutation> remaining = mutations;
    do {
      if (!co_await transfer_message(process_, service_.process_) || draw_failure()) {
        co_return make_unavailable_error();
      }
      const bool is_current = term_ == service_.term_;
      const size_t count = std::min(remaining.size(), service_.max_transaction_size);
      if (is_current) apply_transaction(remaining.first(count));
      remaining = remaining.subspan(count);
      if (!co_await transfer_message(service_.process_, process_) || draw_failure()) {
        co_return make_unavailable_error();
      }
      if (!is_current) co_return make_error(ErrorCode::kNotLeader, "term {} has ended", term_);
    } while (!remaining.empty());
    co_return Status();
  }

 private:
  static Status make_unavailable_error() {
    return {ErrorCode::kUnavailable, "the metadata store is unreachable"};
  }

  Duration get_elapsed_time() const { return process_.get_simulation().get_elapsed_time(); }
  bool draw_failure() {
    return process_.get_random().draw_fraction() < service_.commit_failure_probability / 2;
  }

  // Returns false, after a timeout, if the message is lost.
  Task<bool> transfer_message(const Process& source, const Process& destination) {
    co_await sleep_for(process_, process_.get_random().add_jitter(service_.latency / 2));
    if (!service_.process_.is_paused() &&
        !process_.get_simulation().get_fabric().is_blocked(source, destination)) {
      co_return true;
    }
    co_await sleep_for(process_, service_.lease_duration / 4);
    co_return false;
  }

  void apply_transaction(std::span<Mutation> mutations) {
    for (Mutation& mutation : mutations) {
      if (mutation.value) {
        TWINBLOCK_CHECK(mutation.value->size() <= kMaxMetadataValueBytes);
        service_.content[mutation.key] = std::move(*mutation.value);
      } else {
        service_.content.erase(mutation.key);
      }
    }
    ++service_.transaction_count;
    if (!mutations.empty() && service_.transaction_observer) service_.transaction_observer();
  }

  Task<> renew_lease() {
    for (TimePoint renewal_time = process_.get_time();
         process_.get_time() < renewal_time + service_.lease_duration;) {
      co_await sleep_for(process_, service_.lease_duration / 4);
      if (!co_await transfer_message(process_, service_.process_)) continue;
      if (term_ != service_.term_) co_return;
      service_.lease_end_time_ = get_elapsed_time() + service_.lease_duration;
      if (co_await transfer_message(service_.process_, process_)) renewal_time = process_.get_time();
    }
  }

  MetadataService& service_;
  Process& process_;
  uint64_t term_ = 0;
  TaskScope lease_tasks_{process_};
};

std::unique_ptr<MetadataStore> MetadataService::open(Process& manager) {
  return std::make_unique<SimulatedMetadataStore>(*this, manager);
}

}  // namespace twinblock::sim
