// The validity period of the certificate that a manager presents to etcd.
#pragma once

#include <atomic>
#include <chrono>
#include <optional>
#include <string>
#include <thread>

#include "base/status.h"

namespace twinblock {

constexpr std::chrono::days kCertificateWarningPeriod{30};

struct CertificateValidity {
  std::string path;
  std::chrono::sys_seconds start_time;
  std::chrono::sys_seconds expiry_time;

  // Empty if the certificate is valid from `now` until `warning_period` later.
  std::optional<std::string> describe_problem(std::chrono::sys_seconds now,
                                              std::chrono::days warning_period = {}) const;
};

Result<CertificateValidity> read_certificate_validity(const std::string& path);
std::chrono::sys_seconds get_wall_clock_time();
std::string format_utc_time(std::chrono::sys_seconds time);

// Reads the certificate file every minute on its own thread, and logs a warning every hour from
// kCertificateWarningPeriod before the expiry.
class CertificateMonitor {
 public:
  explicit CertificateMonitor(std::string path);

  // The Unix epoch if the file has never been readable.
  std::chrono::sys_seconds get_expiry_time() const { return expiry_time_; }

 private:
  void check_certificate();
  void run_checks(const std::stop_token& stop);

  std::string path_;
  std::atomic<std::chrono::sys_seconds> expiry_time_;
  std::chrono::steady_clock::time_point next_warning_time_;
  std::jthread thread_;
};

}  // namespace twinblock
