twinblock_add_test(client twinblock_client twinblock_manager twinblock_target twinblock_store
                   twinblock_frontend twinblock_sim_environment)
