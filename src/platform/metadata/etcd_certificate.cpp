#include "platform/metadata/etcd_certificate.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "base/quoted_text.h"
#include "base/time.h"
#include "platform/security/openssl_support.h"

namespace twinblock {
namespace {

using std::chrono::sys_seconds;

constexpr Duration kCheckInterval = 1min;
constexpr Duration kWarningInterval = 1h;

}  // namespace

sys_seconds get_wall_clock_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

std::string format_utc_time(sys_seconds time) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<std::time_t>(time.time_since_epoch().count())));
}

std::optional<std::string> CertificateValidity::describe_problem(sys_seconds now,
                                                                 std::chrono::days warning_period) const {
  if (now < start_time) {
    return fmt::format(
        "the certificate {} for etcd is not valid before {}, and this machine's clock shows {}; correct "
        "the clock",
        quote_text(path), format_utc_time(start_time), format_utc_time(now));
  }
  if (now + warning_period <= expiry_time) return std::nullopt;
  return fmt::format(
      "the certificate {} for etcd {} at {}, and this machine's clock shows {}; renew the file, which "
      "needs no restart",
      quote_text(path), now > expiry_time ? "expired" : "expires", format_utc_time(expiry_time),
      format_utc_time(now));
}

Result<CertificateValidity> read_certificate_validity(const std::string& path) {
  ERR_clear_error();
  const OpensslPointer<BIO> file(BIO_new_file(path.c_str(), "re"));
  const OpensslPointer<X509> certificate(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr)
                                              : nullptr);
  std::tm start{};
  std::tm expiry{};
  if (!certificate || ASN1_TIME_to_tm(X509_get0_notBefore(certificate.get()), &start) != 1 ||
      ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1) {
    return take_openssl_error(ErrorCode::kInvalidArgument,
                              fmt::format("read the certificate {} for etcd", quote_text(path)));
  }
  return CertificateValidity{path, sys_seconds(std::chrono::seconds(timegm(&start))),
                             sys_seconds(std::chrono::seconds(timegm(&expiry)))};
}

CertificateMonitor::CertificateMonitor(std::string path) : path_(std::move(path)) {
  check_certificate();
  thread_ = std::jthread([this](const std::stop_token& stop) { run_checks(stop); });
}

void CertificateMonitor::check_certificate() {
  const Result<CertificateValidity> validity = read_certificate_validity(path_);
  if (validity.is_ok()) expiry_time_ = validity->expiry_time;
  const std::optional<std::string> problem =
      validity.is_ok() ? validity->describe_problem(get_wall_clock_time(), kCertificateWarningPeriod)
                       : std::string(validity.get_status().get_message());
  const TimePoint now = std::chrono::steady_clock::now();
  if (!problem || now < next_warning_time_) return;
  spdlog::warn("{}", *problem);
  next_warning_time_ = now + kWarningInterval;
}

void CertificateMonitor::run_checks(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  while (!stop_condition.wait_for(lock, stop, kCheckInterval, [&] { return stop.stop_requested(); }))
    check_certificate();
}

}  // namespace twinblock
