#include "tools/bench/cpu_meter.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "config/local_cluster.h"
#include "tools/bench/shared_state.h"

namespace twinblock::bench {
namespace {

double read_machine_busy_seconds() {
  std::ifstream file("/proc/stat");
  std::string label;
  double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupt = 0, soft_interrupt = 0;
  file >> label >> user >> nice >> system >> idle >> io_wait >> interrupt >> soft_interrupt;
  return (user + nice + system + interrupt + soft_interrupt) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace

CpuMeter::CpuMeter(std::vector<pid_t> worker_pids, std::string cluster_directory)
    : cluster_directory_(std::move(cluster_directory)) {
  for (const pid_t pid : worker_pids) processes_[pid];
  take_sample();
  first_time_ = last_time_;
  first_machine_seconds_ = last_machine_seconds_;
  for (auto& [pid, process] : processes_) process.first_cpu_time = process.last_cpu_time;
}

void CpuMeter::take_sample() {
  for (const LocalProcess& process : list_local_processes(cluster_directory_)) {
    if (process.is_running) processes_[process.pid].id = process.id;
  }
  last_time_ = std::chrono::steady_clock::now();
  for (auto& [pid, process] : processes_) {
    clockid_t clock = 0;
    timespec time{};
    if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) continue;
    process.last_cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }
  last_machine_seconds_ = read_machine_busy_seconds();
}

CpuUsage CpuMeter::get_usage() const {
  const double seconds = count_seconds(last_time_ - first_time_);
  CpuUsage usage{.machine_cores = (last_machine_seconds_ - first_machine_seconds_) / seconds};
  for (const auto& [pid, process] : processes_) {
    const double cores = count_seconds(process.last_cpu_time - process.first_cpu_time) / seconds;
    (process.id.empty() ? usage.client_cores : usage.cluster_cores) += cores;
    if (!process.id.empty()) usage.process_cores[process.id] += cores;
  }
  return usage;
}

}  // namespace twinblock::bench
