twinblock_add_library(http twinblock_config OpenSSL::SSL Threads::Threads)
