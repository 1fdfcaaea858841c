#include <csignal>
#include <new>

#include "base/memory_shortage.h"
#include "frontend/device_helper.h"
#include "platform/uring/uring_environment.h"
#include "tools/cli/command.h"

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  std::set_new_handler(twinblock::wait_for_memory);
  if (argument_count == 2 && arguments[0] == twinblock::kDeviceHelperName)
    return twinblock::run_device_helper(arguments[1]);
  twinblock::raise_open_file_limit();
  CLI::App root("Twinblock: mirrored block storage", "twinblock");
  root.set_version_flag("--version", "twinblock " TWINBLOCK_VERSION);
  return twinblock::CommandLine(root).run_command(argument_count, arguments);
}
