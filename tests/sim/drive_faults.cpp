#include "protocol/group_record.h"
#include "sim/fault_injector.h"

namespace twinblock::sim {
namespace {

std::vector<uint64_t> list_changed_pages(const Disk& disk, const Disk& snapshot) {
  std::vector<uint64_t> page_offsets;
  std::ranges::set_difference(disk.list_written_pages(), disk.list_unchanged_pages(snapshot),
                              std::back_inserter(page_offsets));
  return page_offsets;
}

}  // namespace

void FaultInjector::hang_drive() {
  Disk& disk = choose_disk(choose_target());
  const Duration duration = draw_fault_duration();
  spdlog::info("FAULT {} hangs for {:.3f} s", disk.get_path(), to_seconds(duration));
  disk.faults.is_hung = true;
  schedule_end(duration, [&disk] { disk.faults.is_hung = false; });
}

void FaultInjector::slow_drive() {
  Disk& disk = choose_disk(choose_target());
  const Duration duration = draw_fault_duration();
  spdlog::info("FAULT {} is slow for {:.3f} s", disk.get_path(), to_seconds(duration));
  disk.faults.latency = std::min<Duration>(100 * context_.scenario.disk_latency, 300ms);
  schedule_end(duration, [this, &disk] { disk.faults.latency = context_.scenario.disk_latency; });
}

void FaultInjector::fill_drive() {
  Disk& disk = choose_disk(choose_target());
  const Duration duration = draw_fault_duration();
  spdlog::info("FAULT the file system under {} is full for {:.3f} s", disk.get_path(), to_seconds(duration));
  disk.faults.is_full = true;
  schedule_end(duration, [&disk] { disk.faults.is_full = false; });
}

// A failed drive stays out of service until its target restarts.
void FaultInjector::fail_drive_io() {
  TargetNode& target = choose_target();
  Disk& disk = choose_disk(target);
  const uint64_t draw = random_.draw_below(context_.scenario.damage_scope == DamageScope::kNone ? 2 : 3);
  spdlog::info("FAULT the next {} of {} fails", std::array{"sync", "write", "read"}.at(draw),
               disk.get_path());
  ++*std::array{&disk.faults.failing_sync_count, &disk.faults.failing_write_count,
                &disk.faults.failing_read_count}
         .at(draw);
  schedule_end(draw_fault_duration(), [this, &target, &disk] {
    disk.faults.failing_sync_count = disk.faults.failing_write_count = disk.faults.failing_read_count = 0;
    stop_node(target, draw_boolean(random_));
  });
}

void FaultInjector::flip_bits_in_pages(Disk& disk, const std::vector<uint64_t>& page_offsets) {
  for (uint64_t count = page_offsets.empty() ? 0 : 1 + random_.draw_below(4); count > 0; --count) {
    const uint64_t offset_bytes =
        choose_element(random_, page_offsets) + random_.draw_below(draw_boolean(random_) ? 128 : kBlockSize);
    spdlog::info("FAULT a bit flips at offset {} of {}", offset_bytes, disk.get_path());
    disk.flip_bit(offset_bytes, static_cast<int>(random_.draw_below(8)));
  }
}

void FaultInjector::flip_bits() {
  TargetNode& target = choose_target();
  Disk& disk = choose_disk(target);
  if (context_.scenario.damage_scope == DamageScope::kOneTarget)
    return flip_bits_in_pages(disk, disk.list_written_pages());
  // Rot in the last commit is left to corrupt_last_commit(), which records what the drive loses by it. Here
  // it spares what the store has not had a second to follow with another commit.
  const std::shared_ptr<Disk> snapshot = disk.clone();
  const uint64_t start_count = target.get_start_count();
  const auto is_working = [this, &target, &disk, start_count] {
    return target.is_running() && target.get_start_count() == start_count &&
           !target.get_process().is_paused() && !disk.faults.is_hung && !disk.faults.is_full &&
           !disk.has_failed_since_open() && disk.faults.latency == context_.scenario.disk_latency;
  };
  if (!is_working()) return;
  schedule_end(1s, [this, &disk, snapshot, is_working] {
    if (is_working()) flip_bits_in_pages(disk, disk.list_unchanged_pages(*snapshot));
  });
}

// Crashes a target just after a write, and corrupts what it has written last. Its mirrors may fail too.
void FaultInjector::corrupt_last_commit() {
  if (!provoke_trigger(Trigger::kWrite)) return;
  TargetNode& focused_target = *focused_target_;
  std::map<std::string, std::shared_ptr<Disk>> snapshots;
  for (const TargetNode* target : choose_targets()) {
    for (const std::shared_ptr<Disk>& disk : target->disks) snapshots[disk->get_path()] = disk->clone();
  }
  const Duration request_time = context_.scenario.get_request_time();
  run_for(draw_duration(random_, request_time / 2, 8 * request_time));
  for (TargetNode* target : choose_targets()) {
    if (target != &focused_target && draw_boolean(random_, 0.3)) continue;
    stop_node(*target, draw_boolean(random_), [&] {
      if (target != &focused_target && draw_boolean(random_, 0.9)) return;
      Disk& disk = choose_disk(*target);
      std::vector<uint64_t> page_offsets = list_changed_pages(disk, *snapshots.at(disk.get_path()));
      if (page_offsets.size() > 2 && draw_boolean(random_, 0.8))
        page_offsets.erase(page_offsets.begin(), page_offsets.end() - 2);
      lost_commits_.apply_fault(LostCommits::Cause::kBitRot, *target, disk,
                                [&] { flip_bits_in_pages(disk, page_offsets); });
    });
  }
}

// A write reaches only the first target, and is corrupted there before R3 repairs it.
void FaultInjector::corrupt_half_written_block() {
  if (context_.scenario.damage_scope != DamageScope::kOneTarget) return;
  Disk& disk = choose_disk(choose_target());
  const std::shared_ptr<Disk> snapshot = disk.clone();
  if (!provoke_trigger(Trigger::kWrite)) return;
  ClientMachine& author = *focused_client_;
  for (const TargetNode& target : cluster_.targets) {
    if (&target != &choose_target())
      block_links({&author.get_process()}, {&target.get_process()}, true, 200ms);
  }
  context_.simulation.run_for(context_.scenario.get_request_time());
  stop_node(author, true);
  flip_bits_in_pages(disk, list_changed_pages(disk, *snapshot));
}

void FaultInjector::take_snapshot() {
  Disk& disk = choose_disk(choose_target());
  snapshots_[disk.get_path()].push_back(disk.clone());
}

void FaultInjector::roll_back_drive() {
  TargetNode& target = choose_target();
  Disk& disk = choose_disk(target);
  std::vector<std::shared_ptr<Disk>>& snapshots = snapshots_[disk.get_path()];
  if (snapshots.empty()) return;
  const size_t index = random_.draw_below(snapshots.size());
  stop_node(target, true, [&] {
    spdlog::info("FAULT {} is rolled back", disk.get_path());
    lost_commits_.apply_fault(LostCommits::Cause::kRollback, target, disk, [&] {
      disk.restore(*snapshots[index]);
      disk.lose_power();
    });
  });
  if (context_.scenario.damage_scope == DamageScope::kOneTarget) return;
  // LostCommits compares two states of one history.
  snapshots.resize(index + 1);
  for (TargetNode* other : choose_targets()) {
    if (other == &target || draw_boolean(random_, 0.6)) continue;
    // Sometimes for longer than R6 waits for it.
    stop_node(*other, false, {}, draw_boolean(random_, 0.1) ? 70s : Duration());
  }
}

void FaultInjector::erase_disk(Disk& disk) {
  spdlog::info("FAULT {} is replaced with a blank drive", disk.get_path());
  disk.erase_content();
  if (context_.scenario.damage_scope == DamageScope::kAnyTarget) snapshots_.erase(disk.get_path());
}

void FaultInjector::erase_drive() {
  TargetNode& target = choose_target();
  stop_node(target, draw_boolean(random_), [&] { erase_disk(choose_disk(target)); });
}

// Interrupts a write with a failover, and soon destroys the only in_sync replica, so that a salvage follows.
void FaultInjector::erase_only_copy() {
  if (context_.scenario.damage_scope != DamageScope::kAnyTarget || !provoke_trigger(Trigger::kWrite)) return;
  TargetNode& first_target = choose_target();
  if (draw_boolean(random_, 0.7)) {
    block_links({&focused_client_->get_process()}, {&first_target.get_process()}, true);
    run_for(context_.scenario.get_request_time());
  }
  stop_node(first_target, draw_boolean(random_));
  if (draw_boolean(random_, 0.3)) fence_client();
  run_for(draw_duration(random_, context_.scenario.get_request_time(), 4s));
  if (draw_boolean(random_)) reset_connections();
  start_bursts();
  run_for(draw_duration(random_, context_.scenario.get_request_time(), 500ms));
  for (const auto& [group_id, records] : audit_.get_active_records()) {
    const auto& replicas = records.rbegin()->second.replicas();
    if (std::ranges::count_if(replicas, is_in_sync) != 1) continue;
    TargetNode& target = *std::ranges::find(
        cluster_.targets, std::ranges::find_if(replicas, is_in_sync)->target_name(), &Node::get_name);
    return stop_node(target, false, [&] {
      for (const std::shared_ptr<Disk>& disk : target.disks) erase_disk(*disk);
    });
  }
}

// A target restarts with a copy of another target's drive beside its own. The original must stay registered:
// otherwise the copy is a moved drive, or a rollback.
void FaultInjector::clone_drive() {
  if (context_.scenario.damage_scope != DamageScope::kOneTarget) return;
  const std::shared_ptr<Disk> clone = choose_disk(cluster_.targets.back()).clone();
  TargetNode& target = choose_target();
  spdlog::info("FAULT {} gets a clone of {}", target.get_name(), clone->get_path());
  stop_node(target, false, [&] { target.extra_disk = clone; });
  schedule_end(draw_fault_duration(),
               [this, &target] { stop_node(target, false, [&] { target.extra_disk.reset(); }); });
}

void FaultInjector::swap_drives() {
  TargetNode& target = choose_target();
  stop_node(target, false, [&] {
    spdlog::info("FAULT the drives of {} are swapped", target.get_name());
    std::swap(target.disks.front(), target.disks.back());
  });
}

}  // namespace twinblock::sim
