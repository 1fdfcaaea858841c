find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(scale_driver ${sources})
target_include_directories(scale_driver PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scale_driver PRIVATE twinblock_process twinblock_transport twinblock_history CLI11::CLI11
                                           nlohmann_json::nlohmann_json)
