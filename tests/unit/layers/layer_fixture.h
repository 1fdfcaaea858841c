// The cluster of ClientTest, in which a test takes each step of a cut by itself, in any order and without a
// hold.
#pragma once

#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace twinblock {

class AttachmentControl;

class LayerTest : public ClientTest {
 protected:
  void SetUp() override;
  void TearDown() override { tasks_.cancel_all(); }

  // These change the stored record of the volume and restart the manager, which then publishes it.
  // The new leader completes a prepared layer after 250 ms (S9), unless a writer does not confirm its hold.
  void prepare_layer();
  void publish_prepared_layer();
  void remove_layer(uint32_t layer_number);
  void cut_volume() {
    prepare_layer();
    publish_prepared_layer();
  }

  static AttachmentControl& get_control(Attachment& attachment);
  static uint32_t get_live_layer(const Client& client);
  // What a release does (S8), without its probes.
  static void adopt_prepared_layer(Attachment& attachment);
  void switch_replicas(Client& client);

  // Delays what `client` sends to any target, from its next request with `opcode` on, until fabric_.heal().
  void block_from_request(const Client& client, Opcode opcode);
  void wait_until_blocked();
  void restart_target(Target& target);
  // Stops a replica for good, and returns the target that replaces it.
  Target& replace_replica(int replica_index);

  ErrorCode write_block(Client& client, uint64_t block, uint8_t value) {
    return write_bytes(client, block * kBlockSize, make_bytes(value));
  }
  // Returns the first byte of each unit, or nothing if the read fails.
  std::vector<int> read_values(Client& client, uint64_t first_block, size_t unit_count,
                               size_t unit_size_bytes = kBlockSize);

 private:
  void edit_layers(const std::function<void(pb::LayerList&)>& edit);

  const Client* blocked_client_ = nullptr;  // Until its request.
  Opcode blocked_opcode_{};
};

}  // namespace twinblock
