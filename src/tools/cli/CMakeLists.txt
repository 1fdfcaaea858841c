find_package(CLI11 REQUIRED)
pkg_check_modules(blkid REQUIRED IMPORTED_TARGET blkid)
pkg_check_modules(cryptsetup REQUIRED IMPORTED_TARGET libcryptsetup)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(twinblock ${sources})
twinblock_add_module_headers(twinblock PRIVATE)
target_compile_definitions(twinblock PRIVATE TWINBLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(twinblock PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json PkgConfig::blkid PkgConfig::cryptsetup
                                        PkgConfig::httplib)
foreach(module bench frontend history local_cluster manager_process target_process)
  target_link_libraries(twinblock PRIVATE twinblock_${module})
endforeach()
