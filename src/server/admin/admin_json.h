// The JSON of the command line, the HTTP API and the audit log.
#pragma once

#include <nlohmann/json.hpp>

#include "protocol/admin.pb.h"

namespace twinblock {

using Json = nlohmann::ordered_json;

// Omits idempotency keys.
std::vector<const google::protobuf::FieldDescriptor*> list_public_fields(
    const google::protobuf::Descriptor& message);
std::string get_json_name(const google::protobuf::FieldDescriptor& field);
// REPLICA_STATE_IN_SYNC of ReplicaState becomes "in_sync".
std::string format_enumerator(const google::protobuf::EnumValueDescriptor& value);

// Unlike the Protocol Buffers mapping, 64-bit integers are numbers, bytes are hexadecimal, default values are
// included, and enumerators are in lower case without their prefix.
Json convert_to_json(const google::protobuf::Message& message);
// The reply to a create, show, update or salvage request.
Json convert_volume_to_json(const pb::AdminReply& reply);
// The part of `reply` that answers `request`.
Json convert_reply_to_json(const pb::AdminRequest& request, const pb::AdminReply& reply);
// One line. Invalid UTF-8 is replaced.
std::string format_json(const Json& value);

}  // namespace twinblock
