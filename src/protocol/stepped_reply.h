#pragma once

#include "protocol/data_message.h"

namespace twinblock {

// As send_message(), but passes `data` to Stream::send_in_steps().
void send_reply_in_steps(Stream& stream, ReplyHeader header, RunSpan runs, Buffer data);

}  // namespace twinblock
