// The reply to a bulk read or write has no clock, so its `clock_ticks` holds flags that describe the shard's
// event loop. Release 1.3.0 sets none.
#pragma once

#include "io/io_class.h"
#include "protocol/data_message.h"

namespace twinblock {

struct LoopState {
  bool is_saturated = false;      // The reply's delay may not be that of a link.
  bool has_latency_work = false;  // The shard serves small IO, which a large request would delay.
};

inline bool has_loop_state(const RequestHeader& request) {
  return request.reserved_fields.io_class == to_integer(IoClass::kBulk) && !has_clock_ticks(request.opcode);
}

inline void set_loop_state(ReplyHeader& reply, LoopState state) {
  reply.clock_ticks = (state.is_saturated ? 1 : 0) | (state.has_latency_work ? 2 : 0);
}

inline LoopState get_loop_state(const ReplyHeader& reply) {
  return {.is_saturated = (reply.clock_ticks & 1) != 0, .has_latency_work = (reply.clock_ticks & 2) != 0};
}

}  // namespace twinblock
