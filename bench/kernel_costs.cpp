// Times the system calls that a mirrored write needs, on one thread, for the roofline in
// docs/reference/performance.md. Usage: kernel_costs TMPFS_DIRECTORY
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>

#include <vector>

#include "base/checksum.h"
#include "base/random.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {
namespace {

constexpr size_t kRequestBytes = 4096 + 112;
constexpr size_t kReplyBytes = 40;
constexpr size_t kFileBytes = 1 << 30;

template <typename Function>
void print_cost(const std::string& label, Function operation) {
  const auto start = std::chrono::steady_clock::now();
  int64_t count = 0;
  for (; std::chrono::steady_clock::now() - start < 500ms; count += 100) {
    for (int index = 0; index < 100; ++index) operation();
  }
  fmt::print("{:>7} ns  {}\n", (std::chrono::steady_clock::now() - start).count() / count, label);
}

void measure_round_trips(size_t connection_count, size_t batch_size, std::string_view congestion_control) {
  const auto create_socket = [&] {
    FileDescriptor result(socket(AF_INET, SOCK_STREAM, 0));
    const int is_enabled = 1;
    setsockopt(result.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
    return setsockopt(result.get(), IPPROTO_TCP, TCP_CONGESTION, congestion_control.data(),
                      congestion_control.size()) == 0
               ? std::move(result)
               : FileDescriptor();
  };
  const FileDescriptor listener = create_socket();
  if (!listener.is_valid()) return;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const pointer = reinterpret_cast<sockaddr*>(&address);
  socklen_t size_bytes = sizeof(address);
  TWINBLOCK_CHECK(bind(listener.get(), pointer, size_bytes) == 0 && listen(listener.get(), 1) == 0 &&
                  getsockname(listener.get(), pointer, &size_bytes) == 0);
  std::vector<std::pair<FileDescriptor, FileDescriptor>> connections(connection_count);
  for (auto& [client, server] : connections) {
    client = create_socket();
    TWINBLOCK_CHECK(connect(client.get(), pointer, size_bytes) == 0);
    server = FileDescriptor(accept(listener.get(), nullptr, nullptr));
  }
  std::vector<char> buffer(batch_size * kRequestBytes);
  const auto transfer = [&](const FileDescriptor& sender, const FileDescriptor& receiver, ssize_t length) {
    TWINBLOCK_CHECK(send(sender.get(), buffer.data(), length, 0) == length);
    TWINBLOCK_CHECK(recv(receiver.get(), buffer.data(), length, MSG_WAITALL) == length);
  };
  Random random(1);
  print_cost(fmt::format("{} writes and replies over one of {} connections, {}", batch_size, connection_count,
                         congestion_control),
             [&] {
               const auto& [client, server] = connections[random.draw_below(connection_count)];
               transfer(client, server, batch_size * kRequestBytes);
               transfer(server, client, batch_size * kReplyBytes);
             });
}

void measure_file_writes(const char* directory) {
  const FileDescriptor file(open(directory, O_TMPFILE | O_RDWR, 0600));
  const std::vector<char> data(1 << 20, 1);
  const auto write_at = [&](size_t offset, ssize_t length) {
    TWINBLOCK_CHECK(pwrite(file.get(), data.data(), length, offset) == length);
  };
  for (size_t offset = 0; offset < kFileBytes; offset += data.size()) write_at(offset, std::ssize(data));
  size_t offset = 0;
  for (const size_t length : {4608, 66048}) {
    print_cost(fmt::format("append of {} bytes", length),
               [&] { write_at((offset += length) % (kFileBytes / 4), length); });
  }
  Random random(1);
  print_cost("random write of 4096 bytes",
             [&] { write_at(random.draw_below(kFileBytes / 4096) * 4096, 4096); });
}

}  // namespace
}  // namespace twinblock

int main(int argument_count, char** arguments) {
  using namespace twinblock;
  if (argument_count != 2) {
    fmt::print(stderr, "usage: kernel_costs TMPFS_DIRECTORY\n");
    return 2;
  }
  raise_open_file_limit();
  print_cost("empty system call", [] { syscall(SYS_getppid); });
  const std::vector<std::byte> block(4096);
  print_cost("CRC32C of 4096 bytes", [&] { compute_crc32c(block); });
  measure_file_writes(arguments[1]);
  for (const char* congestion_control : {"bbr", "cubic", "reno"}) {
    measure_round_trips(1, 1, congestion_control);
    measure_round_trips(4800, 1, congestion_control);
    measure_round_trips(4, 12, congestion_control);
  }
}
