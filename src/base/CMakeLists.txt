twinblock_add_library(base fmt::fmt spdlog::spdlog Boost::headers PkgConfig::isal OpenSSL::Crypto Threads::Threads)
