#pragma once

#include "io/environment.h"

namespace twinblock {

class ManualEnvironment final : public Environment {
 public:
  ManualEnvironment() : Environment(1) {}
  TimePoint get_time() const override { return now_; }
  void advance_time(Duration duration) {
    now_ += duration;
    run_ready_work();
  }

 private:
  TimePoint now_;
};

}  // namespace twinblock
