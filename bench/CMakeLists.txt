add_executable(mirror_floor mirror_floor.cpp)
target_link_libraries(mirror_floor PRIVATE PkgConfig::isal Threads::Threads)

add_executable(kernel_costs kernel_costs.cpp)
target_link_libraries(kernel_costs PRIVATE twinblock_uring)

add_executable(open_loop_floor open_loop_floor.cpp)
target_link_libraries(open_loop_floor PRIVATE twinblock_uring)

add_library(memory_ballast MODULE memory_ballast.cpp)

add_subdirectory(store)
