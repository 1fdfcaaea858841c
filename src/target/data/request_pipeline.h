// The stages of a data request:
//   parse     data_connection.cpp, request_validation.cpp
//   admit     request_admission.cpp
//   schedule  request_pipeline.cpp, ../scheduler/shard_scheduler.cpp, ../scheduler/fair_queue.cpp
//   execute   the handler in opcode_table.cpp
//   reply     data_connection.cpp
//
// A request is admitted and its store operation started without a suspension in between, so draining the
// store is all that an install or a fence has to wait for. See AdmittedRequest::wait_and_readmit.
#pragma once

#include "target/data/data_connection.h"

namespace twinblock {

// Takes one parsed message through the stages, as far as it gets without a suspension.
void process_request(DataConnection& connection, DataRequest& message);

// T8: whether the request waits for the drive's window, and then occupies a part of it.
bool is_subject_to_queue(const RequestHeader& header);

}  // namespace twinblock
