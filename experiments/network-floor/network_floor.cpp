// The messages of mirrored 4 KiB writes between machines, without any other work: no checksum, drive or
// protocol.
//
// Usage: network_floor server PORT
//        network_floor client QUEUE_DEPTH START_UNIX_TIME SECONDS PORTS_PER_HOST FIRST_PORT ADDRESS...
// Each process has one thread. A client sends each request to two hosts, and prints one JSON object.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <deque>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr size_t kRequestBytes = 4208;
constexpr size_t kReplyBytes = 40;

struct Connection {
  int socket_fd = -1;
  size_t received_bytes = 0;
  size_t unsent_bytes = 0;
  std::deque<size_t> slots;  // Of the unanswered requests.
};

const int epoll_fd = epoll_create1(0);
std::deque<Connection> connections;
std::vector<char> buffer(1 << 20);

double get_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void watch_socket(int socket_fd, Connection* connection) {
  const int enabled = 1;
  setsockopt(socket_fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  epoll_event event{.events = EPOLLIN, .data = {.ptr = connection}};
  epoll_ctl(epoll_fd, EPOLL_CTL_ADD, socket_fd, &event);
}

// Sends the queued bytes, then calls `handle_event` for each readable socket.
void poll_sockets(const auto& handle_event) {
  for (Connection& connection : connections) {
    if (connection.unsent_bytes == 0) continue;
    const size_t size_bytes = std::min(connection.unsent_bytes, buffer.size());
    const ssize_t result = send(connection.socket_fd, buffer.data(), size_bytes, MSG_DONTWAIT | MSG_NOSIGNAL);
    connection.unsent_bytes -= std::max<ssize_t>(result, 0);
  }
  epoll_event events[256];
  const int event_count = epoll_wait(epoll_fd, events, 256, 1);
  for (int index = 0; index < event_count; ++index)
    handle_event(static_cast<Connection*>(events[index].data.ptr));
}

// Returns the number of messages that the received bytes complete.
size_t receive_messages(Connection& connection, size_t message_bytes) {
  const ssize_t result = recv(connection.socket_fd, buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (result <= 0) {
    close(connection.socket_fd);
    connection.socket_fd = -1;
    return connection.unsent_bytes = 0;
  }
  const size_t total_bytes = connection.received_bytes + result;
  connection.received_bytes = total_bytes % message_bytes;
  return total_bytes / message_bytes;
}

int run_server(int port) {
  const int listener_fd = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  setsockopt(listener_fd, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (bind(listener_fd, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return 1;
  listen(listener_fd, 4096);
  watch_socket(listener_fd, nullptr);
  for (;;) {
    poll_sockets([&](Connection* connection) {
      if (connection != nullptr) {
        connection->unsent_bytes += kReplyBytes * receive_messages(*connection, kRequestBytes);
        return;
      }
      connections.push_back({.socket_fd = accept(listener_fd, nullptr, nullptr)});
      watch_socket(connections.back().socket_fd, &connections.back());
    });
  }
}

int run_client(const std::vector<std::string>& arguments) {
  const size_t queue_depth = std::stoul(arguments[0]);
  const double start_time = std::stod(arguments[1]);
  const double seconds = std::stod(arguments[2]);
  const size_t port_count = std::stoul(arguments[3]);
  const size_t host_count = arguments.size() - 5;
  for (size_t index = 0; index < host_count * port_count; ++index) {
    sockaddr_in address{.sin_family = AF_INET,
                        .sin_port = htons(std::stoi(arguments[4]) + index % port_count)};
    inet_pton(AF_INET, arguments[5 + index / port_count].c_str(), &address.sin_addr);
    Connection& connection =
        connections.emplace_back(Connection{.socket_fd = socket(AF_INET, SOCK_STREAM, 0)});
    if (connect(connection.socket_fd, reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) return 1;
    watch_socket(connection.socket_fd, &connection);
  }
  std::mt19937 random(std::random_device{}());
  std::vector<std::pair<double, int>> writes(queue_depth);  // The submission time and the missing replies.
  std::vector<double> latencies;
  const auto submit_write = [&](size_t slot) {
    writes[slot] = {get_seconds(), 2};
    const size_t first_host = random() % host_count;
    for (const size_t host : {first_host, (first_host + 1 + random() % (host_count - 1)) % host_count}) {
      Connection& connection = connections[host * port_count + random() % port_count];
      connection.slots.push_back(slot);
      connection.unsent_bytes += kRequestBytes;
    }
  };
  while (get_seconds() < start_time - 1) usleep(1000);  // The last second is the warm-up.
  for (size_t slot = 0; slot < queue_depth; ++slot) submit_write(slot);
  while (get_seconds() < start_time + seconds) {
    poll_sockets([&](Connection* connection) {
      for (size_t count = receive_messages(*connection, kReplyBytes); count > 0; --count) {
        const size_t slot = connection->slots.front();
        connection->slots.pop_front();
        if (--writes[slot].second > 0) continue;
        if (const double now = get_seconds(); now >= start_time)
          latencies.push_back(now - writes[slot].first);
        submit_write(slot);
      }
    });
  }
  if (latencies.empty()) return 1;
  std::ranges::sort(latencies);
  printf("{\"iops\": %.0f, \"p50_us\": %.0f, \"p99_us\": %.0f}\n", latencies.size() / seconds,
         latencies[latencies.size() / 2] * 1e6, latencies[latencies.size() * 99 / 100] * 1e6);
  return 0;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count == 3 && strcmp(arguments[1], "server") == 0) return run_server(std::stoi(arguments[2]));
  if (argument_count >= 9 && strcmp(arguments[1], "client") == 0)
    return run_client({arguments + 2, arguments + argument_count});
  fprintf(stderr, "invalid arguments: see the usage at the top of network_floor.cpp\n");
  return 2;
}
