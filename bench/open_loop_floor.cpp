// Reference latency of Poisson-distributed mirrored 4 KiB writes over many loopback connections.
//
// It has the threads, connections and system calls of a Twinblock cluster, but no protocol, checksum or
// index. A client process sends each write to one shard of each of two targets. A shard appends what it
// receives to a circular log in memory, and replies. Every loop polls.
//
// Usage: open_loop_floor CLIENTS NODES TARGETS SHARDS_PER_TARGET WRITES_PER_SECOND SECONDS
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <boost/lexical_cast.hpp>
#include <csignal>
#include <deque>
#include <list>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/latency_histogram.h"
#include "platform/uring/ring.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {
namespace {

constexpr size_t kRequestBytes = 4208;
constexpr size_t kReplyBytes = 48;
constexpr size_t kRecordBytes = 4608;
constexpr size_t kLogBytes = 32 << 20;
constexpr size_t kMaxBatchSize = 64;
constexpr size_t kMaxClientCount = 256;
constexpr Duration kWarmupTime = 1500ms;

struct Options {
  size_t client_count, node_count, target_count, shards_per_target, writes_per_second, seconds;
  size_t get_shard_count() const { return target_count * shards_per_target; }
};

struct SharedState {
  std::atomic<size_t> connected_client_count;
  std::array<LatencyHistogram, kMaxClientCount> latencies;
};

TimePoint get_time() { return std::chrono::steady_clock::now(); }

int create_socket() {
  const int result = socket(AF_INET, SOCK_STREAM, 0);
  const int is_enabled = 1;
  TWINBLOCK_CHECK(setsockopt(result, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled)) == 0);
  const std::string_view algorithm = "cubic";
  setsockopt(result, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size());
  return result;
}

// Calls `on_messages` with the number of complete messages in each read.
class Connection final : private Ring::Operation {
 public:
  Connection(Ring& ring, int socket, size_t message_bytes,
             std::function<void(Connection&, size_t)> on_messages)
      : Operation(ring),
        socket_(socket),
        message_bytes_(message_bytes),
        on_messages_(std::move(on_messages)) {
    submit(make_poll_request(socket, POLLIN, true));
  }

  void send_bytes(size_t size_bytes) const { send(socket_, buffer.data(), size_bytes, MSG_NOSIGNAL); }

  static inline std::array<std::byte, kMaxBatchSize * kRecordBytes> buffer;
  struct Write {
    TimePoint arrival_time;
    int missing_reply_count = 2;
  };
  std::deque<std::shared_ptr<Write>> writes;

 private:
  void on_completion(int /*result*/) override {
    const auto limit_bytes = static_cast<ssize_t>(kMaxBatchSize * message_bytes_);
    for (ssize_t size_bytes = limit_bytes; size_bytes == limit_bytes;) {
      size_bytes = recv(socket_, buffer.data(), limit_bytes, MSG_DONTWAIT);
      if (size_bytes <= 0) return;
      const size_t total_bytes = partial_bytes_ + size_bytes;
      partial_bytes_ = total_bytes % message_bytes_;
      if (total_bytes >= message_bytes_) on_messages_(*this, total_bytes / message_bytes_);
    }
  }

  int socket_;
  size_t message_bytes_;
  size_t partial_bytes_ = 0;
  std::function<void(Connection&, size_t)> on_messages_;
};

[[noreturn]] void run_shard(const Options& options, int listener) {
  const auto ring = Ring::create();
  const int log = memfd_create("log", 0);
  TWINBLOCK_CHECK(ring.is_ok() && fallocate(log, 0, 0, kLogBytes) == 0);
  size_t offset_bytes = 0;
  const auto append_and_reply = [&](Connection& connection, size_t count) {
    if (offset_bytes + count * kRecordBytes > kLogBytes) offset_bytes = 0;
    offset_bytes += pwrite(log, Connection::buffer.data(), count * kRecordBytes, offset_bytes);
    connection.send_bytes(count * kReplyBytes);
  };
  std::list<Connection> connections;
  while (connections.size() < options.node_count)
    connections.emplace_back(**ring, accept(listener, nullptr, nullptr), kRequestBytes, append_and_reply);
  for (;;) (*ring)->enter(0ns);
}

