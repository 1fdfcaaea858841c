// G2 under cuts without a hold: nodes adopt each layer at random times, with their writes in flight, while
// targets restart and connections stall or break. S3 to S5 alone must keep every block linearizable.
#include "tools/history/checker.h"
#include "tools/history/workload.h"
#include "unit/layers/layer_fixture.h"

namespace twinblock {
namespace {

class MemoryRecorder final : public history::Recorder {
 public:
  explicit MemoryRecorder(sim::Simulation& simulation) : simulation_(simulation) {}

  int64_t get_time_ns() override { return simulation_.get_elapsed_time() / 1ns; }
  history::Operation& add_operation(const history::Operation& operation) override {
    return operations_.emplace_back(operation);
  }
  void add_attach(const history::AttachEvent& /*event*/) override {}
  void add_fence(const history::FenceEvent& /*event*/) override {}
  history::History make_history() const { return {.operations = {operations_.begin(), operations_.end()}}; }

 private:
  sim::Simulation& simulation_;
  std::deque<history::Operation> operations_;
};

class RandomCutTest : public LayerTest,
                      public testing::WithParamInterface<std::tuple<pb::AttachmentMode, int>> {
 protected:
  struct Worker {
    Worker(Client& client, history::Recording& recording)
        : process(client.process),
          attachment(std::move(client.volume), recording),
          stop(process),
          tasks(process) {}

    sim::Process& process;
    history::RecordedAttachment attachment;
    history::StopSignal stop;
    TaskScope tasks;
  };

  void start_worker(pb::AttachmentMode mode) {
    Worker& worker = workers_.emplace_back(attach(mode), recording_);
    worker.attachment.enable_sparse_reads(worker.process);
    worker.tasks.spawn(
        history::run_workload(worker.attachment, mode == kReadOnly ? reads_ : workload_, worker.stop));
  }
  void run_for_random_time(Duration limit) { simulation_.run_for(random_.draw_below(limit / 1us) * 1us); }
  void inject_fault() {
    Target& target = targets_[random_.draw_below(targets_.size())];
    const sim::Process& node = workers_[random_.draw_below(workers_.size())].process;
    switch (random_.draw_below(6)) {
      case 0:
        target.shard.reset();
        run_for_random_time(1500ms);
        start_target(target);
        break;
      case 1:
        fabric_.reset_connections(node, target.process);
        break;
      case 2:
        fabric_.stall_connections(target.process, node, random_.draw_below(300) * 1ms);
        break;
      default:
        fabric_.stall_connections(node, target.process, random_.draw_below(300) * 1ms);
    }
    run_for_random_time(30ms);
  }
  void cut_with_faults() {
    prepare_layer();
    // No hold reaches this writer, so the leader leaves the layer prepared.
    fabric_.block_link(manager_process_, workers_.front().process);
    simulation_.run_for(500ms);
    for (Worker& worker : workers_) {
      for (uint64_t count = random_.draw_below(4); count > 0; --count) inject_fault();
      if (random_.draw_below(2) == 0) adopt_prepared_layer(worker.attachment.get_attachment());
    }
    ASSERT_NE(show_volume().volume().volume().layers().prepared_layer(), 0);
    fabric_.unblock_link(manager_process_, workers_.front().process);
    publish_prepared_layer();
    wait_until_healthy();
  }

  const history::WorkloadOptions workload_{
      .block_count = 96, .hot_block_count = 2, .queue_depth = 3, .requests_per_second = 60};
  const history::WorkloadOptions reads_{
      .mix = {1, 0, 0, 0, 0}, .block_count = 96, .hot_block_count = 2, .requests_per_second = 60};
  Random& random_ = simulation_.get_random();
  MemoryRecorder recorder_{simulation_};
  history::Recording recording_{recorder_};
  std::deque<Worker> workers_;
};

// --gtest_random_seed selects other schedules.
INSTANTIATE_TEST_SUITE_P(Schedules, RandomCutTest,
                         testing::Combine(testing::Values(kExclusive, kShared), testing::Range(0, 8)));

TEST_P(RandomCutTest, EveryBlockStaysLinearizable) {
  const auto [mode, schedule_index] = GetParam();
  random_ = Random(random_() + schedule_index);
  for (int count = mode == kShared ? 3 : 1; count > 0; --count) start_worker(mode);
  start_worker(kReadOnly);
  for (int cut_count = 0; cut_count < 5; ++cut_count) ASSERT_NO_FATAL_FAILURE(cut_with_faults());
  for (Worker& worker : workers_) worker.stop.request_stop();
  for (Worker& worker : workers_) {
    ASSERT_TRUE(simulation_.run_until([&] { return worker.tasks.is_empty(); }));
    EXPECT_TRUE(simulation_.run_task(history::read_working_set(worker.attachment, workload_)).is_ok());
  }
  const history::CheckReport report = history::check_history(recorder_.make_history());
  for (const history::Finding& finding : report.findings) ADD_FAILURE() << history::format_finding(finding);
  EXPECT_EQ(report.verdict, history::Verdict::kOk);
  EXPECT_GT(recording_.statistics.write_count, 100);
  EXPECT_TRUE(verify_copies().are_copies_identical());
}

}  // namespace
}  // namespace twinblock
