#include "sim_environment/fabric.h"

#include "sim_environment/pipe.h"
#include "sim_environment/simulation.h"

namespace twinblock::sim {
namespace {

constexpr Duration kRetransmissionDelay = 100ms;
constexpr size_t kMaxSmallPacketBytes = 4096;

}  // namespace

void Pipe::send_segment(Segment::Kind kind, Buffer bytes) {
  if (is_closed_) return;
  is_closed_ = kind == Segment::Kind::kClose;
  Simulation& simulation = source.get_simulation();
  const FabricOptions& options = simulation.get_fabric().options;
  Random& random = simulation.get_random();
  Duration delay = simulation.get_fabric().pass_link(source, true, bytes.size(), {});
  delay = simulation.get_fabric().pass_link(destination, false, bytes.size(), delay);
  delay += random.add_jitter(options.delay);
  if (random.draw_fraction() < options.long_delay_probability) {
    delay += Duration(random.draw_below(options.max_long_delay.count()) >> random.draw_below(8));
  }
  const LinkImpairment impairment = simulation.get_fabric().get_impairment(source, destination);
  delay += impairment.delay;
  if (impairment.loss_probability > 0 && random.draw_fraction() < impairment.loss_probability)
    delay += 2 * kRetransmissionDelay;
  simulation.update_execution_hash(bytes.size());
  unread_bytes += bytes.size();
  segments_.push_back({kind, std::move(bytes), simulation.get_elapsed_time() + delay});
  if (segments_.size() == 1) schedule_delivery();
}

void Pipe::schedule_delivery(Duration minimum_delay) {
  if (segments_.empty()) return;
  Simulation& simulation = source.get_simulation();
  const Duration delay =
      std::max(segments_.front().arrival_time, stalled_until) - simulation.get_elapsed_time();
  simulation.schedule_event(std::max(delay, minimum_delay),
                            [pipe = shared_from_this()] { pipe->deliver_segments(); });
}

void Pipe::deliver_segments() {
  Simulation& simulation = source.get_simulation();
  Fabric& fabric = simulation.get_fabric();
  if (fabric.is_blocked(source, destination)) {
    fabric.blocked_pipes_.push_back(shared_from_this());
    return;
  }
  if (!destination.is_powered()) {
    schedule_delivery(5 * kRetransmissionDelay);
    return;
  }
  while (!segments_.empty() &&
         std::max(segments_.front().arrival_time, stalled_until) <= simulation.get_elapsed_time()) {
    if (segments_.front().bytes.size() > kMaxSmallPacketBytes &&
        fabric.get_impairment(source, destination).drops_large_packets) {
      fabric.blocked_pipes_.push_back(shared_from_this());
      return;
    }
    Segment segment = std::move(segments_.front());
    segments_.pop_front();
    // The copy lets the callback replace itself.
    if (const auto callback = receive_callback) callback(std::move(segment));
  }
  schedule_delivery();
}

void Pipe::abort_delivery() {
  segments_.clear();
  is_closed_ = true;
  if (const auto callback = receive_callback) callback({Segment::Kind::kClose});
}

void Fabric::block_link(const Process& source, const Process& destination) {
  blocked_links_.emplace(source.get_index(), destination.get_index());
}

void Fabric::unblock_link(const Process& source, const Process& destination) {
  blocked_links_.extract({source.get_index(), destination.get_index()});
  retransmit_blocked_segments();
}

void Fabric::partition(const Process& first, const Process& second) {
  block_link(first, second);
  block_link(second, first);
}

void Fabric::impair_link(const Process& process, const LinkImpairment& impairment) {
  impairments_[process.get_index()] = impairment;
  retransmit_blocked_segments();
}

LinkImpairment Fabric::get_impairment(const Process& source, const Process& destination) const {
  LinkImpairment total;
  for (const auto& [index, impairment] : impairments_) {
    if (index != source.get_index() && index != destination.get_index()) continue;
    total.delay += impairment.delay;
    total.loss_probability += impairment.loss_probability;
    total.drops_large_packets |= impairment.drops_large_packets;
  }
  return total;
}

Duration Fabric::get_queueing_delay(const Process& process, bool is_sending) const {
  const auto entry = link_idle_times_.find({process.get_index(), is_sending});
  if (entry == link_idle_times_.end()) return {};
  return std::max(entry->second - simulation_.get_elapsed_time(), Duration());
}

Duration Fabric::pass_link(const Process& process, bool is_sending, size_t size_bytes, Duration delay) {
  const auto entry = impairments_.find(process.get_index());
  if (entry == impairments_.end() || entry->second.bytes_per_second == 0) return delay;
  delay =
      std::max(delay, get_queueing_delay(process, is_sending)) +
      Duration(1s) * static_cast<int64_t>(size_bytes) / static_cast<int64_t>(entry->second.bytes_per_second);
  link_idle_times_[{process.get_index(), is_sending}] = simulation_.get_elapsed_time() + delay;
  return delay;
}

void Fabric::heal() {
  blocked_links_.clear();
  retransmit_blocked_segments();
}

bool Fabric::is_blocked(const Process& source, const Process& destination) const {
  return blocked_links_.contains({source.get_index(), destination.get_index()});
}

void Fabric::retransmit_blocked_segments() {
  std::erase_if(blocked_pipes_, [this](const std::shared_ptr<Pipe>& pipe) {
    if (is_blocked(pipe->source, pipe->destination)) return false;
    pipe->schedule_delivery(Duration(simulation_.get_random().draw_below(kRetransmissionDelay.count())));
    return true;
  });
}

void Fabric::register_pipe(const std::shared_ptr<Pipe>& pipe) {
  if (pipes_.size() == pipes_.capacity()) {
    std::erase_if(pipes_, [](const std::weak_ptr<Pipe>& entry) { return entry.expired(); });
    pipes_.reserve(2 * pipes_.size());
  }
  pipes_.push_back(pipe);
}

std::vector<std::shared_ptr<Pipe>> Fabric::select_pipes(const Process& source, const Process& destination,
                                                        double probability) {
  std::vector<std::shared_ptr<Pipe>> selected;
  for (const std::weak_ptr<Pipe>& entry : pipes_) {
    std::shared_ptr<Pipe> pipe = entry.lock();
    if (pipe && &pipe->source == &source && &pipe->destination == &destination &&
        simulation_.get_random().draw_fraction() < probability) {
      selected.push_back(std::move(pipe));
    }
  }
  return selected;
}

void Fabric::reset_connections(const Process& first, const Process& second, double probability) {
  for (const std::shared_ptr<Pipe>& pipe : select_pipes(second, first, probability)) pipe->abort_delivery();
}

void Fabric::stall_connections(const Process& source, const Process& destination, Duration duration,
                               double probability) {
  for (const std::shared_ptr<Pipe>& pipe : select_pipes(source, destination, probability)) {
    pipe->stalled_until = simulation_.get_elapsed_time() + duration;
  }
}

void Fabric::release_stalls() {
  for (const std::weak_ptr<Pipe>& entry : pipes_) {
    const std::shared_ptr<Pipe> pipe = entry.lock();
    if (pipe && std::exchange(pipe->stalled_until, {}) > simulation_.get_elapsed_time())
      pipe->schedule_delivery();
  }
}

}  // namespace twinblock::sim
