#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace twinblock::bench {

// Mean numbers of busy cores.
struct CpuUsage {
  double client_cores = 0;
  double cluster_cores = 0;
  double machine_cores = 0;                     // Everything on this machine, with the kernel's own threads.
  std::map<std::string, double> process_cores;  // By the id of a cluster process.
};

// Measures the workers and the processes of a local cluster, with all their threads, from its construction.
class CpuMeter {
 public:
  CpuMeter(std::vector<pid_t> worker_pids, std::string cluster_directory);

  // A process that dies counts up to the last sample.
  void take_sample();
  CpuUsage get_usage() const;

 private:
  struct Process {
    std::string id;  // Empty for a worker.
    Duration first_cpu_time{};
    Duration last_cpu_time{};
  };

  std::string cluster_directory_;
  std::map<pid_t, Process> processes_;
  TimePoint first_time_;
  TimePoint last_time_;
  double first_machine_seconds_ = 0;
  double last_machine_seconds_ = 0;
};

}  // namespace twinblock::bench
