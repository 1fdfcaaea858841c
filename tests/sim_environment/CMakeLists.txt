twinblock_add_library(sim_environment twinblock_io spdlog::spdlog)
target_include_directories(twinblock_sim_environment PUBLIC ${PROJECT_SOURCE_DIR}/tests)

file(GLOB image_archives CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/fixtures/drives/*.tar.xz)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${image_archives})
foreach(archive ${image_archives})
  string(REGEX REPLACE ".*/(.*)\\.tar\\.xz" "\\1" release ${archive})
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/images/${release})
endforeach()
set_source_files_properties(stored_disk.cpp PROPERTIES COMPILE_DEFINITIONS
                            IMAGE_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/images")
