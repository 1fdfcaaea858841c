// S3, request by request.
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

// Layer 1 is removed, layer 2 is closed, and layer 3 is live.
class LayerAdmissionTest : public RecoveryTest {
 protected:
  LayerAdmissionTest() : RecoveryTest(8192, 64 << 20) {
    for (int count = 0; count < 3; ++count) add_live_layer();
    auto& numbers = *volume.mutable_volume()->mutable_layers()->mutable_layer_numbers();
    numbers.erase(numbers.begin() + 1);
    publish_volume();
  }

  RawReply call_in_layer(RawRequest request, uint32_t segment_layer, LayerNumber live_layer) {
    request.header.range.segment.index = segment_layer * kMinSegmentStride;
    set_live_layer(request.header, live_layer);
    return call(0, request);
  }
  ErrorCode send_request(Opcode opcode, AttachmentId sender, uint32_t segment_layer, LayerNumber live_layer) {
    RawRequest request = make_request(opcode, sender);
    if (opcode == Opcode::kWrite || opcode == Opcode::kRepairWrite)
      request.add_run(0, 1, take_version(), 'a');
    request.header.lock_id = LockId{opcode == Opcode::kLock || opcode == Opcode::kUnlock ? 1U : 0U};
    return call_in_layer(request, segment_layer, live_layer).header.code;
  }
};

TEST_F(LayerAdmissionTest, RefusesASenderWithAnOlderLiveLayerAndSendsTheList) {
  for (const Opcode opcode : {Opcode::kProbe, Opcode::kToken, Opcode::kRead, Opcode::kRepairingRead,
                              Opcode::kWrite, Opcode::kLock}) {
    EXPECT_EQ(send_request(opcode, kWriter, 2, LayerNumber{2}), ErrorCode::kStaleLayer)
        << int{to_integer(opcode)};
    EXPECT_EQ(send_request(opcode, kWriter, 3, LayerNumber{3}), ErrorCode::kOk) << int{to_integer(opcode)};
  }
  const RawReply reply = call_in_layer(make_request(Opcode::kRead, kReader), 0, LayerNumber{0});
  EXPECT_EQ(reply.header.code, ErrorCode::kStaleLayer);
  EXPECT_EQ(reply.data, volume.volume().layers().SerializeAsString());
}

TEST_F(LayerAdmissionTest, ClosedLayerTakesOnlyReadsAndRepairs) {
  EXPECT_EQ(send_request(Opcode::kRead, kReader, 2, kNoLiveLayer), ErrorCode::kOk);
  EXPECT_EQ(send_request(Opcode::kRead, kReader, 2, LayerNumber{3}), ErrorCode::kOk);
  for (const AttachmentId sender : {kWriter, AttachmentId{}})
    EXPECT_EQ(send_request(Opcode::kRepairWrite, sender, 2, LayerNumber{0}), ErrorCode::kOk);
  for (const LayerNumber live_layer : {LayerNumber{3}, kNoLiveLayer})
    EXPECT_EQ(send_request(Opcode::kWrite, kWriter, 2, live_layer), ErrorCode::kInvalidArgument);
}

TEST_F(LayerAdmissionTest, RemovedLayerTakesOnlyUnlocks) {
  for (const AttachmentId sender : {kWriter, AttachmentId{}}) {
    for (const Opcode opcode : {Opcode::kRead, Opcode::kRepairWrite})
      EXPECT_EQ(send_request(opcode, sender, 1, kNoLiveLayer), ErrorCode::kStaleLayer);
  }
  EXPECT_EQ(send_request(Opcode::kUnlock, kWriter, 1, kNoLiveLayer), ErrorCode::kOk);
}

TEST_F(LayerAdmissionTest, SenderOfAnUnknownLayerWaitsForTheRecord) {
  EXPECT_EQ(send_request(Opcode::kProbe, kWriter, 0, LayerNumber{4}), ErrorCode::kNotReady);
  EXPECT_EQ(send_request(Opcode::kWrite, kWriter, 4, LayerNumber{4}), ErrorCode::kNotReady);
  EXPECT_EQ(send_request(Opcode::kProbe, kOtherVolumeWriter, 0, LayerNumber{1}), ErrorCode::kNotReady);
}

TEST_F(LayerAdmissionTest, SwitchOutlastsALaterRecordWithTheSamePreparedLayer) {
  volume.mutable_volume()->mutable_layers()->set_prepared_layer(4);
  publish_volume();
  EXPECT_EQ(send_request(Opcode::kToken, kWriter, 3, LayerNumber{3}), ErrorCode::kOk);
  EXPECT_EQ(send_request(Opcode::kProbe, kSecondWriter, 0, LayerNumber{4}), ErrorCode::kOk);
  volume.mutable_volume()->set_name("renamed");
  publish_volume();
  EXPECT_EQ(send_request(Opcode::kToken, kWriter, 3, LayerNumber{3}), ErrorCode::kStaleLayer);
}

TEST_F(LayerAdmissionTest, CopyCompletesOnceItLearnsThatItsSourceHasRemovedALayer) {
  write({0, 1}, make_write(0, take_version(), 'a'));
  activate_epoch({{0}, {2, 2}});
  auto& numbers = *volume.mutable_volume()->mutable_layers()->mutable_layer_numbers();
  numbers.erase(numbers.begin() + 1);
  volume.set_state_version(volume.state_version() + 1);
  pb::TargetUpdate update;
  *update.add_volumes() = volume;
  send_update(0, update);
  permit_copy(2);
  ASSERT_FALSE(wait_for_copy(2, 5s));
  send_update(2, update);
  ASSERT_TRUE(wait_for_copy(2));
  EXPECT_EQ(read_block(2, 0), "a");
}

TEST_F(LayerAdmissionTest, OnlyARepairWritesTheUnwrittenFlagAndOnlyOnZeros) {
  const auto write_run = [&](Opcode opcode, uint32_t flags) {
    RawRequest request = make_request(opcode, kWriter);
    request.runs = {{.block_count = 1, .version = take_version(), .flags = flags}};
    return call(0, request).header.code;
  };
  EXPECT_EQ(write_run(Opcode::kWrite, kRunZero | kRunUnwritten), ErrorCode::kInvalidArgument);
  EXPECT_EQ(write_run(Opcode::kRepairWrite, kRunUnwritten), ErrorCode::kInvalidArgument);
  EXPECT_EQ(write_run(Opcode::kRepairWrite, kRunZero | kRunLost | kRunUnwritten),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(write_run(Opcode::kRepairWrite, kRunZero | kRunUnwritten | kRunUnsettled), ErrorCode::kOk);
  simulation.run_for(10s);
  EXPECT_EQ(read_block(1, 0), "inherited");  // R3 has repaired the mirror.
}

}  // namespace
}  // namespace twinblock::test
