#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "platform/uring/uring_environment.h"

namespace twinblock {

template <typename Value>
Value take_value(Result<Value> result) {
  if (!result.is_ok()) ADD_FAILURE() << result.get_status().get_message();
  return std::move(*result);
}

inline std::string make_random_text(size_t size_bytes, uint64_t seed = 1) {
  Random random(seed);
  std::string text(size_bytes, '\0');
  for (char& character : text) character = static_cast<char>(random());
  return text;
}

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::string& parent = "/tmp") : path_(parent + "/twinblock-test-XXXXXX") {
    TWINBLOCK_CHECK(mkdtemp(path_.data()) != nullptr);
  }
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }
  std::string get_path(const std::string& name) const { return path_ + "/" + name; }

 private:
  std::string path_;
};

// Consumes whole messages of `message_size_bytes`.
struct RecordingHandler : StreamHandler {
  size_t on_receive(ByteSpan bytes) override {
    const size_t size_bytes = bytes.size() / message_size_bytes * message_size_bytes;
    received += to_text(bytes.first(size_bytes));
    return size_bytes;
  }
  void on_close(const Status& status) override { close_code = status.get_code(); }
  void on_drain() override { ++drain_count; }

  size_t message_size_bytes = 1;
  std::string received;
  std::optional<ErrorCode> close_code;
  int drain_count = 0;
};

class LoopFixture : public testing::Test {
 public:
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 30s) {
    const TimePoint deadline = loop->get_time() + timeout;
    while (!predicate() && loop->get_time() < deadline) loop->run_once(deadline);
    return predicate();
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  std::unique_ptr<Listener> listen(Network& network, const std::string& address = "127.0.0.1:0") {
    return take_value(network.listen(
        address, [this](std::unique_ptr<Stream> stream) { accepted.push_back(std::move(stream)); }));
  }
  Result<std::unique_ptr<Stream>> connect(Network& network, const std::string& address,
                                          Duration timeout = 30s) {
    return run_task(*loop, network.connect(address, loop->get_time() + timeout));
  }

  std::unique_ptr<UringEnvironment> loop = take_value(create_uring_environment());
  std::vector<std::unique_ptr<Stream>> accepted;
};

}  // namespace twinblock
