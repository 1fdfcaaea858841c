twinblock_add_library(base fmt::fmt spdlog::spdlog Boost::headers PkgConfig::isal OpenSSL::Crypto Threads::Threads)
set_source_files_properties(version.cpp PROPERTIES COMPILE_DEFINITIONS TWINBLOCK_VERSION="${PROJECT_VERSION}")
