#include "server/process/server_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <cstring>

#include "base/logging.h"
#include "server/process/process_support.h"

namespace twinblock {

void collect_credential_metrics(const Credential& credential, MetricsSink& sink) {
  sink.add_gauge("twinblock_credential_expiry_time_seconds",
                 "Expiry of the process's credential, since the Unix epoch.", {},
                 credential.expiry_time.time_since_epoch().count());
}

void announce_stop(int signal_number) {
  prctl(PR_SET_NAME, kStoppingThreadName);
  spdlog::info("stopping on SIG{}", sigabbrev_np(signal_number));
  notify_service_manager("STOPPING=1");
}

void exit_process(const Status& status) {
  if (!status.is_ok()) spdlog::error("{}", status);
  flush_log();
  std::_Exit(status.is_ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace twinblock
