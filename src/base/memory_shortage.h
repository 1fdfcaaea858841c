#pragma once

namespace twinblock {

// Call it before each retry of a failed allocation; it also serves as a std::new_handler. It blocks briefly,
// which the protocols tolerate like any pause, and aborts the process once allocations have failed for 30 s.
void wait_for_memory();

}  // namespace twinblock
