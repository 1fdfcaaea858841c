// The simulated network. It behaves as TCP does: a partition delays bytes until it heals, and loses none.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/network.h"

namespace twinblock::sim {

class Process;
class SimulatedListener;
class Simulation;
struct Pipe;

struct FabricOptions {
  Duration delay = 50us;  // One way, with jitter.
  double long_delay_probability = 0;
  Duration max_long_delay = 100ms;
  double fragment_probability = 0.1;  // That a flush arrives in two parts.
  size_t window_bytes = 1 << 20;      // Sent but not yet read by the peer; the rest stays queued.
};

// Applies to all that one process sends and receives.
struct LinkImpairment {
  Duration delay{};
  double loss_probability = 0;       // A lost segment arrives after a retransmission timeout.
  bool drops_large_packets = false;  // An MTU mismatch.
  uint64_t bytes_per_second = 0;     // Of each direction, which has one unbounded queue. 0 is unlimited.
};

class Fabric {
 public:
  explicit Fabric(Simulation& simulation) : simulation_(simulation) {}

  FabricOptions options;

  // Blocks one direction. Blocks nest: each needs its own unblock_link().
  void block_link(const Process& source, const Process& destination);
  void unblock_link(const Process& source, const Process& destination);
  // Blocks both directions.
  void partition(const Process& first, const Process& second);
  void impair_link(const Process& process, const LinkImpairment& impairment);
  // For how long a byte that `process` sends or receives now would wait in the queue of its link.
  Duration get_queueing_delay(const Process& process, bool is_sending) const;
  // Removes all blocks.
  void heal();
  bool is_blocked(const Process& source, const Process& destination) const;

  // Fails the connections between two processes: at once for `first`, and for `second` when the bytes in
  // flight to it have arrived. Each is affected with the given probability.
  void reset_connections(const Process& first, const Process& second, double probability = 1);
  // Delays the bytes in one direction of existing connections by `duration`. New connections overtake them.
  void stall_connections(const Process& source, const Process& destination, Duration duration,
                         double probability = 1);

  // Ends all stalls now.
  void release_stalls();

  // Sees the bytes of every flush of every stream. The initiator is the side that connected.
  std::function<void(const Process& source, const Process& destination, ByteSpan bytes,
                     bool is_from_initiator)>
      send_observer;

 private:
  friend class SimulatedListener;
  friend class SimulatedNetwork;
  friend struct Pipe;

  struct Binding {
    Process* process = nullptr;  // Remains after the listener closes.
    SimulatedListener* listener = nullptr;
  };

  std::vector<std::shared_ptr<Pipe>> select_pipes(const Process& source, const Process& destination,
                                                  double probability);
  void register_pipe(const std::shared_ptr<Pipe>& pipe);
  LinkImpairment get_impairment(const Process& source, const Process& destination) const;
  // Queues a segment that reaches the link of `process` after `delay`. Returns the delay after which it
  // leaves.
  Duration pass_link(const Process& process, bool is_sending, size_t size_bytes, Duration delay);
  void retransmit_blocked_segments();

  Simulation& simulation_;
  std::map<std::string, Binding> bindings_;
  uint32_t next_port_ = 30000;
  std::multiset<std::pair<size_t, size_t>> blocked_links_;
  std::map<size_t, LinkImpairment> impairments_;                 // By process index.
  std::map<std::pair<size_t, bool>, Duration> link_idle_times_;  // By process index and is_sending.
  std::vector<std::shared_ptr<Pipe>> blocked_pipes_;
  std::vector<std::weak_ptr<Pipe>> pipes_;
};

std::unique_ptr<Network> create_network(Process& process, PeerIdentity identity);

}  // namespace twinblock::sim
