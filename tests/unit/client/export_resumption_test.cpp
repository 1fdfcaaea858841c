// What the daemon saves while it resumes or detaches exports.
#include "frontend/daemon/export_registry.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr int kExportCount = 40;

// Its create() returns the index that the lost device had.
class FakeDevice final : public KernelDevice {
 public:
  FakeDevice(Environment& environment, const pb::ExportRecord& record, bool is_lost)
      : KernelDevice(record.instance_id(),
                     record.has_device_index() ? std::optional(record.device_index()) : std::nullopt),
        environment_(environment),
        is_lost_(is_lost) {}

  Task<Status> create(std::shared_ptr<Export> /*exported*/) override {
    is_starting_ = true;
    co_await sleep_for(environment_, 1ms);
    index_ = static_cast<uint32_t>(instance_id_);
    is_starting_ = false;
    co_return {};
  }
  Task<Status> recover(std::shared_ptr<Export> /*exported*/, bool /*is_planned_restart*/) override {
    co_return is_lost_ ? Status(ErrorCode::kNotFound) : Status();
  }
  Task<Status> remove() override { co_return {}; }
  Task<> update_size(std::shared_ptr<Export> /*exported*/) override { co_return; }
  Task<Result<bool>> is_in_use() const override { co_return false; }
  uint64_t read_size_bytes() const override { return 0; }

 private:
  std::string get_name() const override { return "fake"; }

  Environment& environment_;
  bool is_lost_;
};

class ExportResumptionTest : public ClientTest, private DaemonPlatform {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    node_ = create_client_node(process_, process_.get_networks(), {"node-1", {"manager-1:7000"}});
    create_registry();
    for (int index = 0; index < kExportCount; ++index) {
      const std::string name = fmt::format("volume-{}", index);
      create_volume(name, 1 << 20);
      ASSERT_TRUE(attach_export(name, /*has_device=*/index % 2 == 0).is_ok());
    }
  }

  Status attach_export(const std::string& volume_name, bool has_device) {
    pb::DaemonAttachRequest request;
    request.set_volume_name(volume_name);
    request.set_mode(pb::ATTACHMENT_MODE_SHARED);
    request.add_frontends(pb::FRONTEND_NBD);
    if (has_device) request.add_frontends(pb::FRONTEND_NBD_DEVICE);
    return simulation_.run_task(
        registry_->attach(request, ExportRegistry::Origin::kControlSocket, [] { return false; }));
  }

  void create_registry() {
    registry_.emplace(process_, static_cast<DaemonPlatform&>(*this), *node_, "", [this] {
      pb::DaemonState state;
      for (pb::ExportRecord& record : registry_->get_records()) *state.add_exports() = std::move(record);
      return save_state(state);
    });
  }

  // After each step, every export that no longer resumes must have its record in the saved state.
  void restart_registry(bool is_planned_restart) {
    pb::DaemonState state = saved_state_;
    state.set_is_drained(is_planned_restart);
    create_registry();
    save_count_ = 0;
    TaskScope resumption(process_);
    resumption.spawn(registry_->resume(state, kNoDeadline));
    // The manager's replies arrive while the process is busy.
    process_.set_iteration_cost(50ms);
    ASSERT_TRUE(simulation_.run_until([&] {
      const std::vector<pb::ExportRecord> records = registry_->get_records();
      for (int index = 0; index < kExportCount; ++index) {
        if (registry_->describe_export(records[index].volume_name()).is_resuming() &&
            !registry_->get_nbd_exports().contains(records[index].nbd_export_name()))
          continue;
        EXPECT_EQ(records[index].SerializeAsString(), saved_state_.exports(index).SerializeAsString());
      }
      return HasFailure() || (resumption.is_empty() && registry_->check_resumed().is_ok());
    }));
  }

  sim::Process& process_ = simulation_.add_process("node-1", Role::kClient);
  bool are_devices_lost_ = false;
  bool is_save_failing_ = false;
  int save_count_ = 0;
  pb::DaemonState saved_state_;
  std::unique_ptr<ClientNode> node_;
  std::optional<ExportRegistry> registry_;

 private:
  Status save_state(const pb::DaemonState& state) override {
    if (is_save_failing_) return ErrorCode::kIoError;
    saved_state_ = state;
    ++save_count_;
    return {};
  }
  Result<std::unique_ptr<WriteRecordStorage>> open_write_records(const pb::ExportRecord&) override {
    return std::make_unique<VolatileWriteRecordStorage>();
  }
  std::unique_ptr<KernelDevice> make_device(const pb::ExportRecord& record, ConnectionSet&) override {
    if (!contains_frontend(record.frontends(), pb::FRONTEND_NBD_DEVICE)) return nullptr;
    return std::make_unique<FakeDevice>(process_, record, are_devices_lost_);
  }
  uint64_t draw_random_value() override { return simulation_.get_random()(); }
  void remove_write_records(const pb::ExportRecord&) override {}

  // The exports have no sockets.
  Result<std::unique_ptr<Listener>> listen(const std::string&, Network::AcceptCallback) override {
    return Status(ErrorCode::kUnavailable);
  }
  uint64_t get_socket_file_id(const std::string&) const override { return 0; }
  void create_socket_file(const std::string&) override {}
  Task<Status> release_socket(std::unique_ptr<Stream>, TimePoint, pb::ConnectionState&) override {
    co_return ErrorCode::kUnavailable;
  }
  std::unique_ptr<Stream> adopt_socket(const pb::ConnectionState&) override { return nullptr; }
};