[[noreturn]] void run_client(const Options& options, size_t client_index,
                             const std::vector<sockaddr_in>& addresses, SharedState& shared) {
  const auto ring = Ring::create();
  TWINBLOCK_CHECK(ring.is_ok());
  TimePoint start_time;
  size_t in_flight_count = 0;
  const auto complete_writes = [&](Connection& connection, size_t count) {
    for (; count > 0; --count, connection.writes.pop_front()) {
      Connection::Write& write = *connection.writes.front();
      if (--write.missing_reply_count > 0) continue;
      --in_flight_count;
      if (write.arrival_time >= start_time)
        shared.latencies[client_index].record(get_time() - write.arrival_time);
    }
  };
  std::deque<Connection> connections;  // By node, then target, then shard.
  for (size_t node = client_index; node < options.node_count; node += options.client_count) {
    for (const sockaddr_in& address : addresses) {
      const int socket = create_socket();
      TWINBLOCK_CHECK(connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
      connections.emplace_back(**ring, socket, kReplyBytes, complete_writes);
    }
  }
  ++shared.connected_client_count;
  while (shared.connected_client_count < options.client_count) std::this_thread::sleep_for(1ms);

  std::mt19937_64 random(client_index);
  std::exponential_distribution gaps_ns(1e-9 * options.writes_per_second / options.client_count);
  TimePoint arrival_time = get_time();
  start_time = arrival_time + kWarmupTime;
  const TimePoint end_time = start_time + std::chrono::seconds(options.seconds);
  while (arrival_time < end_time || in_flight_count > 0) {
    (*ring)->enter(0ns);
    if (arrival_time >= end_time || get_time() < arrival_time) continue;
    const auto write = std::make_shared<Connection::Write>(Connection::Write{arrival_time});
    const size_t node_offset = random() % (connections.size() / addresses.size()) * addresses.size();
    const size_t first_target = random() % options.target_count;
    const size_t second_target =
        (first_target + 1 + random() % (options.target_count - 1)) % options.target_count;
    for (const size_t target : {first_target, second_target}) {
      Connection& connection = connections[node_offset + target * options.shards_per_target +
                                           random() % options.shards_per_target];
      connection.writes.push_back(write);
      connection.send_bytes(kRequestBytes);
    }
    ++in_flight_count;
    arrival_time += Duration(std::llround(gaps_ns(random)));
  }
  std::_Exit(EXIT_SUCCESS);
}

// Returns true in the child, which ends with its parent.
bool fork_child() {
  const pid_t pid = fork();
  TWINBLOCK_CHECK(pid >= 0);
  return pid == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0;
}

void run_floor(const Options& options) {
  raise_open_file_limit();
  void* const memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  TWINBLOCK_CHECK(memory != MAP_FAILED);
  SharedState& shared = *new (memory) SharedState{};
  std::vector<sockaddr_in> addresses(options.get_shard_count(), {AF_INET, 0, {htonl(INADDR_LOOPBACK)}});
  for (sockaddr_in& address : addresses) {
    const int listener = create_socket();
    auto* const pointer = reinterpret_cast<sockaddr*>(&address);
    socklen_t size_bytes = sizeof(address);
    TWINBLOCK_CHECK(bind(listener, pointer, size_bytes) == 0 && listen(listener, SOMAXCONN) == 0 &&
                    getsockname(listener, pointer, &size_bytes) == 0);
    if (fork_child()) run_shard(options, listener);
  }
  for (size_t index = 0; index < options.client_count; ++index) {
    if (fork_child()) run_client(options, index, addresses, shared);
  }
  for (size_t index = 0; index < options.client_count; ++index) {
    int status = 0;
    TWINBLOCK_CHECK(wait(&status) > 0 && status == 0);
  }
  LatencyHistogram latencies;
  for (const LatencyHistogram& client_latencies : shared.latencies) latencies.merge(client_latencies);
  fmt::print("{{\"p50_us\": {}, \"p99_us\": {}, \"p999_us\": {}}}\n", latencies.get_quantile(0.5) / 1us,
             latencies.get_quantile(0.99) / 1us, latencies.get_quantile(0.999) / 1us);
}

}  // namespace
}  // namespace twinblock

int main(int argument_count, char** arguments) {
  // 0 for a missing or invalid argument.
  const auto parse = [&](int index) -> size_t {
    size_t value = 0;
    return index < argument_count && boost::conversion::try_lexical_convert(arguments[index], value) ? value
                                                                                                     : 0;
  };
  const twinblock::Options options{parse(1), parse(2), parse(3), parse(4), parse(5), parse(6)};
  if (options.client_count == 0 ||
      options.client_count > std::min(options.node_count, twinblock::kMaxClientCount) ||
      options.target_count < 2 || options.shards_per_target == 0 || options.writes_per_second == 0 ||
      options.seconds == 0) {
    fmt::print(stderr,
               "usage: open_loop_floor CLIENTS NODES TARGETS SHARDS_PER_TARGET WRITES_PER_SECOND SECONDS\n");
    return 2;
  }
  twinblock::run_floor(options);
}
