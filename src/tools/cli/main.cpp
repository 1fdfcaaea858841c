#include <csignal>
#include <cstdio>
#include <exception>
#include <new>
#include <system_error>

#include "base/memory_shortage.h"
#include "frontend/device_helper.h"
#include "platform/uring/uring_environment.h"
#include "tools/cli/command.h"

namespace {

std::terminate_handler default_terminate_handler = nullptr;

// Code that can continue without a thread catches this error. Unwinding would destroy what other threads use.
void exit_if_thread_limit_reached() {
  try {
    if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::resource_unavailable_try_again) {
      std::fputs("error: cannot create a thread; raise RLIMIT_NPROC, or the TasksMax of the unit\n", stderr);
      std::_Exit(EXIT_FAILURE);
    }
  } catch (...) {  // NOLINT(bugprone-empty-catch): the default handler reports it.
  }
  default_terminate_handler();
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  default_terminate_handler = std::set_terminate(exit_if_thread_limit_reached);
  std::set_new_handler(twinblock::wait_for_memory);
  if (argument_count == 2 && arguments[0] == twinblock::kDeviceHelperName)
    return twinblock::run_device_helper(arguments[1]);
  twinblock::raise_open_file_limit();
  CLI::App root("Twinblock: mirrored block storage", "twinblock");
  root.set_version_flag("--version", "twinblock " TWINBLOCK_VERSION);
  return twinblock::CommandLine(root).run_command(argument_count, arguments);
}
