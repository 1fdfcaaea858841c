// Acquires the leadership for one term after another, and gives each the handler that its metadata calls for:
// a leader, an adoption or a recovery.
#pragma once

#include <memory>
#include <optional>

#include "io/task_scope.h"
#include "manager/leader.h"
#include "manager/metadata/checksummed_store.h"

namespace twinblock::manager {

class TermRunner {
 public:
  // In the order of the calls.
  class Observer {
   public:
    virtual ~Observer() = default;
    // The handler exists. The term can still end by require_term_above(), and then does not begin.
    virtual void prepare_term_begin() = 0;
    virtual void on_term_begin() = 0;
    // The handler is about to be destroyed.
    virtual void prepare_term_end() = 0;
    virtual void on_term_end(bool had_handler) = 0;
  };

  TermRunner(Environment& environment, MetadataStore& store, const ManagerOptions& options,
             SessionTable& sessions, Observer& observer)
      : environment_(environment),
        store_(store),
        options_(options),
        sessions_(sessions),
        observer_(observer) {}

  void start();
  // Also cancels a requested recovery.
  void stop();
  void request_metadata_recovery();
  // Ends the term if `used_term` is above it.
  void require_term_above(uint64_t used_term, std::string_view reason);
  // Call it periodically.
  void drop_expired_state();
  // Returns whether the level has changed.
  bool set_feature_level(FeatureLevel level) { return std::exchange(feature_level_, level) != level; }

  // Null on a standby.
  TermHandler* get_handler() const { return handler_.get(); }
  uint64_t get_term() const { return term_; }
  FeatureLevel get_feature_level() const { return feature_level_; }
  bool is_recovery_requested() const { return is_recovery_requested_; }
  // An error while the metadata belongs to another cluster. Every peer is told.
  const Status& get_refusal() const { return refusal_; }

 private:
  // Decoding a large cluster takes about a second, so a standby does it while it waits to take over.
  struct PreparedState {
    MetadataSnapshot snapshot;
    Result<std::unique_ptr<ClusterState>> state;
    TimePoint expiry_time;
  };

  void set_refusal(const Status& reason);
  void end_term(std::string_view reason);
  Task<> run_terms();
  Task<> watch_leadership();
  Task<> serve_term();
  Result<std::unique_ptr<ClusterState>> decode_state(const MetadataSnapshot& snapshot);
  Task<Status> create_handler();

  Environment& environment_;
  MetadataStore& store_;
  const ManagerOptions& options_;
  SessionTable& sessions_;
  Observer& observer_;
  ChecksummedStore checksummed_store_{store_};
  TimePoint start_time_ = environment_.get_time();
  Status refusal_;
  uint64_t term_ = 0;
  FeatureLevel feature_level_ = FeatureLevel::kUnknown;
  uint64_t highest_used_term_ = 0;
  bool is_recovery_requested_ = false;
  bool is_term_over_ = false;
  bool has_term_failed_ = false;
  WaitQueue term_end_{environment_};
  std::optional<PreparedState> prepared_state_;
  std::unique_ptr<TermHandler> handler_;
  TaskScope tasks_{environment_};
};

}  // namespace twinblock::manager
