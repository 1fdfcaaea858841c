find_package(CLI11 REQUIRED)
add_executable(store_bench store_bench.cpp)
target_link_libraries(store_bench PRIVATE twinblock_store twinblock_uring CLI11::CLI11)
