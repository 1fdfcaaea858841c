// Writes the layouts that the production manager chooses for stub targets, as input of bench/simulate-load:
// after the volumes are created, during the rebuilds of a few targets, and after 10% more of both.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <cmath>
#include <fstream>

#include "unit/manager/layout_fixture.h"

namespace twinblock::manager {
namespace {

constexpr size_t kRackCount = 10;
constexpr size_t kBatchSize = 250;
constexpr size_t kFailureCount = 9;
constexpr uint64_t kUsableDriveBytes = 3'706'332'467'200;  // What the store leaves of 4 TB.

struct Shape {
  uint32_t target_count = 0;
  uint32_t drive_count = 0;  // Of each target.
  uint32_t volume_count = 0;
  uint32_t stripe_width = 0;
};

// From 50 GB to 2 TB, with a mean of 120 GB.
uint64_t draw_size_bytes(size_t volume_index) {
  const double size_bytes = 50e9 / std::pow(1 - Random(volume_index).draw_fraction(), 1 / 1.65);
  return static_cast<uint64_t>(std::min(size_bytes, 2e12)) / kBlockSize * kBlockSize + kBlockSize;
}

class LayoutExporter : public LayoutFixture {
 public:
  explicit LayoutExporter(const Shape& shape) : shape_(shape) {}

  Result<std::string> export_layouts() {
    options.overcommit_ratio = 1.5;
    options.groups_per_volume = shape_.stripe_width;
    drive_bytes = kUsableDriveBytes;
    metadata.latency = 5ms;
    start_processes(0);
    grow_pool(shape_.target_count);
    bootstrap_cluster();
    TWINBLOCK_RETURN_IF_ERROR(grow_volume_list(shape_.volume_count));
    const std::string initial_layout = format_layout();
    std::vector<std::string> rebuilds;
    rebuilds.reserve(kFailureCount);
    for (size_t index = 0; index < kFailureCount; ++index)
      rebuilds.push_back(format_rebuild(targets[index * targets.size() / kFailureCount]));
    grow_pool(shape_.target_count + (shape_.target_count + 9) / 10);
    TWINBLOCK_RETURN_IF_ERROR(grow_volume_list(shape_.volume_count + (shape_.volume_count + 9) / 10));
    return fmt::format(R"({{"initial":{},"rebuilds":[{}],"grown":{}}})", initial_layout,
                       fmt::join(rebuilds, ","), format_layout());
  }

 private:
  void TestBody() override {}

  void grow_pool(size_t target_count) {
    while (targets.size() < target_count) {
      const std::string rack = fmt::format("rack-{}", targets.size() % kRackCount);
      StubTarget& target = add_target(static_cast<int>(shape_.drive_count));
      target.rack = rack;
      target.update_observer = [](const pb::TargetUpdate& /*update*/) {};
      for (const StubDrive& drive : target.drives) drive_indexes_.emplace(drive.uuid, drive_indexes_.size());
      target.start();
    }
    simulation.run_for(3s);
  }

  Status grow_volume_list(size_t volume_count) {
    while (volumes_.size() < volume_count) {
      std::vector<Future<Result<pb::AdminReply>>> replies;
      for (size_t index = volumes_.size(); index < volume_count && replies.size() < kBatchSize; ++index) {
        replies.push_back(start_task(call_admin(
            fmt::format("create_volume {{ name: 'v{}' size_bytes: {} }}", index, draw_size_bytes(index)))));
      }
      for (const auto& future : replies) {
        TWINBLOCK_CHECK(simulation.run_until([&] { return future->has_value(); }, 600s));
        if (!(*future)->is_ok()) return (*future)->get_status();
        const pb::VolumeExtent& extent = (**future)->volume().volume().extents(0);
        volumes_.push_back(fmt::format(R"([{{"column_block_count":{},"group_ids":[{}]}}])",
                                       extent.column_block_count(), fmt::join(extent.group_ids(), ",")));
      }
    }
    return {};
  }

  // The drive indexes of each group whose record `is_selected` accepts, as a JSON object.
  std::string format_groups(const std::function<bool(const pb::GroupRecord&)>& is_selected) const {
    std::vector<std::string> entries;
    for (const StubTarget& target : targets) {
      for (const StubDrive& drive : target.drives) {
        for (const auto& [group_id, report] : drive.replicas) {
          const pb::GroupRecord& record = report.active_record();
          if (record.replicas().empty() || record.replicas(0).drive_uuid() != drive.uuid ||
              !is_selected(record))
            continue;
          std::vector<size_t> indexes;
          for (const pb::Replica& replica : record.replicas())
            indexes.push_back(drive_indexes_.at(replica.drive_uuid()));
          entries.push_back(fmt::format(R"("{}":[{}])", group_id, fmt::join(indexes, ",")));
        }
      }
    }
    return fmt::format("{{{}}}", fmt::join(entries, ","));
  }

  std::string format_layout() const {
    return fmt::format(R"({{"drive_counts":[{}],"groups":{},"volumes":[{}]}})",
                       fmt::join(std::vector(targets.size(), shape_.drive_count), ","),
                       format_groups([](const pb::GroupRecord& /*record*/) { return true; }),
                       fmt::join(volumes_, ","));
  }

  // The source and the destination of each copy. The target returns first, which restores the layout.
  std::string format_rebuild(StubTarget& target) {
    set_copies_completing(false);
    target.crash();
    simulation.run_for(3s);
    std::string copies = format_groups([](const pb::GroupRecord& record) {
      return record.replicas().rbegin()->state() == pb::REPLICA_STATE_SYNCING;
    });
    target.completes_copies = true;
    target.start();
    EXPECT_TRUE(wait_for_health("ok"));
    simulation.run_for(3s);
    set_copies_completing(true);
    return copies;
  }

  Shape shape_;
  std::map<std::string, size_t> drive_indexes_;  // By UUID.
  std::vector<std::string> volumes_;             // The extents of each, in JSON.
};

bool parse_count(std::string_view text, uint32_t min_count, uint32_t max_count, uint32_t& count) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  return error == std::errc() && end == text.end() && count >= min_count && count <= max_count;
}

int export_to_file(const Shape& shape, const char* output_path) {
  spdlog::set_level(spdlog::level::off);
  const Result<std::string> layouts = LayoutExporter(shape).export_layouts();
  if (!layouts.is_ok()) {
    fmt::print(stderr, "{}\n", layouts.get_status().get_message());
    return 1;
  }
  if (!(std::ofstream(output_path) << *layouts << std::flush)) {
    fmt::print(stderr, "cannot write {}\n", output_path);
    return 1;
  }
  return testing::Test::HasFailure() ? 1 : 0;
}

}  // namespace
}  // namespace twinblock::manager

int main(int argument_count, char** arguments) {
  using twinblock::manager::parse_count;
  twinblock::manager::Shape shape;
  if (argument_count == 6 && parse_count(arguments[2], 3, 1000, shape.target_count) &&
      parse_count(arguments[3], 1, 64, shape.drive_count) &&
      parse_count(arguments[4], 1, 1'000'000, shape.volume_count) &&
      parse_count(arguments[5], 0, 256, shape.stripe_width))
    return twinblock::manager::export_to_file(shape, arguments[1]);
  fmt::print(
      stderr,
      "usage: export_layout OUTPUT_PATH TARGETS DRIVES_PER_TARGET VOLUMES STRIPE_WIDTH\n"
      "with 3 to 1000 targets, 1 to 64 drives, 1 to 1000000 volumes, and a width of 0 (the default) to "
      "256\n");
  return 2;
}
