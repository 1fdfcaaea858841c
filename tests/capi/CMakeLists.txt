# These need a running cluster, so tests/cluster/test_library.py runs them and ctest does not.
add_executable(library_scenarios library_scenarios.cpp lifetime_scenarios.cpp)
target_link_libraries(library_scenarios PRIVATE twinblock_shared GTest::gmock GTest::gtest_main)
add_executable(library_benchmark library_benchmark.cpp)
target_link_libraries(library_benchmark PRIVATE twinblock_shared fmt::fmt)
