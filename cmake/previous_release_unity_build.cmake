# Compiles the releases before 1.3.0 in batches. scripts/build-previous-release passes it as CMAKE_PROJECT_INCLUDE.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 16)
# Many files define a constant of this name, so each gets another.
set(CMAKE_UNITY_BUILD_UNIQUE_ID kRegistration)

file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/previous_release_unity_exclusions.txt unity_exclusions REGEX "^[^#]")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/previous_release_unity_exclusions.txt)
list(TRANSFORM unity_exclusions PREPEND ${PROJECT_SOURCE_DIR}/)

# protoc uses the same file-local names in every file.
file(GLOB_RECURSE unity_proto_files RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*.proto)
list(TRANSFORM unity_proto_files REPLACE "(.*)proto$" "${PROJECT_BINARY_DIR}/generated/\\1pb.cc")
list(APPEND unity_exclusions ${unity_proto_files})

function(twinblock_apply_unity_exclusions)
  get_directory_property(module_directories SUBDIRECTORIES)
  set_source_files_properties(${unity_exclusions} DIRECTORY ${module_directories} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()
cmake_language(DEFER CALL twinblock_apply_unity_exclusions)
