// Administrators create, rename, resize, delete and undelete volumes concurrently, and reuse each other's
// names, while the other faults continue. Each volume must end with its last confirmed name and size.
#include "protocol/retention.h"
#include "sim/fault_injector.h"

namespace twinblock::sim {
namespace {

constexpr Duration kCommandTimeout = 10s;
constexpr size_t kMaxVolumeCount = 4;
constexpr uint32_t kRetentionSeconds = 24 * 3600;  // Longer than a run, also after steps of a clock.

class VolumeNames final : public Extension {
 public:
  explicit VolumeNames(const RunComponents& components)
      : context_(components.context),
        cluster_(components.cluster),
        injector_(components.injector),
        damage_(components.damage) {}

  void start_commands() {
    // The loss oracle and the operator know only the volumes of the scenario.
    if (context_.scenario.damage_scope == DamageScope::kAnyTarget) return;
    for (int count = 0; count < 2; ++count) injector_.spawn_admin_task(run_commands());
  }

  void check_healthy_cluster() override {
    // M5: a recovery that has missed a drive may restore an earlier record.
    if (cluster_.has_forced_recovery || (damage_.is_metadata_replaced() && damage_.has_damage())) return;
    for (const TrackedVolume& volume : volumes_) {
      if (volume.volume_id == 0) continue;
      context_.count_event("check.volume_name");
      const VolumeState state = load_state(volume.volume_id);
      if (state == volume.confirmed_state || state == volume.requested_state) continue;
      context_.report_violation(
          "command", fmt::format("volume {} has name '{}' and size_bytes={}, but '{}' and {} were confirmed",
                                 volume.volume_id, state.name, state.size_bytes, volume.confirmed_state.name,
                                 volume.confirmed_state.size_bytes));
    }
  }

 private:
  // Empty for a volume that does not exist.
  struct VolumeState {
    std::string name;  // See make_retained_name().
    uint64_t size_bytes = 0;

    bool operator==(const VolumeState&) const = default;
  };
  struct TrackedVolume {
    uint64_t volume_id = 0;
    VolumeState confirmed_state;
    // Of the running command. A failed one may take effect at any time, so no other follows it.
    std::optional<VolumeState> requested_state;
  };

  VolumeState load_state(uint64_t volume_id) const {
    for (const pb::VolumeState& state : cluster_.list_stored_volumes()) {
      if (state.volume().volume_id() == volume_id)
        return {state.volume().name(), state.volume().size_bytes()};
    }
    return {};
  }

  // The lowest, so that a name is reused as soon as it is free.
  std::string find_free_name() const {
    for (int index = 1;; ++index) {
      std::string name = fmt::format("named-{}", index);
      if (std::ranges::none_of(volumes_, [&](const TrackedVolume& volume) {
            return volume.confirmed_state.name == name ||
                   volume.requested_state.value_or(VolumeState()).name == name;
          }))
        return name;
    }
  }

  // Changes `state` to the result of the returned request.
  pb::AdminRequest draw_command(uint64_t volume_id, VolumeState& state) {
    const std::string name = get_name_before_deletion(state.name);
    const bool is_retained = name != state.name;
    const auto select_volume = [&](auto* command) -> auto& {
      command->set_name(name);
      command->set_volume_id(volume_id);
      return *command;
    };
    pb::AdminRequest request;
    const double draw = random_.draw_fraction();
    if (volume_id == 0) {
      state = {find_free_name(), 128 << 10};
      request.mutable_create_volume()->set_name(state.name);
      request.mutable_create_volume()->set_size_bytes(state.size_bytes);
    } else if (draw < 0.1) {
      state = {};
      select_volume(is_retained ? request.mutable_purge_volume() : request.mutable_delete_volume());
    } else if (is_retained || draw < 0.5) {
      state.name = find_free_name();
      select_volume(is_retained ? request.mutable_undelete_volume() : request.mutable_rename_volume())
          .set_new_name(state.name);
    } else if (draw < 0.85) {
      state.name = make_retained_name(name, volume_id);
      select_volume(request.mutable_retain_volume()).set_retention_seconds(kRetentionSeconds);
    } else {
      state.size_bytes += kBlockSize;
      select_volume(request.mutable_update_volume()).set_size_bytes(state.size_bytes);
    }
    return request;
  }

  // Returns null if no volume can take a command.
  TrackedVolume* choose_volume() {
    std::vector<TrackedVolume*> idle_volumes;
    size_t live_count = 0;
    for (TrackedVolume& volume : volumes_) {
      if (!volume.requested_state && volume.confirmed_state.name.empty()) continue;
      ++live_count;
      if (!volume.requested_state) idle_volumes.push_back(&volume);
    }
    if (live_count < kMaxVolumeCount && (idle_volumes.empty() || draw_boolean(random_, 0.2)))
      return &volumes_.emplace_back();
    return idle_volumes.empty() ? nullptr : choose_element(random_, idle_volumes);
  }

  Task<> run_commands() {
    for (uint64_t count = 2 + random_.draw_below(8); count > 0; --count) {
      TrackedVolume* volume = choose_volume();
      if (volume == nullptr) co_return;
      VolumeState state = volume->confirmed_state;
      const pb::AdminRequest request = draw_command(volume->volume_id, state);
      volume->requested_state = state;
      const Result<pb::AdminReply> reply = co_await cluster_.call_admin(request, kCommandTimeout);
      spdlog::info("ADMIN {}: {}", request.ShortDebugString(), reply.get_status());
      if (!reply.is_ok()) co_return;
      if (volume->volume_id == 0) volume->volume_id = reply->volume().volume().volume_id();
      volume->confirmed_state = state;
      volume->requested_state.reset();
      co_await sleep_for(cluster_.get_administrator(),
                         draw_duration(random_, 1ms, context_.scenario.max_fault_interval));
    }
  }

  RunContext& context_;
  Random& random_ = context_.random;
  Cluster& cluster_;
  FaultInjector& injector_;
  DamageLog& damage_;
  std::deque<TrackedVolume> volumes_;
};

const ExtensionRegistration kRegistration({
    .name = "volume_names",
    .create = create_extension<VolumeNames>,
    .faults = {{"volume_names", call_method<&VolumeNames::start_commands>, 2, 2}},
});

}  // namespace
}  // namespace twinblock::sim
