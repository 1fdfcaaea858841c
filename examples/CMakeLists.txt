add_executable(shared_log shared_log.c)
target_link_libraries(shared_log PRIVATE twinblock_shared)
if(TWINBLOCK_SANITIZERS)
  # A sanitized library needs the C++ part of the sanitizer runtime.
  set_target_properties(shared_log PROPERTIES LINKER_LANGUAGE CXX)
endif()
add_executable(page_engine page_engine.cpp)
target_link_libraries(page_engine PRIVATE twinblock_shared Threads::Threads)
