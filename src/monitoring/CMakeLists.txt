find_library(prometheus_core_library prometheus-cpp-core REQUIRED)
twinblock_add_library(monitoring twinblock_http ${prometheus_core_library})
