twinblock_add_library(uring twinblock_io PkgConfig::liburing)
