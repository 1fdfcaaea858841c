#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

using testing::HasSubstr;

TEST_F(TargetTest, AppliesOnlyHigherVersions) {
  EXPECT_EQ(call(0, make_write(5, {2, 1}, 'b')).header.flags, 0);
  const RawReply reply = call(0, make_write(5, {1, 9}, 'a'));
  EXPECT_EQ(reply.header.code, ErrorCode::kOk);
  EXPECT_EQ(reply.header.flags, kReplySuperseded);
  EXPECT_EQ(read_block(0, 5), "b");
  EXPECT_EQ(read_block(0, 6), "unwritten");
}

TEST_F(TargetTest, MarksAuthorWritesUnsettledUntilSettled) {
  RawRequest probe = make_request(Opcode::kRead, kWriter, 0, 2);
  probe.header.read_mode = ReadMode::kUnsettled;
  write({0}, make_write(0, {1, 1}, 'a'), false);
  write({0}, make_write(1, {1, 2}, 'b'), true);
  const RawReply reply = call(0, probe);
  ASSERT_EQ(reply.runs.size(), 1);
  EXPECT_EQ(reply.runs[0].first_block, 0);
}

TEST_F(TargetTest, RejectsOldEpochWithActiveRecord) {
  const RawRequest stale_write = make_write(0, {1, 1}, 'a');
  activate_epoch({{1}, {0}});
  const RawReply reply = call(0, stale_write);
  EXPECT_EQ(reply.header.code, ErrorCode::kStaleEpoch);
  EXPECT_EQ(reply.data, record.SerializeAsString());
  EXPECT_EQ(read_block(0, 0), "unwritten");
}

TEST_F(TargetTest, ServesNeitherEpochBetweenInstallAndActivation) {
  const RawRequest stale_write = make_write(0, {1, 1}, 'a');
  plan_epoch({{0}, {1}});
  EXPECT_EQ(get_code(0, make_write(0, {1, 1}, 'a')), ErrorCode::kNotReady);
  send_install(0);
  simulation.run_for(5ms);
  const RawReply reply = call(0, stale_write);
  EXPECT_EQ(reply.header.code, ErrorCode::kStaleEpoch);
  EXPECT_EQ(reply.data, "");
  EXPECT_EQ(get_code(0, make_write(0, {1, 1}, 'a')), ErrorCode::kNotReady);
}

TEST_F(TargetTest, DefersRefusalUntilTheActivationAndExecutesNothing) {
  const RawRequest stale_write = make_write(0, {1, 1}, 'a');
  RawClient& client = get_client(0, kWriter);
  plan_epoch({{0}, {1}});
  send_install(0);
  simulation.run_for(5ms);
  const uint32_t stale_id = client.send(stale_write);
  const uint32_t early_id = client.send(make_write(0, {1, 1}, 'a'));
  simulation.run_for(20ms);
  EXPECT_EQ(client.get_reply_count(), 0);
  pb::TargetUpdate update;
  *update.add_activations() = record;
  send_update(0, update);
  EXPECT_EQ(simulation.run_task(client.receive(stale_id, 10ms)).data, record.SerializeAsString());
  EXPECT_EQ(simulation.run_task(client.receive(early_id, 1ms)).header.code, ErrorCode::kNotReady);
  EXPECT_EQ(read_block(0, 0), "unwritten");
}

TEST_F(TargetTest, FormerReplicaHandsOutRecordAndSingleReplicaRefusesWrites) {
  const RawRequest stale_read = make_request(Opcode::kRead, kWriter);
  activate_epoch({{1}});
  EXPECT_EQ(call(0, stale_read).data, record.SerializeAsString());
  EXPECT_EQ(get_code(0, make_request(Opcode::kRead, kWriter)), ErrorCode::kNotReady);
  EXPECT_EQ(get_code(1, make_request(Opcode::kRead, kWriter)), ErrorCode::kOk);
  EXPECT_EQ(get_code(1, make_write(0, {1, 1}, 'a')), ErrorCode::kNotReady);
}

TEST_F(TargetTest, ConfirmsInstallOnlyAfterAdmittedWrites) {
  start_hanging_write();
  plan_epoch({{0}, {1}});
  send_install(0);
  simulation.run_for(1s);
  EXPECT_FALSE(is_install_confirmed(0));
  targets[0]->disks[0]->faults.is_hung = false;
  EXPECT_TRUE(simulation.run_until([&] { return is_install_confirmed(0); }));
}

