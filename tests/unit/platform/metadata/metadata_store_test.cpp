#include <httplib.h>
#include <sqlite3.h>
#include <sys/resource.h>

#include <csignal>

#include "base/files.h"
#include "io/task_scope.h"
#include "platform/metadata/etcd_client.h"
#include "platform/metadata/etcd_snapshot.h"
#include "platform/metadata/etcd_store.h"
#include "platform/metadata/sqlite_store.h"
#include "tools/local_cluster/local_etcd.h"
#include "tools/local_cluster/process_control.h"
#include "tools/local_cluster/provisioning.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

using Entries = std::map<std::string, std::string>;

class MetadataStoreTest : public LoopFixture {
 public:
  // Exceeds etcd's limits on operations and bytes per request, and one page of keys.
  Entries commit_large_state(MetadataStore& store) {
    Entries entries = {{std::string("\0\xff", 2), ""}, {"erased", "value"}};
    for (int index = 0; index < 4500; ++index)
      entries[fmt::format("small/{}", index)] = make_random_text(40, index);
    for (int index = 0; index < 8; ++index)
      entries[fmt::format("large/{}", index)] = make_random_text(kMaxMetadataValueBytes, index);
    std::vector<Mutation> mutations;
    for (const auto& [key, value] : entries) mutations.push_back({key, value});
    EXPECT_EQ(run_task(*loop, store.commit(mutations)).get_message(), Status().get_message());
    EXPECT_TRUE(run_task(*loop, store.commit({{"erased", std::nullopt}, {"small/0", "changed"}})).is_ok());
    entries.erase("erased");
    entries["small/0"] = "changed";
    return entries;
  }
  Entries load_entries(MetadataStore& store) { return take_value(run_task(*loop, store.load_all())); }

  TemporaryDirectory directory{"/dev/shm"};
};

TEST_F(MetadataStoreTest, SqliteKeepsEntriesAndTermsAcrossRestarts) {
  const std::string path = directory.get_path("metadata.db");
  auto store = take_value(open_sqlite_store(*loop, path));
  EXPECT_EQ(open_sqlite_store(*loop, path).get_code(), ErrorCode::kBusy);
  EXPECT_EQ(run_task(*loop, store->acquire_leadership(5)), 5);
  const Entries expected = commit_large_state(*store);
  store.reset();
  store = take_value(open_sqlite_store(*loop, path));
  EXPECT_EQ(run_task(*loop, store->acquire_leadership(0)), 6);
  EXPECT_TRUE(load_entries(*store) == expected);
}

// Returns a connection that has executed `sql`.
auto open_database(const std::string& path, const char* sql) {
  sqlite3* database = nullptr;
  EXPECT_EQ(sqlite3_open(path.c_str(), &database), SQLITE_OK);
  EXPECT_EQ(sqlite3_exec(database, sql, nullptr, nullptr, nullptr), SQLITE_OK);
  return std::unique_ptr<sqlite3, decltype(&sqlite3_close)>(database, sqlite3_close);
}

TEST_F(MetadataStoreTest, SqliteRefusesAnUnknownSchemaVersion) {
  const std::string path = directory.get_path("metadata.db");
  open_database(path, "PRAGMA user_version = 2");
  EXPECT_EQ(open_sqlite_store(*loop, path).get_code(), ErrorCode::kUnsupportedVersion);
}

TEST_F(MetadataStoreTest, SqliteLeavesTheDatabaseOfAnotherApplicationUnchanged) {
  const std::string path = directory.get_path("other.db");
  open_database(path, "CREATE TABLE customers (name TEXT)");
  const std::string content = take_value(read_small_file(path));
  EXPECT_EQ(open_sqlite_store(*loop, path).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(take_value(read_small_file(path)) == content);
}

TEST_F(MetadataStoreTest, SqliteCommitsDuringABackup) {
  const std::string path = directory.get_path("metadata.db");
  const auto store = take_value(open_sqlite_store(*loop, path));
  const auto reader = open_database(path, "BEGIN; SELECT * FROM entries");
  EXPECT_TRUE(run_task(*loop, store->commit({{"key", "value"}})).is_ok());
}

TEST_F(MetadataStoreTest, SqliteRollsBackACommitThatDoesNotFitAndThenContinues) {
  const std::string path = directory.get_path("metadata.db");
  auto store = take_value(open_sqlite_store(*loop, path));
  ASSERT_TRUE(run_task(*loop, store->commit({{"key", "old"}})).is_ok());
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit small_limit{kMaxMetadataValueBytes / 2, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &small_limit), 0);
  const Status status =
      run_task(*loop, store->commit({{"key", "new"}, {"large", make_random_text(kMaxMetadataValueBytes)}}));
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  EXPECT_EQ(status.get_code(), ErrorCode::kIoError);
  EXPECT_EQ(load_entries(*store), (Entries{{"key", "old"}}));
  EXPECT_TRUE(run_task(*loop, store->commit({{"other", "value"}})).is_ok());
  store.reset();
  store = take_value(open_sqlite_store(*loop, path));
  EXPECT_EQ(load_entries(*store), (Entries{{"key", "old"}, {"other", "value"}}));
}

