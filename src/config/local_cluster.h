// The directory of a local cluster:
//
//   client.toml, administrator.pem, authority.pem, authority.crt
//   <process id>/config.toml, credential.pem, log, pid, and the drives or the metadata of that process
//
// A process inherits a lock on its pid file, so a stale pid is never taken for a running process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace twinblock {

constexpr const char* kClientConfigFileName = "client.toml";
constexpr const char* kAuthorityFileName = "authority.pem";
constexpr const char* kAuthorityCertificateFileName = "authority.crt";
constexpr const char* kAdministratorFileName = "administrator.pem";
constexpr const char* kProcessConfigFileName = "config.toml";
constexpr const char* kRemovedConfigFileName = "config.toml.removed";
constexpr const char* kProcessCredentialFileName = "credential.pem";
constexpr const char* kProcessLogFileName = "log";
constexpr const char* kProcessPidFileName = "pid";

// In start order.
enum class ProcessKind : uint8_t { kEtcd, kManager, kTarget };

struct LocalProcess {
  ProcessKind kind = ProcessKind::kTarget;
  uint32_t number = 0;
  std::string id;  // Such as "target-1".
  std::filesystem::path directory;
  pid_t pid = 0;  // Of the last start; 0 if there was none.
  bool is_running = false;
};

LocalProcess get_local_process(const std::filesystem::path& cluster_directory, ProcessKind kind,
                               uint32_t number);
// Each process has its own address, so that a firewall rule can select it.
std::string get_loopback_host(const LocalProcess& process);
// Sorted by kind and number. Empty if `cluster_directory` is empty or unreadable.
std::vector<LocalProcess> list_local_processes(const std::filesystem::path& cluster_directory);

}  // namespace twinblock
