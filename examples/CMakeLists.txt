add_executable(shared_log shared_log.c)
target_link_libraries(shared_log PRIVATE twinblock_shared)
if(TWINBLOCK_SANITIZERS)
  # A sanitized library needs the C++ part of the sanitizer runtime.
  set_target_properties(shared_log PROPERTIES LINKER_LANGUAGE CXX)
endif()
