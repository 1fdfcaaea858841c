# Gives `target` an include path that contains only the current directory, under its path below src/ or tests/.
# An include of a module that is not a declared dependency therefore fails to compile.
function(twinblock_add_module_headers target scope)
  cmake_path(RELATIVE_PATH CMAKE_CURRENT_SOURCE_DIR BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE module_path)
  string(REGEX MATCH "^[^/]+" tree_name ${module_path})
  set(root_directory ${PROJECT_BINARY_DIR}/modules/${target})
  cmake_path(GET module_path PARENT_PATH parent_path)
  file(MAKE_DIRECTORY ${root_directory}/${parent_path})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${root_directory}/${module_path} SYMBOLIC)
  target_include_directories(${target} ${scope} ${root_directory}/${tree_name})
endfunction()

# Defines twinblock_<name> from the .cpp files below the current directory. ARGN: its dependencies.
function(twinblock_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(twinblock_${name} STATIC ${sources})
  twinblock_add_module_headers(twinblock_${name} PUBLIC)
  target_link_libraries(twinblock_${name} PUBLIC ${ARGN})
endfunction()

# Compiles <stem>.proto of the current directory into `target`. ARGN: the files that it imports.
function(twinblock_add_proto target stem)
  cmake_path(RELATIVE_PATH CMAKE_CURRENT_SOURCE_DIR BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE module_path)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  set(generated_files ${output_directory}/${module_path}/${stem}.pb.cc ${output_directory}/${module_path}/${stem}.pb.h)
  add_custom_command(
    OUTPUT ${generated_files}
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src --cpp_out=${output_directory}
            ${CMAKE_CURRENT_SOURCE_DIR}/${stem}.proto
    DEPENDS ${stem}.proto ${ARGN})
  target_sources(${target} PRIVATE ${generated_files})
endfunction()

# A sanitized test takes up to 20 times as long, and may run at a low priority.
set(unit_test_timeout_seconds 600)
if(TWINBLOCK_SANITIZERS)
  set(unit_test_timeout_seconds 3000)
endif()

# Defines the GoogleTest program <name>_test from the .cpp files below the current directory, and adds it to the
# target "unit_tests".
add_custom_target(unit_tests)
function(twinblock_add_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  # Halves the compile time. The code under test keeps its optimization.
  target_compile_options(${name}_test PRIVATE -O0)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES TIMEOUT ${unit_test_timeout_seconds} LABELS ${name}_test)
  add_dependencies(unit_tests ${name}_test)
endfunction()

# Defines the libFuzzer program <name>_fuzzer from <name>_fuzzer.cpp, and adds it to the target "fuzzers".
# Other builds compile the file without linking it, so that the linter covers it.
add_custom_target(fuzzers)
function(twinblock_add_fuzzer name)
  if(TWINBLOCK_FUZZERS)
    add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name}_fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cpp)
  endif()
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
endfunction()

include(GoogleTest)