TEST_F(TargetTest, RejectsFencedAttachmentAndDefersUnknownOne) {
  fence_writer();
  EXPECT_TRUE(is_volume_confirmed(0));
  EXPECT_EQ(get_code(0, make_write(0, {1, 1}, 'a')), ErrorCode::kFenced);
  EXPECT_EQ(get_code(0, make_request(Opcode::kRead, kWriter)), ErrorCode::kFenced);
  EXPECT_EQ(get_code(0, make_request(Opcode::kRead, kSecondWriter)), ErrorCode::kOk);
  EXPECT_EQ(get_code(0, make_request(Opcode::kRead, AttachmentId{9})), ErrorCode::kNotReady);
  EXPECT_EQ(read_block(0, 0), "unwritten");
}

TEST_F(TargetTest, IgnoresOlderVolumeState) {
  pb::TargetUpdate stale_update;
  *stale_update.add_volumes() = volume;
  fence_writer();
  send_update(0, stale_update);
  simulation.run_for(5ms);
  EXPECT_EQ(get_code(0, make_write(0, {1, 1}, 'a')), ErrorCode::kFenced);
}

TEST_F(TargetTest, ConfirmsFenceAndLaterStatesOnlyAfterAdmittedWrites) {
  start_hanging_write();
  fence_writer();
  EXPECT_FALSE(is_volume_confirmed(0));
  publish_volume();
  simulation.run_for(1s);
  EXPECT_FALSE(is_volume_confirmed(0));
  targets[0]->disks[0]->faults.is_hung = false;
  EXPECT_TRUE(simulation.run_until([&] { return is_volume_confirmed(0); }));
}

TEST_F(TargetTest, ConfirmsFenceOnceHungReplicaIsRemoved) {
  start_hanging_write();
  fence_writer();
  activate_epoch({{1}});
  EXPECT_TRUE(simulation.run_until([&] { return is_volume_confirmed(0); }, 1s));
}

TEST_F(TargetTest, RejectsWriteOfOldAccessGenerationAfterAccessReturns) {
  RawRequest queued_write = make_write(0, {1, 1}, 'a');
  ASSERT_EQ(get_code(0, make_lock_request(Opcode::kLock, kWriter, 1)), ErrorCode::kOk);
  pb::AttachmentRecord& attachment = *volume.mutable_attachments(0);
  attachment.set_can_write(false);
  attachment.set_access_generation(1);
  publish_volume();
  EXPECT_EQ(get_code(0, queued_write), ErrorCode::kReservationConflict);
  EXPECT_EQ(get_code(0, make_request(Opcode::kRead, kWriter)), ErrorCode::kOk);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLock, kSecondWriter, 1)), ErrorCode::kOk);
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kUnlock, kWriter, 1)), ErrorCode::kOk);

  attachment.set_can_read(false);
  publish_volume();
  EXPECT_EQ(get_code(0, make_request(Opcode::kRead, kWriter)), ErrorCode::kReservationConflict);

  attachment.set_can_write(true);
  publish_volume();
  queued_write.header.grant_count = 2;
  EXPECT_EQ(get_code(0, queued_write), ErrorCode::kReservationConflict);
  queued_write.header.access_generation = 2;
  EXPECT_EQ(get_code(0, queued_write), ErrorCode::kNotReady);
  queued_write.header.access_generation = 1;
  EXPECT_EQ(get_code(0, queued_write), ErrorCode::kOk);
}

TEST_F(TargetTest, RefusesAttachmentOfAnotherPrincipalOrVolume) {
  for (const PeerIdentity& identity : {PeerIdentity{Role::kClient, "node-2"}, {Role::kTarget, "node-1"}}) {
    EXPECT_EQ(call(*connect(0, identity), make_write(0, {1, 1}, 'a')).header.code,
              ErrorCode::kPermissionDenied);
  }
  RawRequest request = make_write(0, {1, 1}, 'a');
  request.header.attachment_id = kOtherVolumeWriter;
  EXPECT_EQ(get_code(0, request), ErrorCode::kPermissionDenied);
  EXPECT_EQ(read_block(0, 0), "unwritten");
}

