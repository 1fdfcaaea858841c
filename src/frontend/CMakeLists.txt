twinblock_add_library(frontend twinblock_client twinblock_uring PkgConfig::isal PkgConfig::liburing)
