#include "frontend/nvme_tcp/server.h"

#include <spdlog/spdlog.h>

#include "frontend/nvme_tcp/identify.h"
#include "frontend/nvme_tcp/queue.h"

namespace twinblock {
namespace {

constexpr uint16_t kMaxControllerId = 0xffef;
constexpr size_t kMaxRefusalCount = 4096;
constexpr Duration kMinReconnectDelay = 900ms;  // Linux waits at least 1 s.
constexpr Duration kRescanInterval = 2s;
constexpr Duration kRescanPeriod = 15s;
constexpr size_t kQueueIdOffset = offsetof(nvme::Command, dword10) + 2;
constexpr size_t kQueueSizeOffset = offsetof(nvme::Command, dword11);

std::string_view get_nqn(const std::array<char, 256>& field) {
  return {field.data(), strnlen(field.data(), field.size())};
}

NvmeServer::ConnectResult reject_command_field(size_t offset) {
  return {nvme::kConnectInvalidParameters, static_cast<uint32_t>(offset)};
}
NvmeServer::ConnectResult reject_data_field(size_t offset) { return reject_command_field(1U << 16 | offset); }

}  // namespace

NvmeServer::NvmeServer(Environment& environment, const ExportTable& exports, std::string allowed_host_nqn)
    : environment_(environment),
      exports_(exports),
      allowed_host_nqn_(std::move(allowed_host_nqn)),
      connections_(environment) {}

void NvmeServer::accept_connection(std::unique_ptr<Stream> stream) {
  connections_.add(std::make_unique<NvmeQueue>(*this, std::move(stream)));
}

void NvmeServer::resume_connection(std::unique_ptr<Stream> stream,
                                   const pb::ConnectionState& connection_state) {
  const pb::NvmeQueueState& state = connection_state.nvme();
  std::shared_ptr<NvmeController> controller = find_controller(state.controller_id());
  if (state.has_controller()) {
    const std::string& volume_name = state.controller().volume_name();
    std::shared_ptr<Export> exported = find_working_export(exports_, volume_name);
    if (exported == nullptr && !volume_name.empty()) return;
    controller = add_controller(std::move(exported), state.controller());
  }
  if (controller == nullptr) return;
  if (state.queue_id() != 0) report_use(*controller, true);
  auto queue = std::make_unique<NvmeQueue>(*this, std::move(stream), controller, state);
  queue->restore_session(connection_state);
  connections_.add(std::move(queue));
  controller->report_events();
}

void NvmeServer::begin_resumption(std::set<uint64_t> instance_ids, std::set<uint16_t> controller_ids) {
  resuming_instance_ids_ = std::move(instance_ids);
  resuming_controller_ids_ = std::move(controller_ids);
}

void NvmeServer::end_resumption(uint64_t instance_id) {
  resuming_instance_ids_.erase(instance_id);
  if (resuming_instance_ids_.empty()) resuming_controller_ids_.clear();
}

bool NvmeServer::is_resuming(std::string_view subsystem_nqn) const {
  return std::ranges::any_of(resuming_instance_ids_, [&](uint64_t instance_id) {
    return subsystem_nqn.ends_with(fmt::format(":{:012x}", instance_id));
  });
}

void NvmeServer::report_use(const NvmeController& controller, bool is_in_use) const {
  if (use_callback_ && controller.get_export() != nullptr) use_callback_(controller, is_in_use);
}

void NvmeServer::report_events() {
  for (const auto& entry : controllers_) {
    if (const std::shared_ptr<NvmeController> controller = entry.second.lock()) controller->report_events();
  }
}

Task<NvmeServer::ConnectResult> NvmeServer::connect_queue(nvme::Command command,
                                                          const nvme::ConnectData& data) {
  const uint16_t queue_id = command.dword10 >> 16;
  const uint32_t entry_count = (command.dword11 & 0xffff) + 1;
  if ((command.dword10 & 0xffff) != 0) co_return {nvme::kConnectIncompatibleFormat};
  if (get_nqn(data.host_nqn) != allowed_host_nqn_) {
    spdlog::warn("refused an NVMe host whose NQN is not {}", allowed_host_nqn_);
    co_return {nvme::kConnectInvalidHost};
  }
  if (entry_count < 2 || entry_count > nvme::kMaxQueueEntryCount)
    co_return reject_command_field(kQueueSizeOffset);
  const std::string subsystem_nqn(get_nqn(data.subsystem_nqn));
  std::shared_ptr<Export> exported = find_subsystem(subsystem_nqn);
  pb::NvmeControllerState state;
  if (exported == nullptr && subsystem_nqn != nvme::kDiscoveryNqn) {
    if (is_resuming(subsystem_nqn)) co_return {.should_close = true};
    const bool is_accepted =
        queue_id == 0 ? is_repeated_reconnect(data) : find_controller(data.controller_id) != nullptr;
    schedule_rescans(subsystem_nqn);
    if (!is_accepted) co_return reject_data_field(offsetof(nvme::ConnectData, subsystem_nqn));
    state.set_ended_subsystem_nqn(subsystem_nqn);
  }

  if (queue_id != 0) {
    std::shared_ptr<NvmeController> controller = find_controller(data.controller_id);
    if (controller == nullptr || subsystem_nqn == nvme::kDiscoveryNqn ||
        controller->get_export() != exported || controller->get_subsystem_nqn() != subsystem_nqn ||
        !controller->is_enabled()) {
      co_return reject_data_field(offsetof(nvme::ConnectData, controller_id));
    }
    if (data.host_id != nvme::HostId{} && controller->get_state().host_id() != to_text(data.host_id))
      co_return reject_data_field(offsetof(nvme::ConnectData, host_id));
    if (queue_id > nvme::kMaxIoQueueCount) co_return reject_command_field(kQueueIdOffset);
    close_replaced_controllers(*controller);
    if (exported != nullptr) co_await connections_.wait_for_closed_connections(*exported);
    // The controller may have been disabled meanwhile.
    if (!controller->is_enabled() || controller->has_queue(queue_id)) co_return {nvme::kCommandSequenceError};
    report_use(*controller, true);
    co_return {.controller = std::move(controller)};
  }

  if (data.controller_id != nvme::kDynamicControllerId) {
    co_return reject_data_field(offsetof(nvme::ConnectData, controller_id));
  }
  if (exported != nullptr) {
    state.set_volume_name(exported->get_name());
    state.set_known_size_bytes(exported->get_size_bytes());
  }
  state.set_controller_id(allocate_controller_id());
  state.set_host_id(std::string(to_text(data.host_id)));
  // NVMe/TCP requires a timeout, but Linux sends 0 for discovery and with --keep-alive-tmo 0.
  state.set_keep_alive_timeout_ms(command.dword12);
  co_return {.controller = add_controller(std::move(exported), std::move(state))};
}

// Linux 6.12 removes a controller whose reconnect is refused. Linux 6.1 ignores the Do Not Retry bit, and
// holds the IO for 10 minutes. So a host that retries gets a controller without a namespace, which fails that
// IO.
bool NvmeServer::is_repeated_reconnect(const nvme::ConnectData& data) {
  const std::string_view nqn = get_nqn(data.subsystem_nqn);
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  if (!nqn.starts_with(nvme::kSubsystemNqnPrefix) || !std::ranges::all_of(nqn, is_printable)) return false;
  if (refusal_times_.size() >= kMaxRefusalCount) refusal_times_.clear();
  const TimePoint time = environment_.get_time();
  const auto refusal = refusal_times_.try_emplace({std::string(nqn), data.host_id}, time).first;
  if (time - std::exchange(refusal->second, time) < kMinReconnectDelay) return false;
  refusal_times_.erase(refusal);
  return true;
}

// A host ignores the namespace of a replacement export while it has the ended one, whose identifiers are the
// same. It removes that some time after its reconnect, and sends nothing afterwards. After a rename the
// replacement has another name, so each controller that has had no IO is rescanned too.
void NvmeServer::schedule_rescans(std::string_view ended_subsystem_nqn) {
  if (!ended_subsystem_nqn.starts_with(nvme::kSubsystemNqnPrefix) ||
      rescan_deadlines_.size() >= kMaxRefusalCount)
    return;
  const std::string_view suffix = ended_subsystem_nqn.substr(nvme::kSubsystemNqnPrefix.size());
  const std::string volume_name(suffix.substr(0, suffix.rfind(':')));
  rescan_deadlines_[volume_name] = environment_.get_time() + kRescanPeriod;
  if (rescans_.is_empty()) rescans_.spawn(request_rescans());
}

Task<> NvmeServer::request_rescans() {
  while (!rescan_deadlines_.empty()) {
    co_await sleep_for(environment_, kRescanInterval);
    for (const auto& entry : controllers_) {
      const std::shared_ptr<NvmeController> controller = entry.second.lock();
      if (controller == nullptr) continue;
      if (!controller->has_received_io() || rescan_deadlines_.contains(controller->get_state().volume_name()))
        controller->request_rescan();
    }
    std::erase_if(rescan_deadlines_,
                  [this](const auto& entry) { return entry.second < environment_.get_time(); });
  }
}

// A host has one controller per subsystem (CMIC is 0), so it has abandoned any other, even if the network has
// dropped the close. Linux rejects a duplicate controller before it connects an IO queue.
void NvmeServer::close_replaced_controllers(const NvmeController& successor) {
  for (const auto& [controller_id, entry] : controllers_) {
    const std::shared_ptr<NvmeController> controller = entry.lock();
    if (controller != nullptr && controller_id != successor.get_id() &&
        controller->get_subsystem_nqn() == successor.get_subsystem_nqn() &&
        controller->get_state().host_id() == successor.get_state().host_id()) {
      controller->close_queues();
    }
  }
}

std::shared_ptr<NvmeController> NvmeServer::find_controller(uint16_t controller_id) const {
  const auto found = controllers_.find(controller_id);
  return found == controllers_.end() ? nullptr : found->second.lock();
}

std::shared_ptr<Export> NvmeServer::find_subsystem(std::string_view nqn) const {
  for (const auto& [name, exported] : exports_) {
    if (exported->get_status().is_ok() && nvme::get_subsystem_nqn(*exported) == nqn) return exported;
  }
  return nullptr;
}

std::shared_ptr<NvmeController> NvmeServer::add_controller(std::shared_ptr<Export> exported,
                                                           pb::NvmeControllerState state) {
  std::erase_if(controllers_, [](const auto& entry) { return entry.second.expired(); });
  auto controller = std::make_shared<NvmeController>(*this, std::move(exported), std::move(state));
  controllers_[controller->get_id()] = controller;
  return controller;
}

uint16_t NvmeServer::allocate_controller_id() {
  static_assert(2 * ConnectionSet::kMaxConnectionCount < kMaxControllerId);
  do {
    last_controller_id_ = last_controller_id_ % kMaxControllerId + 1;
  } while (find_controller(last_controller_id_) != nullptr ||
           resuming_controller_ids_.contains(last_controller_id_));
  return last_controller_id_;
}

}  // namespace twinblock
