twinblock_add_library(manager twinblock_protocol)

set(output_directory ${PROJECT_BINARY_DIR}/generated)
set(generated_files ${output_directory}/manager/metadata.pb.cc ${output_directory}/manager/metadata.pb.h)
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src --cpp_out=${output_directory}
          ${CMAKE_CURRENT_SOURCE_DIR}/metadata.proto
  DEPENDS metadata.proto ${PROJECT_SOURCE_DIR}/src/protocol/topology.proto)
target_sources(twinblock_manager PRIVATE ${generated_files})