TEST_F(ExportResumptionTest, ExportsOfAPlannedRestartShareTheirSaves) {
  restart_registry(/*is_planned_restart=*/true);
  EXPECT_EQ(registry_->get_nbd_exports().size(), kExportCount);
  EXPECT_LT(save_count_, kExportCount / 2);
}

TEST_F(ExportResumptionTest, ExportsThatFailAfterACrashShareTheirSaves) {
  restart_registry(/*is_planned_restart=*/false);
  for (const pb::ExportRecord& record : saved_state_.exports()) EXPECT_NE(record.failure(), "");
  EXPECT_LT(save_count_, kExportCount / 2);
}

TEST_F(ExportResumptionTest, DetachKeepsTheWriteRecordsUntilTheFailureIsSaved) {
  for (const int index : {0, 1}) {
    is_save_failing_ = index == 1;
    const std::string name = fmt::format("volume-{}", index);
    const std::shared_ptr<Export> exported = registry_->get_nbd_exports().at(name);
    WriteTable& writes = exported->get_resend_records().get_table();
    // No later export can get the resend of an NVMe host.
    WriteTable::Entry& write = **writes.add_entry({.range = {0, kBlockSize},
                                                   .kind = WriteRecord::Kind::kData,
                                                   .protocol = WriteRecord::Protocol::kNvme});
    write.end_sequence = 0;
    writes.abandon_entry(write);
    const PendingStatus& status = start_io(registry_->detach(name, /*force=*/true));
    ASSERT_TRUE(simulation_.run_until([&] { return status || !writes.has_abandoned_entries(); }));
    const auto record = std::ranges::find(saved_state_.exports(), name, &pb::ExportRecord::volume_name);
    EXPECT_EQ(record->failure().empty(), is_save_failing_);
    EXPECT_EQ(writes.has_abandoned_entries(), is_save_failing_);
    wait_for(status);
  }
}

TEST_F(ExportResumptionTest, StopBeforeAConnectionResumesRestrictsTheExportName) {
  const std::string name = "volume-1";
  pb::DaemonState state = saved_state_;
  state.set_is_drained(true);
  state.add_connections()->mutable_nbd()->set_volume_name(name);
  create_registry();
  is_save_failing_ = true;  // The export exists, and its connection stays held.
  simulation_.run_task(registry_->resume(state, process_.get_time() + 1s));
  ASSERT_TRUE(simulation_.run_until([&] { return registry_->describe_export(name).size_bytes() > 0; }));
  is_save_failing_ = false;
  ASSERT_TRUE(simulation_.run_task(registry_->detach_all()).is_ok());

  for (const std::string& volume_name : {name, std::string("volume-3")}) {
    ASSERT_TRUE(attach_export(volume_name, /*has_device=*/false).is_ok());
    EXPECT_EQ(registry_->get_nbd_exports().contains(volume_name), volume_name != name);
  }
}

TEST_F(ExportResumptionTest, IndexOfARecreatedDeviceIsSaved) {
  are_devices_lost_ = true;
  restart_registry(/*is_planned_restart=*/true);
  EXPECT_EQ(std::ranges::count_if(saved_state_.exports(), &pb::ExportRecord::has_device_index),
            kExportCount / 2);
}

}  // namespace
}  // namespace twinblock
