twinblock_add_library(admin twinblock_http twinblock_manager nlohmann_json::nlohmann_json)
target_compile_definitions(twinblock_admin PRIVATE TWINBLOCK_VERSION="${PROJECT_VERSION}")

# Each file of the dashboard becomes a string literal.
foreach(name index.html dashboard.css dashboard.js lists.js page.js)
  file(READ dashboard/${name} content)
  file(CONFIGURE OUTPUT dashboard/${name}.inc CONTENT "R\"embedded(@content@)embedded\"\n" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/${name})
endforeach()
target_include_directories(twinblock_admin PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
