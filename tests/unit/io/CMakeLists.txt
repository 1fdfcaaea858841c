twinblock_add_test(io twinblock_io)
