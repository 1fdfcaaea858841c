// A small database engine: any number of writers append to one shared log, and one flusher applies the log to
// pages, in place and on several threads.
//
//   twinblock volume create log --size 1G
//   twinblock volume create pages --size 16M
//   page_engine append node-1 10     appends every 10 ms, and prints "INDEX PAGE AMOUNT" once durable
//   page_engine follow node-2        applies the log until it is killed or replaced
//   page_engine recover node-3       applies the rest of the log, and prints "PAGE RECORD_COUNT BALANCE"
//
// The log is that of shared_log.c. A page is one block, which Twinblock writes atomically, so the engine has
// no double-write buffer. Each page names the last record that it contains, so recovery is the flusher's
// normal work: it preempts its predecessor, and repeats the log from the checkpoint. Any error ends the
// process.
//
// The environment variable TWINBLOCK_CLUSTER names the cluster.
#include <algorithm>
#include <array>
#include <barrier>
#include <chrono>
#include <iostream>
#include <map>
#include <random>
#include <thread>
#include <twinblock/twinblock.hpp>
#include <vector>

namespace {

using namespace std::chrono_literals;
using twinblock::throw_if_error;

constexpr uint64_t kPageCount = 1024;
constexpr uint64_t kMaxBatchRecordCount = 1024;
constexpr size_t kFlusherThreadCount = 4;
constexpr auto kPollInterval = 10ms;
constexpr auto kHoleTimeout = 1s;

enum class RecordState : uint64_t { kEmpty, kWritten, kSkipped };  // NOLINT(performance-enum-size): stored.

// Adds `amount` to the balance of a page.
struct Record {
  RecordState state = RecordState::kEmpty;
  uint64_t page_index = 0;
  uint64_t amount = 0;
  std::array<std::byte, TWINBLOCK_SECTOR_SIZE - 24> padding{};
};

// Block 0 of the log has the number of reserved records, and block 0 of the pages has the checkpoint.
struct Counter {
  uint64_t value = 0;
  std::array<std::byte, TWINBLOCK_SECTOR_SIZE - 8> padding{};
};

struct Page {
  // Stands for the rows of a real page: a mix of two versions does not match the header.
  bool is_intact() const {
    return std::ranges::all_of(body, [this](uint64_t word) { return word == (end_index ^ balance); });
  }
  void apply_record(uint64_t index, const Record& record) {
    if (index < end_index) return;
    end_index = index + 1;
    ++record_count;
    balance += record.amount;
    body.fill(end_index ^ balance);
  }

