twinblock_add_test(uring twinblock_uring twinblock_security)
target_link_options(uring_test PRIVATE -Wl,--wrap=getaddrinfo,--wrap=recv)
