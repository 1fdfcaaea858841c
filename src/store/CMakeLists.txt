twinblock_add_library(store twinblock_io spdlog::spdlog)
