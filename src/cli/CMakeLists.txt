find_package(CLI11 REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(twinblock ${sources})
target_compile_definitions(twinblock PRIVATE TWINBLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(twinblock PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
foreach(module config monitoring metadata uring store client recovery target manager frontend bench history)
  target_link_libraries(twinblock PRIVATE $<TARGET_NAME_IF_EXISTS:twinblock_${module}>)
endforeach()
