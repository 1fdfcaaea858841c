twinblock_add_library(history fmt::fmt Boost::headers)