class EtcdStoreTest : public MetadataStoreTest {
 public:
  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    ASSERT_TRUE(create_local_cluster(cluster_directory, {.target_count = 0, .manager_count = 3}).is_ok());
    members = list_local_processes(cluster_directory);
    members.resize(3);
    ASSERT_EQ(start_local_etcd(members).get_message(), Status().get_message());
    config = take_value(load_manager_config(cluster_directory + "/manager-1/config.toml")).etcd;
  }
  void TearDown() override { EXPECT_TRUE(stop_processes(members, SIGKILL).is_ok()); }

  std::unique_ptr<MetadataStore> open_store(const std::string& name, const std::string& cluster_id = "") {
    return take_value(open_etcd_store(*loop, config, {name, cluster_id}));
  }
  static Task<> acquire_term(MetadataStore& store, uint64_t& term) {
    term = co_await store.acquire_leadership(0);
  }

  std::string cluster_directory = directory.get_path("cluster");
  std::vector<LocalProcess> members;
  EtcdConfig config;
};

TEST_F(EtcdStoreTest, StandbyWaitsForTheLeaderAndThenSeesItsCommits) {
  auto leader = open_store("manager-1");
  EXPECT_EQ(run_task(*loop, leader->acquire_leadership(5)), 5);
  const auto standby = open_store("manager-2");
  uint64_t standby_term = 0;
  TaskScope tasks(*loop);
  tasks.spawn(acquire_term(*standby, standby_term));
  const Entries expected = commit_large_state(*leader);
  EXPECT_EQ(run_task(*loop, leader->acquire_leadership(0)), 6);
  run_for(2s);
  EXPECT_EQ(standby_term, 0);
  leader.reset();
  Entries early_entries;
  standby->late_leader_callback = [&](const Entries& entries) { early_entries = entries; };
  ASSERT_TRUE(run_until([&] { return standby_term != 0; }));
  // On a slow machine the takeover can come first.
  EXPECT_TRUE(early_entries.empty() || early_entries == expected);
  EXPECT_EQ(standby_term, 7);
  EXPECT_TRUE(load_entries(*standby) == expected);
}

