#pragma once

namespace twinblock {

// Creates the logger of the library's messages. It passes them to the program's default logger, if it has
// one.
void create_library_logger();
// Call before exit() destroys spdlog's registry.
void disconnect_program_logger();

}  // namespace twinblock
