find_package(SQLite3 REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
twinblock_add_library(metadata twinblock_config SQLite::SQLite3 PkgConfig::httplib nlohmann_json::nlohmann_json
                      OpenSSL::SSL Threads::Threads)
