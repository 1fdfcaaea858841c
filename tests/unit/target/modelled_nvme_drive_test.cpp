#include "target/modelled_nvme_drive.h"

#include "unit/target/target_fixture.h"

namespace twinblock::test {
namespace {

class InstantDrive final : public Drive {
 public:
  const std::string& get_path() const override { return path_; }
  uint64_t get_size_bytes() const override { return 1 << 30; }
  HardwareIds get_hardware_ids() const override { return {}; }
  uint32_t get_alignment_bytes() const override { return kSectorSize; }
  Task<Status> read(uint64_t /*offset_bytes*/, MutableByteSpan /*data*/) override { return sync(); }
  Task<Status> write_durably(uint64_t /*offset_bytes*/, ByteSpan /*data*/) override { return sync(); }
  Task<Status> write(std::span<const DriveWrite> /*writes*/) override { return sync(); }
  Task<Status> allocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) override { return sync(); }
  Task<Status> deallocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) override { return sync(); }
  Task<Status> sync() override { co_return Status(); }

 private:
  std::string path_ = "instant";
};

TEST(ModelledNvmeDriveTest, HasTheLatencyOperationRateAndBandwidthOfItsModel) {
  sim::Simulation simulation{1};
  sim::Process& process = simulation.add_process("target");
  const auto drive = create_modelled_nvme_drive(process, std::make_unique<InstantDrive>());
  const auto measure_microseconds = [&](const auto& start_operation) {
    const TimePoint start_time = process.get_time();
    EXPECT_TRUE(simulation.run_task(start_operation()).is_ok());
    return std::chrono::duration<double, std::micro>(process.get_time() - start_time).count();
  };
  Buffer block(kBlockSize);
  Buffer large_buffer(3'000'320);
  const std::vector<DriveWrite> writes(200, {0, block});
  EXPECT_NEAR(measure_microseconds([&] { return drive->write_durably(0, block); }), 20, 2);
  EXPECT_NEAR(measure_microseconds([&] { return drive->read(0, block); }), 80, 2);
  EXPECT_NEAR(measure_microseconds([&] { return drive->write(writes); }), 1015, 2);
  EXPECT_NEAR(measure_microseconds([&] { return drive->read(0, large_buffer); }), 1079, 2);
}

}  // namespace
}  // namespace twinblock::test
