find_package(rapidcheck REQUIRED)
twinblock_add_test(store twinblock_store twinblock_sim_environment rapidcheck)

file(GLOB image_archives CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/fixtures/drives/*.tar.xz)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${image_archives})
foreach(archive ${image_archives})
  string(REGEX REPLACE ".*/(.*)\\.tar\\.xz" "\\1" release ${archive})
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/images/${release})
endforeach()
set_source_files_properties(stored_images.cpp PROPERTIES COMPILE_DEFINITIONS
                            IMAGE_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/images")

# Only compiled here, so that they keep up with the harness.
add_library(drive_image_writer OBJECT ${PROJECT_SOURCE_DIR}/tests/fixtures/drives/write_images.cpp
                                      ${PROJECT_SOURCE_DIR}/tests/fixtures/drives/write_shared_slot_images.cpp)
target_include_directories(drive_image_writer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(drive_image_writer PRIVATE twinblock_store twinblock_sim_environment GTest::gtest)
