find_package(rapidcheck REQUIRED)
twinblock_add_test(store twinblock_store twinblock_sim_environment rapidcheck)
# The property tests spend most of their time in their own reference model.
target_compile_options(store_test PRIVATE -O1)

# Only compiled here, so that they keep up with the harness.
add_library(drive_image_writer OBJECT ${PROJECT_SOURCE_DIR}/tests/fixtures/drives/write_images.cpp
                                      ${PROJECT_SOURCE_DIR}/tests/fixtures/drives/write_shared_slot_images.cpp
                                      ${PROJECT_SOURCE_DIR}/tests/fixtures/drives/write_simulator_images.cpp)
target_include_directories(drive_image_writer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(drive_image_writer PRIVATE twinblock_store twinblock_sim_environment GTest::gtest)
