twinblock_add_library(store twinblock_protocol PkgConfig::isal)
