// Random overwrites of a filled segment, with the versions that each block may have.
#pragma once

#include "unit/store/store_harness.h"

namespace twinblock {

class OverwriteLoad {
 public:
  // Takes the present versions of blocks 0 to `block_count` - 1 from the store.
  OverwriteLoad(StoreHarness& harness, uint32_t block_count) {
    for (uint32_t block = 0; block < block_count; ++block)
      versions.push_back(harness.read(block, 1, ReadMode::kMetadata).runs.at(0).version.major);
    last_version_ = std::ranges::max(versions);
  }

  // Writes `write_count` blocks from `first_block` on, with eight writes in flight.
  void overwrite_blocks(StoreHarness& harness, int write_count, uint32_t first_block = 0) {
    TaskScope tasks(harness.process);
    for (int index = 0; index < 8; ++index) tasks.spawn(run_writer(harness, write_count / 8, first_block));
    harness.simulation.run_task(tasks.wait_for_all());
  }

  // The blocks that lack their last acknowledged write. A later write is also valid, and is expected from
  // then on.
  std::vector<uint32_t> list_damaged_blocks(StoreHarness& harness) {
    std::vector<uint32_t> blocks;
    for (uint32_t block = 0; block < versions.size(); ++block) {
      const RunBuffer content = harness.read(block);
      if (!content.runs.empty()) versions[block] = std::max(versions[block], content.runs[0].version.major);
      if (!std::ranges::equal(content.data, make_block(block, versions[block]))) blocks.push_back(block);
    }
    return blocks;
  }

  std::vector<uint64_t> versions;  // By block: the last acknowledged one.

 private:
  Task<> run_writer(StoreHarness& harness, int write_count, uint32_t first_block) {
    for (; write_count > 0; --write_count) {
      const uint32_t block =
          first_block + harness.simulation.get_random().draw_below(versions.size() - first_block);
      const uint64_t version = ++last_version_;
      const WriteRequest request(block, 1, version);
      const auto outcome = co_await harness.store->write(kSegment, to_span(request.runs), request.data, {});
      EXPECT_TRUE(outcome.is_ok()) << outcome.get_status().get_message();
      versions[block] = std::max(versions[block], version);
    }
  }

  uint64_t last_version_ = 0;
};

}  // namespace twinblock
