#include <sys/eventfd.h>

#include <atomic>
#include <thread>

#include "io/task_scope.h"
#include "platform/uring/loop_context.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

// Stands for a file descriptor whose close() is slow on any thread but the loop's.
class SlowCapture {
 public:
  explicit SlowCapture(std::shared_ptr<std::atomic<int>> count) : count_(std::move(count)) { ++*count_; }
  SlowCapture(const SlowCapture& other) : count_(other.count_), loop_thread_(other.loop_thread_) {
    ++*count_;
  }
  ~SlowCapture() {
    if (std::this_thread::get_id() != loop_thread_) std::this_thread::sleep_for(200ms);
    --*count_;
  }

 private:
  std::shared_ptr<std::atomic<int>> count_;
  std::thread::id loop_thread_ = std::this_thread::get_id();
};

Task<> run_with_capture(LoopContext& context, std::shared_ptr<std::atomic<int>> count) {
  co_await run_on_thread(context, [capture = SlowCapture(count)] {}, OnCancel::kDetach, kNoDeadline);
}

using RunOnThreadTest = LoopFixture;

TEST_F(RunOnThreadTest, DetachedThreadDestroysItsCapturesBeforeTheCallerContinues) {
  const std::unique_ptr<Ring> ring = take_value(Ring::create());
  LoopContext context{*loop, *ring, std::make_shared<PostQueue>(FileDescriptor(eventfd(0, EFD_NONBLOCK)))};
  const auto capture_count = std::make_shared<std::atomic<int>>(0);
  TaskScope tasks(*loop);
  tasks.spawn(run_with_capture(context, capture_count));
  while (!tasks.is_empty()) {
    context.post_queue->run_posted_functions();
    run_for(1ms);
  }
  EXPECT_EQ(*capture_count, 0);
}

}  // namespace
}  // namespace twinblock
