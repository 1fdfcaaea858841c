twinblock_add_library(protocol twinblock_io protobuf::libprotobuf)

file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
set(output_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${output_directory})
foreach(proto_file IN LISTS proto_files)
  cmake_path(GET proto_file STEM stem)
  list(APPEND generated_files ${output_directory}/protocol/${stem}.pb.cc ${output_directory}/protocol/${stem}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src --cpp_out=${output_directory} ${proto_files}
  DEPENDS ${proto_files})
target_sources(twinblock_protocol PRIVATE ${generated_files})
target_include_directories(twinblock_protocol SYSTEM PUBLIC ${output_directory})
