#include "frontend/daemon/saved_state.h"

#include <gtest/gtest.h>
#include <unistd.h>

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

pb::DaemonState save_and_load(const pb::DaemonState& state) {
  const std::filesystem::path directory = testing::TempDir() + "saved-state-" + std::to_string(getpid());
  std::filesystem::create_directory(directory);
  EXPECT_TRUE(write_state_file(directory, state).is_ok());
  const Result<pb::DaemonState> loaded = load_previous_state(directory);
  std::filesystem::remove_all(directory);
  return *loaded;
}

TEST(SavedStateTest, UntrackedClientOfAnEndedExportCountsAsInterrupted) {
  for (const bool is_tracked : {false, true}) {
    pb::DaemonState state = make_untracked_state();
    state.set_tracks_lost_clients(is_tracked);
    const pb::DaemonState loaded = save_and_load(state);
    for (const char* name : {"volume", ""})
      EXPECT_EQ(loaded.nbd_name_restrictions().at(name).allows_writes(), is_tracked);
  }
}

TEST(SavedStateTest, ExportWithUntrackedClientsKeepsItsNamesUntilItsEnd) {
  pb::DaemonState state = make_untracked_state();
  pb::ExportRecord& record = *state.add_exports();
  record.set_volume_name("volume");
  record.set_nbd_export_name("volume");
  record.set_volume_uuid("uuid");
  const pb::DaemonState loaded = save_and_load(state);
  EXPECT_TRUE(loaded.nbd_name_restrictions().at("").allows_writes());
  EXPECT_TRUE(loaded.exports(0).was_selected_as_default());
  EXPECT_EQ(loaded.exports(0).nbd_client_loss(), pb::NBD_CLIENT_LOSS_INTERRUPTED);
}

}  // namespace
}  // namespace twinblock
