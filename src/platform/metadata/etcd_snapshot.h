#pragma once

#include <map>
#include <optional>
#include <stop_token>
#include <string>

#include "platform/metadata/etcd_client.h"

namespace twinblock {

// A copy of the manager's keys. A standby keeps it current, so that a takeover reads only the last changes.
// The key layout is described in etcd_store.cpp. Not thread-safe.
class EtcdSnapshot {
 public:
  using Entries = std::map<std::string, std::string>;

  explicit EtcdSnapshot(std::string prefix) : prefix_(std::move(prefix)) {}

  // On success the copy includes every commit that completed before the call. A failed or stopped call keeps
  // its progress. The copy starts over if etcd has compacted its revision, or no longer has the same history.
  Status update_entries(EtcdClient& client, const std::stop_token& stop);
  const Entries& get_entries() const { return entries_; }
  // Leaves the copy empty.
  Entries take_entries();

 private:
  struct Position {
    uint64_t revision = 0;
    std::string sequence_value;  // At that revision. It identifies the history.
  };

  Status continue_update(EtcdClient& client, const std::stop_token& stop);
  Status read_pages(EtcdClient& client, const std::stop_token& stop);
  Status replay_changes(EtcdClient& client, const std::stop_token& stop, uint64_t last_revision);
  void apply_change(const nlohmann::json& key_value, bool is_deletion);
  Status verify_position(EtcdClient& client, const std::stop_token& stop, bool verifies_count) const;
  nlohmann::json make_data_range(const std::string& first_key) const;

  std::string prefix_;
  Entries entries_;
  Position position_;
  bool has_uncounted_changes_ = false;  // Counting scans the index of etcd, so an idle cluster skips it.
  // The pages are read at later revisions than position_, and the replay from there makes them consistent.
  std::optional<std::string> next_page_key_ = "";
};

}  // namespace twinblock
