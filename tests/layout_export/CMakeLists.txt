add_executable(export_layout export_layout.cpp ../unit/manager/manager_fixture.cpp ../unit/manager/stub_peers.cpp)
target_include_directories(export_layout PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(export_layout PRIVATE twinblock_manager twinblock_sim_environment GTest::gmock)
