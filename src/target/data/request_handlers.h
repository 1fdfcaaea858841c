// The execute stage: one function for each row of the opcode table.
#pragma once

#include "target/data/admitted_request.h"

namespace twinblock {

// read_requests.cpp
void execute_read(AdmittedRequest& request, RequestPayload payload);
void execute_digest(AdmittedRequest& request, RequestPayload payload);
void execute_repairing_read(AdmittedRequest& request, RequestPayload payload);
// Adds the content of the request's range to `reply`, and sends that.
Task<> run_read(AdmittedRequest request, ReplyHeader reply);
size_t get_max_reply_bytes(const RequestHeader& header);

// write_requests.cpp
void execute_write(AdmittedRequest& request, RequestPayload payload);
void execute_locked_write(AdmittedRequest& request, RequestPayload payload);
void start_repair_write(AdmittedRequest& request, RequestPayload payload);
void execute_settle(AdmittedRequest& request, RequestPayload payload);

// space_requests.cpp
void execute_reserve_space(AdmittedRequest& request, RequestPayload payload);
void execute_release_space(AdmittedRequest& request, RequestPayload payload);

// version_namespace_requests.cpp
void execute_repair_write(AdmittedRequest& request, RequestPayload payload);
void execute_version_namespace_request(AdmittedRequest& request, RequestPayload payload);

// block_lock_requests.cpp
void execute_lock(AdmittedRequest& request, RequestPayload payload);
void execute_unlock(AdmittedRequest& request, RequestPayload payload);

// range_lock_requests.cpp
void execute_probe(AdmittedRequest& request, RequestPayload payload);
void execute_token_request(AdmittedRequest& request, RequestPayload payload);
// Returns false if it refuses the write. Clears kRequestRangeLock if it cannot install the lock.
bool check_range_lock(AdmittedRequest& request, Version version);

}  // namespace twinblock
