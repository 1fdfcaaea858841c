#include "platform/uring/wait_descriptor.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>

namespace twinblock {

Result<WaitDescriptor> WaitDescriptor::create(Ring& ring) {
  WaitDescriptor result;
  result.epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  if (!result.epoll_.is_valid()) return make_system_error(errno, "epoll_create1");
  result.event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!result.event_.is_valid()) return make_system_error(errno, "eventfd");
  result.timer_ = FileDescriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!result.timer_.is_valid()) return make_system_error(errno, "timerfd_create");
  for (const int source : {result.event_.get(), result.timer_.get()}) {
    epoll_event event{.events = EPOLLIN};
    if (epoll_ctl(result.epoll_.get(), EPOLL_CTL_ADD, source, &event) != 0)
      return make_system_error(errno, "epoll_ctl");
  }
  TWINBLOCK_RETURN_IF_ERROR(ring.register_event_descriptor(result.event_.get()));
  return result;
}

void WaitDescriptor::set_readable() {
  if (!std::exchange(is_set_, true)) eventfd_write(event_.get(), 1);
}

void WaitDescriptor::reset_until(TimePoint deadline) {
  eventfd_t count = 0;
  eventfd_read(event_.get(), &count);
  is_set_ = false;
  if (std::exchange(deadline_, deadline) == deadline) return;
  const Duration time = std::max<Duration>(deadline.time_since_epoch(), 1ns);  // Zero would disarm the timer.
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const itimerspec setting{.it_value = {.tv_sec = seconds.count(), .tv_nsec = (time - seconds).count()}};
  TWINBLOCK_CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

}  // namespace twinblock
