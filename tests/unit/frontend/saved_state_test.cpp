#include "frontend/daemon/saved_state.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "frontend/resend/peer_process.h"

namespace twinblock {
namespace {

// Version 2 without tracks_lost_clients, after a detach with a client connected.
pb::DaemonState make_untracked_state() {
  pb::DaemonState state;
  state.set_format_version(2);
  for (const char* name : {"volume", ""}) {
    pb::NbdNameRestriction& restriction = (*state.mutable_nbd_name_restrictions())[name];
    restriction.set_volume_uuid("uuid");
    restriction.set_allows_writes(true);
  }
  return state;
}

Result<pb::DaemonState> save_and_load(const pb::DaemonState& state) {
  const std::filesystem::path directory = testing::TempDir() + "saved-state-" + std::to_string(getpid());
  std::filesystem::create_directory(directory);
  EXPECT_TRUE(write_state_file(directory, state).is_ok());
  Result<pb::DaemonState> loaded = load_previous_state(directory);
  std::filesystem::remove_all(directory);
  return loaded;
}

TEST(SavedStateTest, UntrackedClientOfAnEndedExportCountsAsInterrupted) {
  for (const auto& [version, is_tracked] : {std::pair(2U, false), {2U, true}, {kDaemonStateVersion, true}}) {
    pb::DaemonState state = make_untracked_state();
    state.set_format_version(version);
    state.set_tracks_lost_clients(is_tracked);
    const pb::DaemonState loaded = *save_and_load(state);
    for (const char* name : {"volume", ""})
      EXPECT_EQ(loaded.nbd_name_restrictions().at(name).allows_writes(), version == kDaemonStateVersion);
  }
}

TEST(SavedStateTest, RefusesAnExportWithUntrackedClients) {
  pb::DaemonState state = make_untracked_state();
  state.add_exports()->set_volume_name("volume");
  EXPECT_EQ(save_and_load(state).get_code(), ErrorCode::kUnsupportedVersion);
}

TEST(SavedStateTest, RefusesALaterVersion) {
  pb::DaemonState state;
  state.set_format_version(kDaemonStateVersion + 1);
  EXPECT_EQ(save_and_load(state).get_code(), ErrorCode::kUnsupportedVersion);
}

TEST(SavedStateTest, RefusesAnUnknownPeerKind) {
  pb::DaemonState state;
  state.set_format_version(kDaemonStateVersion);
  state.add_connections()->mutable_session()->set_peer_kind(static_cast<uint32_t>(kLastPeerKind) + 1);
  EXPECT_EQ(save_and_load(state).get_code(), ErrorCode::kDataLoss);
}

TEST(SavedStateTest, PeerKindsKeepTheValuesOfVersion3) {
  int expected_value = 0;
  for (const PeerKind kind :
       {PeerKind::kPossibleRelay, PeerKind::kLinux, PeerKind::kQemuClient, PeerKind::kLibnbdClient,
        PeerKind::kDeclaredClient, PeerKind::kQemuServer, PeerKind::kNbdkit, PeerKind::kSharedNbdkit})
    EXPECT_EQ(static_cast<int>(kind), ++expected_value);
}

}  // namespace
}  // namespace twinblock
