#pragma once

#include <gtest/gtest.h>

#include "frontend/connection.h"
#include "initiator/memory_attachment.h"
#include "sim_environment/simulation.h"

namespace twinblock {

// One export, named "volume", on a simulated network.
class FrontendFixture : public testing::Test {
 protected:
  static constexpr size_t kVolumeSizeBytes = 4 << 20;
  static constexpr const char* kAddress = "127.0.0.1:4420";

  FrontendFixture() { replace_export(pb::ATTACHMENT_MODE_EXCLUSIVE); }

  void replace_export(pb::AttachmentMode mode) {
    auto attachment = std::make_unique<MemoryAttachment>(process, "volume", kVolumeSizeBytes, mode);
    volume = attachment.get();
    exports["volume"] = std::make_shared<Export>(process, "volume", std::move(attachment), ++instance_count);
  }

  void start_listener(Network::AcceptCallback callback) {
    listener = std::move(*process.get_network().listen(kAddress, std::move(callback)));
  }

  template <typename Protocol>
  std::unique_ptr<Protocol> open_connection() {
    return std::make_unique<Protocol>(process,
                                      std::move(*run(process.get_network().connect(kAddress, kNoDeadline))));
  }

  template <typename Value>
  Value run(Task<Value> task) {
    return simulation.run_task(std::move(task));
  }

  // Starts `task` now, and stores its value in `output` when it completes.
  template <typename Value>
  static Task<> store_value(Task<Value> task, std::optional<Value>& output) {
    output = co_await task;
  }

  std::vector<std::byte> make_random_bytes(size_t size_bytes) {
    std::vector<std::byte> bytes(size_bytes);
    for (std::byte& value : bytes) value = static_cast<std::byte>(simulation.get_random()());
    return bytes;
  }

  bool contains_bytes(uint64_t offset_bytes, ByteSpan expected) const {
    return std::ranges::equal(std::span(volume->content).subspan(offset_bytes, expected.size()), expected);
  }
  bool is_volume_zero() const { return contains_bytes(0, std::vector<std::byte>(volume->content.size())); }

  sim::Simulation simulation;
  sim::Process& process = simulation.add_process("node");
  uint64_t instance_count = 0;
  MemoryAttachment* volume = nullptr;
  ExportTable exports;
  std::unique_ptr<Listener> listener;
};

}  // namespace twinblock