// Forwards to etcd, and refuses large replies as the gateway does before etcd 3.4.17. Each watch is too
// large.
class SizeLimitedGateway {
 public:
  explicit SizeLimitedGateway(const EtcdConfig& config) {
    server_.set_keep_alive_max_count(1);
    server_.Post("/v3/(.*)", [this, config](const httplib::Request& request, httplib::Response& response) {
      const nlohmann::json error = {{"code", 8}, {"message", "grpc: received message larger than max"}};
      if (request.matches[1] == "watch") {
        ++refused_watch_count;
        response.body = nlohmann::json{{"error", error}}.dump() + "\n";
        return;
      }
      const auto client = take_value(EtcdClient::create(config));
      response.body =
          take_value(client->send_with_retries(request.matches[1], nlohmann::json::parse(request.body), {}))
              .dump();
      if (response.body.size() <= kMaxReplyBytes) return;
      response.status = 429;
      response.body = error.dump();
    });
    url = fmt::format("http://127.0.0.1:{}", server_.bind_to_any_port("127.0.0.1"));
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~SizeLimitedGateway() { server_.stop(); }

  static constexpr size_t kMaxReplyBytes = 64 << 10;
  std::string url;
  std::atomic<int> refused_watch_count = 0;

 private:
  httplib::Server server_;
  std::jthread thread_;
};

TEST_F(EtcdStoreTest, CopiesTheKeysThroughAGatewayThatLimitsItsReplies) {
  SizeLimitedGateway gateway(config);
  const auto client = take_value(EtcdClient::create({.endpoints = {gateway.url}}));
  EtcdSnapshot snapshot(config.key_prefix);
  std::vector<Mutation> mutations(100);
  for (size_t index = 0; index < mutations.size(); ++index)
    mutations[index] = {fmt::format("key/{}", index),
                        make_random_text(SizeLimitedGateway::kMaxReplyBytes / 16, index)};
  ASSERT_TRUE(snapshot.update_entries(*client, {}).is_ok());
  auto leader = open_store("manager-1");
  run_task(*loop, leader->acquire_leadership(1));
  ASSERT_TRUE(run_task(*loop, leader->commit(mutations)).is_ok());
  const Entries expected = load_entries(*leader);
  leader.reset();  // Its heartbeats would need a watch.
  EXPECT_EQ(snapshot.update_entries(*client, {}).get_message(), Status().get_message());
  EXPECT_GT(gateway.refused_watch_count, 0);
  EXPECT_TRUE(snapshot.get_entries() == expected);
}

// Each transaction waits for a sync, and a failover changes a record for each group of the target.
TEST_F(EtcdStoreTest, CommitOfManySmallRecordsIsOneTransaction) {
  const auto store = open_store("manager-1");
  run_task(*loop, store->acquire_leadership(0));
  std::vector<Mutation> mutations(1000);
  for (size_t index = 0; index < mutations.size(); ++index)
    mutations[index] = {fmt::format("group/{}", index), make_random_text(600)};
  ASSERT_TRUE(run_task(*loop, store->commit(mutations)).is_ok());
  const auto client = take_value(EtcdClient::create(config));
  const auto get_revision = [&](const Mutation& mutation) {
    const nlohmann::json reads =
        nlohmann::json::array({make_etcd_get(config.key_prefix + "data/" + mutation.key)});
    return get_etcd_integer(take_value(client->send_request("kv/txn", {{"success", reads}}, 10s)),
                            "/responses/0/response_range/kvs/0/mod_revision");
  };
  EXPECT_NE(get_revision(mutations.front()), 0);
  EXPECT_EQ(get_revision(mutations.front()), get_revision(mutations.back()));
}

TEST_F(EtcdStoreTest, SnapshotFollowsChangesCompactionAndANewHistory) {
  auto store = open_store("manager-1");
  const auto client = take_value(EtcdClient::create(config));
  EtcdSnapshot snapshot(config.key_prefix);
  const auto update_snapshot = [&] {
    EXPECT_EQ(snapshot.update_entries(*client, {}).get_message(), Status().get_message());
    return EtcdSnapshot(snapshot).take_entries();
  };
  const auto commit_value = [&](const std::string& key, std::optional<std::string> value) {
    EXPECT_TRUE(run_task(*loop, store->commit({{key, std::move(value)}})).is_ok());
  };
  run_task(*loop, store->acquire_leadership(0));
  commit_value("first", "1");
  commit_value("second", "2");
  EXPECT_EQ(update_snapshot(), (Entries{{"first", "1"}, {"second", "2"}}));
  commit_value("first", std::nullopt);
  commit_value("second", "changed");
  EXPECT_EQ(update_snapshot(), (Entries{{"second", "changed"}}));

  commit_value("second", "compacted");
  commit_value("second", "current");
  const uint64_t revision = get_etcd_integer(
      take_value(client->send_request("kv/txn", nlohmann::json::object(), 10s)), "/header/revision");
  ASSERT_TRUE(client->send_request("kv/compaction", {{"revision", std::to_string(revision)}}, 10s).is_ok());
  EXPECT_EQ(update_snapshot(), (Entries{{"second", "current"}}));

  // A new etcd cluster reaches the revision of the snapshot, with as many keys and other content.
  store.reset();
  ASSERT_TRUE(stop_processes(members, SIGKILL).is_ok());
  for (const LocalProcess& member : members) std::filesystem::remove_all(member.directory / "data");
  ASSERT_TRUE(start_local_etcd(members).is_ok());
  store = open_store("manager-1");
  run_task(*loop, store->acquire_leadership(0));
  commit_value("other", "history");
  for (uint64_t index = 0; index < revision + 20; ++index) commit_value("absent", std::nullopt);
  EXPECT_EQ(update_snapshot(), (Entries{{"other", "history"}}));
}

TEST_F(EtcdStoreTest, ManagerOfAnotherClusterTakesNoPartInTheElection) {
  auto owner = open_store("manager-1", "first");
  EXPECT_EQ(run_task(*loop, owner->acquire_leadership(0)), 1);
  ASSERT_TRUE(run_task(*loop, owner->commit({{kMetadataOwnerKey, "first"}})).is_ok());
  owner.reset();
  const auto foreign_store = open_store("manager-1", "second");
  Status refusal;
  foreign_store->refusal_callback = [&](const Status& reason) { refusal = reason; };
  uint64_t foreign_term = 0;
  TaskScope tasks(*loop);
  tasks.spawn(acquire_term(*foreign_store, foreign_term));
  ASSERT_TRUE(run_until([&] { return !refusal.is_ok() || foreign_term != 0; }));
  EXPECT_TRUE(refusal.get_message().starts_with(
      "the metadata belongs to cluster first, and this manager to cluster second"));
  owner = open_store("manager-1", "first");
  EXPECT_EQ(run_task(*loop, owner->acquire_leadership(0)), 2);
  EXPECT_EQ(foreign_term, 0);
}

TEST(EtcdEndpointsTest, AcceptsOnlyTheClusterOfTheMajority) {
  // A snapshot restore, and --force-new-cluster.
  for (const EtcdMemberIdentity& restored : {EtcdMemberIdentity{8, 4, {4}}, EtcdMemberIdentity{7, 1, {1}}}) {
    EtcdEndpoints endpoints({"a", "b", "c"});
    endpoints.set_identity(0, restored);
    EXPECT_FALSE(endpoints.check_majority(0).is_ok());
    endpoints.set_identity(1, {7, 2, {1, 2, 3}});
    endpoints.set_identity(2, {7, 3, {1, 2, 3}});
    EXPECT_FALSE(endpoints.check_majority(0).is_ok());
    EXPECT_TRUE(endpoints.check_majority(1).is_ok());
    ASSERT_EQ(endpoints.list_foreign_members().size(), 1);
    EXPECT_TRUE(endpoints.list_foreign_members()[0].starts_with("etcd member a "));
  }
}

TEST(EtcdEndpointsTest, HalfOfTheEndpointsSufficeOnlyWithoutAConflict) {
  EtcdEndpoints endpoints({"a", "b"});
  endpoints.set_identity(0, {7, 1, {1, 2, 3}});
  EXPECT_TRUE(endpoints.check_majority(0).is_ok());
  endpoints.set_identity(1, {8, 4, {4}});
  EXPECT_FALSE(endpoints.check_majority(0).is_ok());
  EXPECT_FALSE(endpoints.check_majority(1).is_ok());
}

TEST_F(EtcdStoreTest, FormerLeaderChangesNothing) {
  const auto former_leader = open_store("manager-1");
  EXPECT_EQ(run_task(*loop, former_leader->acquire_leadership(0)), 1);
  // These are the writes of a takeover, made while the leader still believes that it leads.
  const nlohmann::json writes = {make_etcd_put(config.key_prefix + "leader", "2 other 0"),
                                 make_etcd_put(config.key_prefix + "sequence", "2 other 0 0")};
  ASSERT_TRUE(
      take_value(EtcdClient::create(config))->send_request("kv/txn", {{"success", writes}}, 10s).is_ok());
  EXPECT_EQ(run_task(*loop, former_leader->commit({{"key", "stale"}})).get_code(), ErrorCode::kNotLeader);
  EXPECT_EQ(run_task(*loop, former_leader->commit({})).get_code(), ErrorCode::kNotLeader);
  loop->run(former_leader->wait_until_leadership_lost());
  EXPECT_EQ(run_task(*loop, former_leader->acquire_leadership(0)), 3);
  EXPECT_TRUE(load_entries(*former_leader).empty());
}

// The paused member holds a copy of the first commit, and submits it when it resumes.
TEST_F(EtcdStoreTest, RequestHeldByAPausedMemberOverwritesNothing) {
  const auto store = open_store("manager-1");
  run_task(*loop, store->acquire_leadership(0));
  ASSERT_TRUE(run_task(*loop, store->commit({{"key", "initial"}})).is_ok());
  const pid_t first_member_pid = get_local_process(cluster_directory, ProcessKind::kEtcd, 1).pid;
  ASSERT_EQ(kill(first_member_pid, SIGSTOP), 0);
  EXPECT_TRUE(run_task(*loop, store->commit({{"key", "older"}})).is_ok());
  EXPECT_TRUE(run_task(*loop, store->commit({{"key", "newer"}})).is_ok());
  kill(first_member_pid, SIGCONT);
  run_for(1s);
  EXPECT_EQ(load_entries(*store), (Entries{{"key", "newer"}}));
}

TEST_F(EtcdStoreTest, RefusesAServerOrAClientOfAnotherAuthority) {
  const auto send_request = [](const EtcdConfig& variant) {
    return take_value(EtcdClient::create(variant))
        ->send_request("kv/txn", nlohmann::json::object(), 10s)
        .is_ok();
  };
  EXPECT_TRUE(send_request(config));
  EtcdConfig variant = config;
  variant.authority_path = cluster_directory + "/authority.crt";
  EXPECT_FALSE(send_request(variant));
  variant = config;
  variant.certificate_path = variant.key_path = cluster_directory + "/administrator.pem";
  EXPECT_FALSE(send_request(variant));
}

}  // namespace
}  // namespace twinblock
