find_package(CLI11 REQUIRED)

add_library(twinblock_initiator STATIC nbd_initiator.cpp nvme_initiator.cpp)
target_include_directories(twinblock_initiator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(twinblock_initiator PUBLIC twinblock_frontend)

add_executable(initiator_load initiator_load.cpp)
target_link_libraries(initiator_load PRIVATE twinblock_initiator CLI11::CLI11)
