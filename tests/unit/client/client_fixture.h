#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "client/control/client_node.h"
#include "client/verification/volume_verifier.h"
#include "manager/manager.h"
#include "protocol/manager_connection.h"
#include "sim_environment/metadata_service.h"
#include "target/target_shard.h"

namespace twinblock {

constexpr auto kExclusive = pb::ATTACHMENT_MODE_EXCLUSIVE;
constexpr auto kShared = pb::ATTACHMENT_MODE_SHARED;
constexpr auto kReadOnly = pb::ATTACHMENT_MODE_READ_ONLY;

using Bytes = std::vector<std::byte>;

inline Bytes make_bytes(uint8_t value, size_t size_bytes = kBlockSize) {
  return Bytes(size_bytes, std::byte{value});
}

// The production manager and three targets on the simulator, with the volume "data" in one mirror group.
class ClientTest : public testing::Test {
 protected:
  struct Target {
    sim::Process& process;
    std::shared_ptr<sim::Disk> disk;
    std::unique_ptr<TargetShard> shard;
    CommitCounters* commit_counters = nullptr;  // Without them, each restart is a reboot.
  };
  struct Client {
    sim::Process& process;
    std::unique_ptr<ClientNode> node;
    std::unique_ptr<Attachment> volume;
  };
  struct SentRequest {
    const sim::Process* destination;
    RequestHeader header;
  };
  using PendingStatus = std::optional<Status>;

  void SetUp() override;

  void restart_manager();
  void add_target(const std::string& name);
  void start_target(Target& target, const std::shared_ptr<sim::Disk>& second_disk = nullptr);
  // Adds a shard without drives to the target of a replica.
  std::unique_ptr<TargetShard> start_second_shard(int replica_index);
  pb::AdminReply run_admin(const pb::AdminRequest& request);
  void create_volume(const std::string& name, uint64_t size_bytes);
  void update_volume(pb::UpdateVolume update);
  pb::AdminReply show_volume(const std::string& name = "data");
  Target& get_replica_target(int replica_index);
  VerificationReport verify_copies(const std::string& name = "data");
  // Flips a bit of every stored block that is filled with `value`.
  void damage_blocks(Target& target, uint8_t value);
  void wait_until_healthy();

  Client& attach(pb::AttachmentMode mode, Duration io_timeout = 10s, const std::string& volume_name = "data");
  // Runs `operation` in the background.
  const PendingStatus& start_io(Task<Status> operation);
  // Discards the attachment without detaching it.
  const PendingStatus& start_attach(Client& client, AttachOptions options);
  ErrorCode wait_for(const PendingStatus& status);
  ErrorCode write_bytes(Client& client, uint64_t offset_bytes, const Bytes& data);
  // Returns no bytes if the read fails.
  Bytes read_bytes(Client& client, uint64_t offset_bytes, size_t size_bytes = kBlockSize);
  // Counts the requests that clients have sent since requests_ was cleared.
  size_t count_requests(Opcode opcode, const Target* destination = nullptr) const;

  uint32_t groups_per_volume_ = 1;
  sim::Simulation simulation_{1 + static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
  sim::Fabric& fabric_ = simulation_.get_fabric();
  std::vector<SentRequest> requests_;
  sim::MetadataService metadata_{simulation_};
  sim::Process& manager_process_ = simulation_.add_process("manager-1", Role::kManager);
  sim::Process& administrator_ = simulation_.add_process("admin", Role::kAdministrator);
  std::unique_ptr<MetadataStore> metadata_store_;
  std::unique_ptr<Manager> manager_;
  std::unique_ptr<ManagerConnection> admin_connection_;
  std::deque<Target> targets_;
  std::deque<Client> clients_;
  std::deque<PendingStatus> statuses_;
  TaskScope tasks_{administrator_};

 private:
  void record_requests(const sim::Process& source, const sim::Process& destination, ByteSpan bytes);
};

}  // namespace twinblock
