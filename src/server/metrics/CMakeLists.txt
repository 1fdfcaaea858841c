find_library(prometheus_core_library prometheus-cpp-core REQUIRED)
twinblock_add_library(metrics twinblock_http ${prometheus_core_library})
