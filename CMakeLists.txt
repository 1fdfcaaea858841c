cmake_minimum_required(VERSION 3.25)
project(twinblock VERSION 1.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

option(TWINBLOCK_SIMULATION "Compile in rule switches, coverage marks and fault points" OFF)
option(TWINBLOCK_FUZZERS "Build the libFuzzer targets (requires clang)" OFF)
set(TWINBLOCK_BATCH_SIZE 12 CACHE STRING "Mean limit of the source files in one translation unit")
set(TWINBLOCK_SANITIZERS "" CACHE STRING "Value for -fsanitize=")

include(GNUInstallDirs)
include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
include(cmake/unity_build.cmake)
enable_testing()

file(GLOB module_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt src/*/*/CMakeLists.txt
     tests/*/CMakeLists.txt tests/unit/*/CMakeLists.txt tests/unit/*/*/CMakeLists.txt
     bench/CMakeLists.txt examples/CMakeLists.txt packaging/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()
twinblock_assign_unity_batches(${PROJECT_SOURCE_DIR})
