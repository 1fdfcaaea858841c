find_package(CLI11 REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(twinblock ${sources})
target_compile_definitions(twinblock PRIVATE TWINBLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(twinblock PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
foreach(module admin bench client config frontend history local_cluster manager metadata monitoring target)
  target_link_libraries(twinblock PRIVATE twinblock_${module})
endforeach()
