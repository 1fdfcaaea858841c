#include "server/admin/admin_json.h"

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/case_conv.hpp>

#include "protocol/fence_timeout.h"
#include "protocol/sector_size.h"

namespace twinblock {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

Json convert_field(const Message& message, const FieldDescriptor* field, int index) {
  using google::protobuf::Reflection;
  const Reflection& reflection = *message.GetReflection();
  const auto get_value = [&](auto get_singular, auto get_repeated) {
    return field->is_repeated() ? (reflection.*get_repeated)(message, field, index)
                                : (reflection.*get_singular)(message, field);
  };
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT32:
      return get_value(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return get_value(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
    case FieldDescriptor::CPPTYPE_INT32:
      return get_value(&Reflection::GetInt32, &Reflection::GetRepeatedInt32);
    case FieldDescriptor::CPPTYPE_INT64:
      return get_value(&Reflection::GetInt64, &Reflection::GetRepeatedInt64);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return get_value(&Reflection::GetFloat, &Reflection::GetRepeatedFloat);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return get_value(&Reflection::GetDouble, &Reflection::GetRepeatedDouble);
    case FieldDescriptor::CPPTYPE_BOOL:
      return get_value(&Reflection::GetBool, &Reflection::GetRepeatedBool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return format_enumerator(*get_value(&Reflection::GetEnum, &Reflection::GetRepeatedEnum));
    case FieldDescriptor::CPPTYPE_STRING: {
      const std::string text = get_value(&Reflection::GetString, &Reflection::GetRepeatedString);
      return field->type() == FieldDescriptor::TYPE_BYTES ? boost::algorithm::hex_lower(text) : text;
    }
    case FieldDescriptor::CPPTYPE_MESSAGE:
      break;
  }
  return convert_to_json(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, index)
                                              : reflection.GetMessage(message, field));
}

}  // namespace

std::vector<const FieldDescriptor*> list_public_fields(const google::protobuf::Descriptor& message) {
  constexpr std::string_view kInternalNames[] = {"reservation_keys",    "content_version",  "naming_revision",
                                                 "replica_descriptors", "content_checksum", "is_recorder"};
  std::vector<const FieldDescriptor*> fields;
  for (int index = 0; index < message.field_count(); ++index) {
    if (std::ranges::count(kInternalNames, message.field(index)->name()) == 0)
      fields.push_back(message.field(index));
  }
  return fields;
}

std::string get_json_name(const FieldDescriptor& field) {
  if (field.containing_type() == pb::AttachmentRecord::descriptor() && field.name() == "node_name")
    return "node";
  if (field.containing_type() == pb::Replica::descriptor() && field.name() == "target_name") return "target";
  return field.name();
}

std::string format_enumerator(const google::protobuf::EnumValueDescriptor& value) {
  // As in the option --mode.
  if (value.name() == "ATTACHMENT_MODE_READ_ONLY") return "read-only";
  const std::string& type_name = value.type()->name();
  const size_t word_count =
      std::ranges::count_if(type_name, [](char letter) { return std::isupper(letter) != 0; });
  return boost::to_lower_copy(
      value.name().substr(std::min(type_name.size() + word_count, value.name().size())));
}

Json convert_to_json(const Message& message) {
  Json object = Json::object();
  const auto& reflection = *message.GetReflection();
  for (const FieldDescriptor* field : list_public_fields(*message.GetDescriptor())) {
    if (field->is_repeated()) {
      Json& array = object[get_json_name(*field)] = Json::array();
      for (int index = 0; index < reflection.FieldSize(message, field); ++index)
        array.push_back(convert_field(message, field, index));
    } else if (!field->has_presence() || reflection.HasField(message, field)) {
      object[get_json_name(*field)] = convert_field(message, field, 0);
    }
  }
  return object;
}

Json convert_volume_to_json(const pb::AdminReply& reply) {
  Json volume = convert_to_json(reply.volume().volume());
  volume["sector_size_bytes"] = decode_sector_size(reply.volume().volume().sector_size_bytes());
  volume["fence_timeout_seconds"] = get_fence_timeout(reply.volume().volume()) / 1s;
  if (reply.has_used_bytes()) volume["used_bytes"] = reply.used_bytes();
  volume["reservation"] = convert_to_json(reply.volume().reservation());
  volume["attachments"] = convert_to_json(reply.volume())["attachments"];
  volume["groups"] = convert_to_json(reply)["groups"];
  return volume;
}

Json convert_reply_to_json(const pb::AdminRequest& request, const pb::AdminReply& reply) {
  if (request.has_get_status()) {
    Json status = convert_to_json(reply.status());
    status["rebuild"] = convert_to_json(reply.status().rebuild());
    return status;
  }
  if (request.has_plan_rebalance()) return convert_to_json(reply.rebalance_plan());
  const auto convert_list = [&](const char* key, bool is_page) {
    Json list = {{key, std::move(convert_to_json(reply)[key])}};
    if (is_page) list["total_count"] = reply.total_count();
    if (!reply.next_page_token().empty()) list["next_page_token"] = reply.next_page_token();
    return list;
  };
  if (request.has_list_volumes()) return convert_list("volumes", request.list_volumes().limit() != 0);
  if (request.has_list_nodes()) return convert_list("nodes", request.list_nodes().limit() != 0);
  if (request.has_list_busiest()) return convert_list("rows", false);
  if (request.has_list_slow_requests()) return convert_list("slow_requests", false);
  Json result = reply.has_volume() ? convert_volume_to_json(reply) : Json::object();
  if (request.has_salvage_volume()) {
    Json fields = convert_to_json(reply);
    for (const char* key : {"lost_ranges", "accepted_ranges", "unlisted_volume_names"})
      result[key] = std::move(fields[key]);
  }
  if (request.change_target().action() == pb::TARGET_ACTION_TEST) {
    result["is_passed"] =
        std::ranges::all_of(reply.target_checks(), &std::string::empty, &pb::TargetCheck::failure);
    result["target_checks"] = std::move(convert_to_json(reply)["target_checks"]);
  }
  if (!reply.message().empty()) result["message"] = reply.message();
  return result;
}

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace twinblock