TEST_F(TargetTest, RefusesChangesFromReadOnlyAttachment) {
  for (const Opcode opcode : {Opcode::kWrite, Opcode::kRepairWrite}) {
    RawRequest request = make_request(opcode, kReader);
    request.add_run(0, 1, {1, 1}, 'a');
    EXPECT_EQ(get_code(0, request), ErrorCode::kReadOnly);
  }
  EXPECT_EQ(get_code(0, make_lock_request(Opcode::kLock, kReader, 1)), ErrorCode::kReadOnly);
  EXPECT_EQ(get_code(0, make_request(Opcode::kToken, kReader)), ErrorCode::kReadOnly);
  EXPECT_EQ(get_code(0, make_request(Opcode::kRead, kReader)), ErrorCode::kOk);
}

TEST_F(TargetTest, AdmitsAttachmentZeroByRole) {
  const RawRequest read = make_request(Opcode::kRead, AttachmentId{});
  RawRequest repair = make_request(Opcode::kRepairWrite, AttachmentId{});
  repair.add_run(0, 1, {1, 1}, 'a');
  const auto get_codes = [&](const PeerIdentity& identity) {
    const auto client = connect(0, identity);
    return std::pair(call(*client, read).header.code, call(*client, repair).header.code);
  };
  const ErrorCode denied = ErrorCode::kPermissionDenied;
  EXPECT_EQ(get_codes({Role::kClient, "node-1"}), std::pair(denied, denied));
  EXPECT_EQ(get_codes({Role::kClient, "target-1"}), std::pair(denied, denied));
  EXPECT_EQ(get_codes({Role::kManager, "manager-1"}), std::pair(denied, denied));
  EXPECT_EQ(get_codes({Role::kTarget, "target-of-another-group"}), std::pair(denied, denied));
  EXPECT_EQ(get_codes({Role::kAdministrator, "root"}), std::pair(ErrorCode::kOk, denied));
  EXPECT_EQ(get_codes({Role::kAnonymous, ""}), std::pair(ErrorCode::kUnavailable, ErrorCode::kUnavailable));
  EXPECT_EQ(read_block(0, 0), "unwritten");
  EXPECT_EQ(get_codes({Role::kTarget, "target-1"}), std::pair(ErrorCode::kOk, ErrorCode::kOk));
  repair.header.opcode = Opcode::kWrite;
  EXPECT_EQ(get_code(0, repair), denied);
}

TEST_F(TargetTest, DisconnectsAndRefusesRevokedCertificate) {
  const RawClient& client = get_client(0, kWriter);
  pb::TargetUpdate update;
  update.mutable_revocations()->add_certificate_serials(to_integer(kWriter));
  send_update(0, update);
  EXPECT_TRUE(simulation.run_until([&] { return client.is_closed(); }, 1s));
  EXPECT_EQ(get_code(0, make_write(0, {1, 1}, 'a')), ErrorCode::kUnavailable);
  EXPECT_EQ(get_code(0, make_request(Opcode::kRead, kSecondWriter)), ErrorCode::kOk);
}

TEST_F(TargetTest, NamesTheCauseOfMalformedRequests) {
  RawReply reply = call(0, make_write(8191, {1, 1}, 'a', 2));
  EXPECT_EQ(reply.header.code, ErrorCode::kOutOfRange);
  EXPECT_THAT(reply.data, HasSubstr("no blocks [8191, 8193)"));

  RawRequest request = make_write(8191, {1, 1}, 'a');
  request.header.range.segment.index = 1;
  EXPECT_EQ(get_code(0, request), ErrorCode::kOutOfRange);
  request.header.range.segment.index = 0;
  request.data[7] = 'b';
  EXPECT_THAT(call(0, request).data, HasSubstr("checksum mismatch"));
  request.data.resize(512);
  EXPECT_THAT(call(0, request).data, HasSubstr("require 4096 data bytes"));
  EXPECT_THAT(call(0, make_request(Opcode{99}, kWriter)).data, HasSubstr("unknown opcode 99"));
  EXPECT_EQ(read_block(0, 8191), "unwritten");
}

TEST_F(TargetTest, ExplainsAndClosesOnUnknownProtocolVersion) {
  RawRequest request = make_request(Opcode::kProbe, kWriter);
  request.header.protocol_version = 77;
  RawClient& client = get_client(0, kWriter);
  EXPECT_EQ(call(client, request).header.code, ErrorCode::kUnavailable);
  EXPECT_THAT(simulation.run_task(client.receive(0)).data, HasSubstr("version 77 is not supported"));
}

}  // namespace
}  // namespace twinblock::test
