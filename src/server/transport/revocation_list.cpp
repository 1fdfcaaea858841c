#include "server/transport/revocation_list.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <charconv>
#include <fstream>

#include "base/files.h"
#include "base/persistent_directory.h"
#include "base/quoted_text.h"
#include "io/task_scope.h"

namespace twinblock {
namespace {

constexpr const char* kRevokedListFileName = "revoked-serials.txt";

class RevocationNetwork final : public Network {
 public:
  RevocationNetwork(UringEnvironment& environment, std::unique_ptr<Network> network,
                    const std::vector<std::filesystem::path>& directories,
                    std::filesystem::path fallback_directory)
      : environment_(environment),
        network_(std::move(network)),
        output_directory_(directories.back()),
        fallback_directory_(std::move(fallback_directory)),
        serials_(list_recorded_revocations(fallback_directory_)),
        writer_(environment) {
    for (const auto& directory : directories) serials_.merge(list_recorded_revocations(directory));
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptCallback callback) override {
    return network_->listen(address, std::move(callback));
  }
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address, TimePoint deadline) override {
    return network_->connect(std::move(address), deadline);
  }

  std::set<uint64_t> get_revoked_serials() const override { return serials_; }
  void save_revoked_serials(const std::set<uint64_t>& serials) override {
    for (const uint64_t serial : serials) {
      if (serials_.insert(serial).second) unsaved_serials_.insert(serial);
    }
    if (!unsaved_serials_.empty() && writer_.is_empty()) writer_.spawn(write_list());
  }

 private:
  // A container often has its credential on a read-only mount.
  Status save_serials(const std::set<uint64_t>& serials) const {
    const Status status = record_revocations(output_directory_, serials);
    if (status.is_ok()) return {};
    Status fallback_status = create_private_directory(fallback_directory_);
    if (fallback_status.is_ok()) fallback_status = record_revocations(fallback_directory_, serials);
    return fallback_status.is_ok() ? Status()
                                   : make_error(status.get_code(), "{}; {}", status, fallback_status);
  }

  Task<> write_list() {
    while (!unsaved_serials_.empty()) {
      const std::set<uint64_t> serials = std::exchange(unsaved_serials_, {});
      Status status;
      co_await environment_.run_blocking([&] { status = save_serials(serials); });
      if (!status.is_ok()) spdlog::warn("a restart will forget {} revocations: {}", serials.size(), status);
    }
  }

  UringEnvironment& environment_;
  std::unique_ptr<Network> network_;
  std::filesystem::path output_directory_;
  std::filesystem::path fallback_directory_;
  std::set<uint64_t> serials_;
  std::set<uint64_t> unsaved_serials_;
  TaskScope writer_;
};

}  // namespace

std::set<uint64_t> list_recorded_revocations(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kRevokedListFileName;
  std::ifstream list(path);
  if (!list && is_existing_path(path)) spdlog::warn("cannot read the revocations in {}", path.string());
  std::set<uint64_t> serials;
  // A crash can damage a line, which must not hide the later ones.
  for (std::string word; list >> word;) {
    uint64_t serial = 0;
    const char* end = word.data() + word.size();
    if (std::from_chars(word.data(), end, serial).ptr == end && serial != 0) {
      serials.insert(serial);
    } else {
      spdlog::warn("{}: ignoring {}, which is not a decimal serial number", path.string(), quote_text(word));
    }
  }
  return serials;
}

Status record_revocations(const std::filesystem::path& directory, const std::set<uint64_t>& serials) {
  std::vector<uint64_t> new_serials;
  std::ranges::set_difference(serials, list_recorded_revocations(directory), std::back_inserter(new_serials));
  if (new_serials.empty()) return {};
  const std::filesystem::path path = directory / kRevokedListFileName;
  // The first newline ends the line of an interrupted append.
  TWINBLOCK_RETURN_IF_ERROR(append_to_file(path, fmt::format("\n{}\n", fmt::join(new_serials, "\n"))));
  // The list is no secret, and a node and a target with different users may share the directory.
  std::ignore = chmod(path.c_str(), 0644);
  return sync_parent_directory(path);
}

std::unique_ptr<Network> add_revocation_list(UringEnvironment& environment, std::unique_ptr<Network> network,
                                             const std::vector<std::filesystem::path>& directories,
                                             const std::string& cluster_id) {
  if (directories.empty()) return network;
  return std::make_unique<RevocationNetwork>(environment, std::move(network), directories,
                                             get_persistent_directory() / ("cluster-" + cluster_id));
}

}  // namespace twinblock