  uint64_t end_index = 0;  // It contains its records below this index.
  uint64_t record_count = 0;
  uint64_t balance = 0;
  std::array<uint64_t, TWINBLOCK_BLOCK_SIZE / 8 - 3> body{};
};

template <typename Value>
std::span<std::byte> get_bytes(Value& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

uint64_t get_offset(uint64_t index) { return (1 + index) * TWINBLOCK_BLOCK_SIZE; }

uint64_t read_counter(twinblock::Volume& volume) {
  Counter counter;
  throw_if_error(volume.read(0, get_bytes(counter)));
  return counter.value;
}

[[noreturn]] void exit_with_error(std::string_view message) {
  std::cerr << "page_engine: " << message << '\n';
  std::_Exit(1);
}

class Log {
 public:
  explicit Log(twinblock::Node& node)
      : volume_(node, "log", {.mode = TWINBLOCK_MODE_SHARED, .io_timeout_ms = TWINBLOCK_NO_TIMEOUT}) {}

  uint64_t append_record(const Record& record) {
    for (;;) {
      uint64_t index = 0;
      throw_if_error(volume_.fetch_and_add(0, 1, TWINBLOCK_IO_ALLOW_GAPS, index));
      if (index >= get_capacity()) exit_with_error("the log is full");
      if (write_record_once(index, record).state == RecordState::kEmpty) return index;
    }
  }

  uint64_t read_end_index() { return std::min(read_counter(volume_), get_capacity()); }

  // Returns a record that never changes again. A hole is skipped at `deadline`.
  Record read_final_record(uint64_t index, std::chrono::steady_clock::time_point deadline) {
    for (Record record;; std::this_thread::sleep_for(kPollInterval)) {
      throw_if_error(volume_.read(get_offset(index), get_bytes(record)));
      if (record.state != RecordState::kEmpty) return record;
      if (std::chrono::steady_clock::now() >= deadline) write_record_once(index, {RecordState::kSkipped});
    }
  }

 private:
  uint64_t get_capacity() const { return volume_.get_size_bytes() / TWINBLOCK_BLOCK_SIZE - 1; }

  // Returns the previous record, and writes only if that is empty.
  Record write_record_once(uint64_t index, Record record) {
    Record previous;
    const twinblock_status status =
        volume_.compare_and_exchange(get_offset(index), get_bytes(previous), get_bytes(record));
    if (status != TWINBLOCK_MISCOMPARE) throw_if_error(status);
    return previous;
  }

  twinblock::Volume volume_;
};

// Reads or writes all of `pages` concurrently.
void transfer_pages(twinblock::Queue& queue, twinblock::Volume& volume, twinblock_operation operation,
                    std::map<uint64_t, Page>& pages) {
  const twinblock_callback check_status = [](twinblock_status status, void* /*user_data*/) {
    if (status != TWINBLOCK_OK) exit_with_error(twinblock_get_last_error());
  };
  for (auto& [page_index, page] : pages) {
    const iovec buffer{&page, sizeof(page)};
    throw_if_error(queue.submit(volume, {.operation = operation,
                                         .offset_bytes = get_offset(page_index),
                                         .size_bytes = sizeof(page),
                                         .buffers = &buffer,
                                         .buffer_count = 1,
                                         .callback = check_status}));
  }
  for (size_t completion_count = 0; completion_count < pages.size();) completion_count += queue.poll(-1);
  for (const auto& [page_index, page] : pages) {
    if (!page.is_intact()) exit_with_error("page " + std::to_string(page_index) + " is torn");
  }
}

// Each thread owns a share of the pages, and has a queue on the one exclusive attachment.
class Flusher {
 public:
  explicit Flusher(twinblock::Node& node)
      : node_(node),
        log_(node),
        volume_(node, "pages", {.preempt = true, .io_timeout_ms = TWINBLOCK_NO_TIMEOUT}) {
    for (size_t index = 0; index < threads_.size(); ++index)
      threads_[index] = std::jthread([this, index] { run_thread(index); });
  }
  ~Flusher() {
    is_stopping_ = true;
    batch_barrier_.arrive_and_wait();
  }

  // Applies the records that are reserved now.
  void apply_log() {
    const uint64_t end_index = log_.read_end_index();
    const auto deadline = std::chrono::steady_clock::now() + kHoleTimeout;
    while (checkpoint_.value < end_index) {
      batch_.clear();
      for (uint64_t index = checkpoint_.value; index < end_index && batch_.size() < kMaxBatchRecordCount;
           ++index)
        batch_.push_back(log_.read_final_record(index, deadline));
      batch_barrier_.arrive_and_wait();  // The threads start,
      batch_barrier_.arrive_and_wait();  // and their pages are durable.
      checkpoint_.value += batch_.size();
      throw_if_error(volume_.write(0, get_bytes(checkpoint_)));
    }
  }

  void print_pages() {
    std::map<uint64_t, Page> pages;
    for (uint64_t page_index = 0; page_index < kPageCount; ++page_index) pages[page_index] = {};
    twinblock::Queue queue(node_);
    transfer_pages(queue, volume_, TWINBLOCK_OPERATION_READ, pages);
    for (const auto& [page_index, page] : pages) {
      if (page.record_count > 0)
        std::cout << page_index << ' ' << page.record_count << ' ' << page.balance << '\n';
    }
  }

 private:
  void run_thread(size_t thread_index) try {
    twinblock::Queue queue(node_);
    for (batch_barrier_.arrive_and_wait(); !is_stopping_; batch_barrier_.arrive_and_wait()) {
      apply_batch(queue, thread_index);
      batch_barrier_.arrive_and_wait();
    }
  } catch (const twinblock::Error& error) {
    exit_with_error(error.what());
  }

  void apply_batch(twinblock::Queue& queue, size_t thread_index) {
    std::map<uint64_t, Page> pages;
    for (const Record& record : batch_) {
      if (record.state == RecordState::kWritten && record.page_index % threads_.size() == thread_index)
        pages[record.page_index] = {};
    }
    transfer_pages(queue, volume_, TWINBLOCK_OPERATION_READ, pages);
    for (uint64_t index = checkpoint_.value; const Record& record : batch_) {
      if (record.state == RecordState::kWritten && pages.contains(record.page_index))
        pages[record.page_index].apply_record(index, record);
      ++index;
    }
    transfer_pages(queue, volume_, TWINBLOCK_OPERATION_WRITE, pages);
  }

  twinblock::Node& node_;
  Log log_;
  twinblock::Volume volume_;
  Counter checkpoint_{read_counter(volume_)};  // The pages contain all records below it.
  std::vector<Record> batch_;                  // From the checkpoint on.
  bool is_stopping_ = false;
  std::barrier<> batch_barrier_{kFlusherThreadCount + 1};
  std::array<std::jthread, kFlusherThreadCount> threads_;
};

[[noreturn]] void append_records(const char* node_name, std::chrono::milliseconds interval) {
  twinblock::Node node({.node_name = node_name});
  Log log(node);
  std::mt19937 random(std::random_device{}());
  for (;; std::this_thread::sleep_for(interval)) {
    const Record record{RecordState::kWritten, random() % kPageCount, random()};
    const uint64_t index = log.append_record(record);
    std::cout << index << ' ' << record.page_index << ' ' << record.amount << '\n' << std::flush;
  }
}

void run_flusher(const char* node_name, bool follows_log) {
  twinblock::Node node({.node_name = node_name});
  Flusher flusher(node);
  if (follows_log) {
    for (;; std::this_thread::sleep_for(kPollInterval)) flusher.apply_log();
  }
  flusher.apply_log();
  flusher.print_pages();
}

}  // namespace

int main(int argc, char** argv) try {
  const std::string command = argc > 1 ? argv[1] : "";
  if (argc == 4 && command == "append") {
    append_records(argv[2], std::chrono::milliseconds(std::stoul(argv[3])));
  } else if (argc == 3 && (command == "follow" || command == "recover")) {
    run_flusher(argv[2], command == "follow");
  } else {
    std::cerr << "usage: page_engine append NODE INTERVAL_MS | follow NODE | recover NODE\n";
    return 2;
  }
  return 0;
} catch (const std::exception& error) {
  exit_with_error(error.what());
}
