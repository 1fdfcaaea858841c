twinblock_add_library(text twinblock_base OpenSSL::Crypto)
