add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
# g++ 12 reports false positives for these inside std::string, std::optional and coroutine frames.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
# No object file contains the checkout's path, so checkouts share the compiler cache.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_link_options(-fuse-ld=mold -Wl,--as-needed)

if(TWINBLOCK_SIMULATION)
  add_compile_definitions(TWINBLOCK_SIMULATION)
endif()
if(TWINBLOCK_SANITIZERS)
  add_compile_options(-fsanitize=${TWINBLOCK_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TWINBLOCK_SANITIZERS})
  add_compile_definitions(TWINBLOCK_SANITIZED)
endif()
if(TWINBLOCK_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
