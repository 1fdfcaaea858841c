# Defines the imported target twinblock::twinblock.
if(NOT TARGET twinblock::twinblock)
  get_filename_component(twinblock_LIBRARY_DIR "${CMAKE_CURRENT_LIST_DIR}/../.." REALPATH)
  get_filename_component(twinblock_INCLUDE_DIR "${twinblock_LIBRARY_DIR}/../../include" ABSOLUTE)
  add_library(twinblock::twinblock SHARED IMPORTED)
  set_target_properties(twinblock::twinblock PROPERTIES
                        IMPORTED_LOCATION "${twinblock_LIBRARY_DIR}/libtwinblock.so"
                        INTERFACE_INCLUDE_DIRECTORIES "${twinblock_INCLUDE_DIR}")
endif()
