twinblock_add_library(manager twinblock_protocol)
twinblock_add_proto(twinblock_manager metadata ${PROJECT_SOURCE_DIR}/src/protocol/topology.proto)
