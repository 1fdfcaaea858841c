file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(twinblock_shared SHARED ${sources})
set(export_list ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(twinblock_shared PROPERTIES OUTPUT_NAME twinblock VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${export_list})
twinblock_add_module_headers(twinblock_shared PRIVATE)
target_include_directories(twinblock_shared PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(twinblock_shared PRIVATE twinblock_client twinblock_transport Threads::Threads)
# nodelete: the log's writer thread and the exit handlers outlive a dlclose(). library_log.cpp explains --wrap.
target_link_options(twinblock_shared PRIVATE -Wl,--version-script=${export_list} -Wl,-z,nodelete
                    -Wl,--wrap=_ZN6spdlog18default_logger_rawEv)
