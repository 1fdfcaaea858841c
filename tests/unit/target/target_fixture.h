#pragma once

#include <gmock/gmock.h>

#include "target_support/scripted_cluster.h"

namespace twinblock::test {

// Epoch 1 is active on targets 0 (the lock owner) and 1.
class TargetTest : public testing::Test, public ScriptedCluster {
 protected:
  TargetTest() : ScriptedCluster(2) { activate_epoch({{0}, {1}}); }

  ErrorCode get_code(int target_index, const RawRequest& request) {
    return call(target_index, request).header.code;
  }
  RawRequest make_lock_request(Opcode opcode, AttachmentId attachment_id, uint64_t lock_id,
                               uint32_t block = 0) {
    RawRequest request = make_request(opcode, attachment_id, block);
    request.header.lock_id = LockId{lock_id};
    if (opcode == Opcode::kLockedWrite) request.add_run(block, 1, {1, lock_id}, 'L');
    return request;
  }
  // Starts a write that the drive of target 0 does not complete until its `is_hung` is cleared.
  uint32_t start_hanging_write() {
    targets[0]->disks[0]->faults.is_hung = true;
    const uint32_t request_id = get_client(0, kWriter).send(make_write(0, {1, 1}, 'a'));
    simulation.run_for(1ms);
    return request_id;
  }
  void fence_writer() {
    volume.mutable_attachments()->erase(volume.attachments().begin());
    publish_volume();
  }
};

}  // namespace twinblock::test
