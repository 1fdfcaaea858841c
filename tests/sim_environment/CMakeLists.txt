twinblock_add_library(sim_environment twinblock_io spdlog::spdlog)
target_include_directories(twinblock_sim_environment PUBLIC ${PROJECT_SOURCE_DIR}/tests)
