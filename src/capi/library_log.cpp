// The program shares spdlog's registry with the library, and may drop its default logger at any time. The
// linker therefore redirects the library's calls of spdlog::default_logger_raw() to a logger outside the
// registry.
#include "capi/library_log.h"

#include <spdlog/sinks/sink.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "base/logging.h"

namespace twinblock {
namespace {

std::atomic<bool> has_registry = true;
spdlog::logger* library_logger = nullptr;  // Never destroyed, because exit handlers may use the library.

class ForwardingSink final : public spdlog::sinks::sink {
 public:
  void log(const spdlog::details::log_msg& message) override {
    const std::shared_ptr<spdlog::logger> logger = has_registry ? spdlog::default_logger() : nullptr;
    // spdlog's built-in logger has no name, and would write to the program's standard output.
    if (logger == nullptr || logger->name().empty()) return own_sink_->log(message);
    logger->log(message.level, message.payload);
  }
  void flush() override { own_sink_->flush(); }
  void set_pattern(const std::string& pattern) override { own_sink_->set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    own_sink_->set_formatter(std::move(formatter));
  }

 private:
  spdlog::sink_ptr own_sink_ = create_log_sink();
};

}  // namespace

void create_library_logger() {
  spdlog::default_logger();  // Constructs the registry, which registers its destructor.
  library_logger = new spdlog::logger("twinblock", std::make_shared<ForwardingSink>());
}

void disconnect_program_logger() { has_registry = false; }

spdlog::logger* get_library_logger() asm("__wrap__ZN6spdlog18default_logger_rawEv");
[[gnu::used]] spdlog::logger* get_library_logger() { return library_logger; }

}  // namespace twinblock
