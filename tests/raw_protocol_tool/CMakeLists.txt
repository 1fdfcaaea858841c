add_executable(raw_protocol_tool raw_protocol_tool.cpp)
target_link_libraries(raw_protocol_tool PRIVATE twinblock_target_support twinblock_config twinblock_security
                                                twinblock_uring nlohmann_json::nlohmann_json)
