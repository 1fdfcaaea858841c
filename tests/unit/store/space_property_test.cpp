// Overloads small drives with writes, discards, deletions, records, restarts and a full file system. The
// store may refuse an operation for lack of space, but must not fail, stop or lose any space.
#include <rapidcheck.h>

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

constexpr Duration kMaxSettleWait = 2s;  // After it, a waiting write fails with kNoSpace.

struct Load {
  uint32_t segment_count = 0;
  uint32_t block_count = 0;  // Per segment.
  uint32_t max_write_block_count = 0;
  uint64_t last_version = 0;
  std::string error;
};

// As a client does. Only an unsettled foreground write may be refused with kNotReady, and only while the
// store still expects a settle.
Task<Status> write_with_resends(Environment& environment, BlockStore& store, SegmentId segment,
                                const WriteRequest& request, WriteClass write_class) {
  const bool may_be_refused =
      write_class == WriteClass::kForeground && request.runs[0].has_flag(kRunUnsettled);
  for (TimePoint deadline = kNoDeadline;;) {
    const Status status =
        (co_await store.write(segment, to_span(request.runs), request.data, write_class)).get_status();
    if (status.get_code() != ErrorCode::kNotReady || !may_be_refused || environment.get_time() > deadline)
      co_return status;
    deadline = std::min(deadline, environment.get_time() + kMaxSettleWait);
  }
}

Task<> run_operations(Environment& environment, BlockStore& store, Load& load, Random random) {
  for (int count = 0; count < 60; ++count) {
    const uint32_t index = random.draw_below(load.segment_count);
    const SegmentId segment{GroupId{1}, index, NamespaceId{1 + index}};
    const uint32_t block = random.draw_below(load.block_count);
    const uint64_t choice = random.draw_below(1000);
    Status status;
    if (choice < 2) {
      status = co_await store.delete_segments(segment.group_id, segment.namespace_id);
    } else if (choice < 20) {
      status =
          co_await store.put_record(std::to_string(index % 8), std::string(random.draw_below(2000), 'x'));
    } else {
      const uint8_t flags = (choice < 100 ? kRunZero : 0) | (choice % 8 == 0 ? kRunUnsettled : 0);
      const WriteRequest request(block, 1 + random.draw_below(load.max_write_block_count),
                                 ++load.last_version, flags);
      const WriteClass write_class = draw_write_class(random);
      status = co_await write_with_resends(environment, store, segment, request, write_class);
    }
    if (!status.is_ok() && status.get_code() != ErrorCode::kNoSpace) load.error = status.get_message();
  }
}

void run_overload(uint64_t seed) {
  Random random(seed);
  const uint64_t size_bytes = (2 << 20) << random.draw_below(4);
  StoreHarness harness(size_bytes, {.cache_size_bytes = uint64_t{kBlockSize} << random.draw_below(8)},
                       random.draw_below(2) == 0 ? 512 : 4096, seed);
  Load load{.segment_count = 1U << random.draw_below(7), .max_write_block_count = 1U << random.draw_below(7)};
  load.block_count = 1 + (size_bytes / kBlockSize / 2 << random.draw_below(4)) / load.segment_count;
  for (int round = 0; round < 16; ++round) {
    harness.disk->faults.is_full = random.draw_below(4) == 0;
    TaskScope tasks(harness.process);
    for (uint64_t count = random.draw_below(12); count > 0; --count) {
      tasks.spawn(run_operations(harness.process, *harness.store, load, Random(random())));
    }
    const bool is_interrupted = random.draw_below(4) == 0;
    const bool is_complete = harness.simulation.run_until(
        [&] { return tasks.is_empty(); }, is_interrupted ? Duration(random.draw_below(20'000'000)) : 60s);
    RC_ASSERT(is_complete || is_interrupted);
    RC_ASSERT(load.error == "");
    RC_ASSERT(harness.store->get_statistics().failure.is_ok());
    tasks.cancel_all();
    if (is_interrupted) harness.restart();
    RC_ASSERT(count_invalid_slots(*harness.disk) == 0U);
  }

  RC_ASSERT(harness.simulation.run_task(harness.store->delete_segments(GroupId{1}, {})).is_ok());
  harness.disk->faults.is_full = false;
  harness.simulation.run_for(5s);
  const uint32_t capacity = harness.store->get_statistics().capacity_bytes / kBlockSize;
  for (uint32_t block = 0; block + 8 <= capacity; block += 8)
    RC_ASSERT(harness.try_write({block, 8, 1}).is_ok());
}

TEST(StoreSpaceProperty, DeletionWorksAfterRestartOnFullFileSystem) {
  EXPECT_NO_THROW(run_overload(4544708605802359265));
}

TEST(StoreSpaceProperty, OverloadNeverFailsTheStoreOrLosesSpace) {
  set_default_property_parameters();
  const auto draw_seed = rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()));
  EXPECT_TRUE(rc::check([&] { run_overload(*draw_seed); }));
}

}  // namespace
}  // namespace twinblock
