# These need a running cluster, so tests/cluster/client/test_library.py runs them and ctest does not.
add_executable(library_scenarios control_scenarios.cpp counter_scenarios.cpp event_loop_scenarios.cpp
               host_process_scenarios.cpp library_scenarios.cpp lifetime_scenarios.cpp queue_scenarios.cpp)
target_link_libraries(library_scenarios PRIVATE twinblock_shared GTest::gmock GTest::gtest_main PkgConfig::liburing
                      spdlog::spdlog)
add_executable(plugin_host plugin_host.cpp)
target_include_directories(plugin_host PRIVATE ${PROJECT_SOURCE_DIR}/include)
add_dependencies(library_scenarios plugin_host)
add_executable(library_benchmark library_benchmark.cpp)
target_link_libraries(library_benchmark PRIVATE twinblock_shared fmt::fmt)
add_executable(append_benchmark append_benchmark.cpp)
target_link_libraries(append_benchmark PRIVATE twinblock_shared fmt::fmt)
add_executable(queue_benchmark queue_benchmark.cpp)
target_link_libraries(queue_benchmark PRIVATE twinblock_shared fmt::fmt)

add_executable(abi_program_current abi_program.c)
foreach(release 1.0.0 1.1.0)
  string(REPLACE . _ program abi_program_${release})
  add_executable(${program} abi_program.c)
  target_include_directories(${program} BEFORE PRIVATE ${PROJECT_SOURCE_DIR}/tests/fixtures/${release}-include)
endforeach()
add_executable(abi_create_volume abi_create_volume.c)
target_include_directories(abi_create_volume BEFORE PRIVATE ${PROJECT_SOURCE_DIR}/tests/fixtures/1.1.0-include)
foreach(program abi_program_current abi_program_1_0_0 abi_program_1_1_0 abi_create_volume)
  target_link_libraries(${program} PRIVATE twinblock_shared)
  # A sanitized library needs the C++ part of the sanitizer runtime.
  set_target_properties(${program} PROPERTIES LINKER_LANGUAGE CXX)
  add_dependencies(library_scenarios ${program})
endforeach()
