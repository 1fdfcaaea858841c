#include <boost/algorithm/string/case_conv.hpp>

#include "server/admin/api_routes.h"

namespace twinblock {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

constexpr const char* kDescription =
    "Authenticate with the client certificate of a role that allows the operation, or for GET requests with "
    "a bearer token from "
    "`twinblock credential token`. A standby manager answers 503; GET /leader answers 200 on the leader "
    "only.";

Json make_reference(std::string_view name) {
  return {{"$ref", fmt::format("#/components/schemas/{}", name)}};
}

Json make_content(const Json& schema) { return {{"application/json", {{"schema", schema}}}}; }

// The parser of requests knows only the names in the .proto files, while replies shorten some.
enum class Direction : uint8_t { kRequest, kReply };

class SchemaBuilder {
 public:
  Json describe_message(const Descriptor& message, Direction direction) {
    Json properties = Json::object();
    for (const FieldDescriptor* field : list_public_fields(message))
      properties[direction == Direction::kReply ? get_json_name(*field) : field->name()] =
          describe_field(*field, direction);
    return make_object(properties);
  }

  // Mirrors convert_reply_to_json().
  Json take_schemas() {
    const Json reply = describe_message(*pb::AdminReply::descriptor(), Direction::kReply)["properties"];
    Json volume = schemas_["VolumeRecord"]["properties"];
    for (const char* key : {"reservation", "attachments"})
      volume[key] = schemas_["VolumeState"]["properties"][key];
    for (const char* key :
         {"groups", "lost_ranges", "accepted_ranges", "unlisted_volume_names", "message", "used_bytes"})
      volume[key] = reply[key];
    schemas_["Volume"] = make_object(volume);
    schemas_["VolumeList"] =
        make_object({{"volumes", reply["volumes"]}, {"total_count", reply["total_count"]}});
    schemas_["NodeSummaries"] =
        make_object({{"nodes", reply["nodes"]}, {"total_count", reply["total_count"]}});
    schemas_["Top"] = make_object({{"rows", reply["rows"]}});
    schemas_["SlowRequests"] = make_object({{"slow_requests", reply["slow_requests"]}});
    schemas_["TargetTest"] = make_object({{"is_passed", {{"type", "boolean"}}},
                                          {"target_checks", reply["target_checks"]},
                                          {"message", reply["message"]}});
    schemas_["Message"] = make_object({{"message", reply["message"]}});
    schemas_["Error"] = make_object({{"error", reply["message"]}, {"message", reply["message"]}});
    schemas_.erase("VolumeState");
    return std::move(schemas_);
  }

 private:
  static Json make_object(const Json& properties) {
    return {{"type", "object"}, {"additionalProperties", false}, {"properties", properties}};
  }

  Json describe_field(const FieldDescriptor& field, Direction direction) {
    const Json element = describe_element(field, direction);
    return field.is_repeated() ? Json{{"type", "array"}, {"items", element}} : element;
  }

  Json describe_element(const FieldDescriptor& field, Direction direction) {
    switch (field.cpp_type()) {
      case FieldDescriptor::CPPTYPE_BOOL:
        return {{"type", "boolean"}};
      case FieldDescriptor::CPPTYPE_FLOAT:
      case FieldDescriptor::CPPTYPE_DOUBLE:
        return {{"type", "number"}};
      case FieldDescriptor::CPPTYPE_STRING:
        return {{"type", "string"}};
      case FieldDescriptor::CPPTYPE_ENUM: {
        Json values = Json::array();
        for (int index = 0; index < field.enum_type()->value_count(); ++index) {
          const auto& value = *field.enum_type()->value(index);
          values.push_back(direction == Direction::kReply ? format_enumerator(value) : value.name());
        }
        return {{"type", "string"}, {"enum", values}};
      }
      case FieldDescriptor::CPPTYPE_MESSAGE: {
        const Descriptor& type = *field.message_type();
        Json schema = describe_message(type, direction);
        std::string name = type.name();
        if (direction == Direction::kRequest &&
            schema != SchemaBuilder().describe_message(type, Direction::kReply))
          name += "Input";
        schemas_[name] = std::move(schema);
        return make_reference(name);
      }
      default:
        return {{"type", "integer"}, {"format", "int64"}};
    }
  }

  Json schemas_ = Json::object();
};

Json describe_operation(const ApiRoute& route, SchemaBuilder& schemas) {
  Json operation = {{"operationId", route.operation_id}, {"summary", route.summary}};
  operation["responses"]["200"] = {{"description", "Success"},
                                   {"content", make_content(make_reference(route.reply_schema))}};
  operation["responses"]["default"] = {{"description", "Failure"},
                                       {"content", make_content(make_reference("Error"))}};
  operation["security"].push_back({{"certificate", Json::array()}});
  if (route.method == "GET") operation["security"].push_back({{"token", Json::array()}});

  Json body = schemas.describe_message(
      *pb::AdminRequest::descriptor()->FindFieldByName(route.command)->message_type(), Direction::kRequest);
  if (route.name_field != nullptr) {
    operation["parameters"].push_back(
        {{"name", "name"}, {"in", "path"}, {"required", true}, {"schema", {{"type", "string"}}}});
    body["properties"].erase(route.name_field);
  }
  if (route.target_action != pb::TARGET_ACTION_UNSPECIFIED) body["properties"].erase("action");
  if (route.method == "GET") {
    for (const auto& [name, schema] : body["properties"].items()) {
      if (route.name_field == nullptr)
        operation["parameters"].push_back({{"name", name}, {"in", "query"}, {"schema", schema}});
    }
    return operation;
  }
  operation["parameters"].push_back(
      {{"name", "Idempotency-Key"},
       {"in", "header"},
       {"description",
        "Unique to the command, and the same in each retry, which then gets the first result. "
        "With it, a deletion or purge requires volume_id."},
       {"schema", {{"type", "string"}}}});
  operation["parameters"].push_back(
      {{"name", "Command-Sequence"},
       {"in", "header"},
       {"description",
        "The command_sequence of the status before the first attempt, and the same in each retry. "
        "A request that can revert a later change requires it with an Idempotency-Key."},
       {"schema", {{"type", "integer"}, {"format", "int64"}}}});
  operation["parameters"].push_back(
      {{"name", "Target-Set-Id"},
       {"in", "header"},
       {"description", "The command starts only while the status has this target_set_id."},
       {"schema", {{"type", "integer"}}}});
  operation["requestBody"] = {{"required", route.method != "DELETE"}, {"content", make_content(body)}};
  return operation;
}

}  // namespace

Json create_openapi_document() {
  Json document = {
      {"openapi", "3.1.0"},
      {"info", {{"title", "Twinblock"}, {"version", TWINBLOCK_VERSION}, {"description", kDescription}}}};
  SchemaBuilder schemas;
  for (const ApiRoute& route : get_api_routes())
    document["paths"][std::string(route.path)][boost::to_lower_copy(std::string(route.method))] =
        describe_operation(route, schemas);
  document["components"]["schemas"] = schemas.take_schemas();
  document["components"]["securitySchemes"] = {{"certificate", {{"type", "mutualTLS"}}},
                                               {"token", {{"type", "http"}, {"scheme", "bearer"}}}};
  return document;
}

}  // namespace twinblock
