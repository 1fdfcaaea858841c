# A program of its own, because the simulation preset also runs it, with each rule of S2 to S5 disabled in turn.
twinblock_add_test(layers twinblock_manager twinblock_history twinblock_target_support)
target_sources(layers_test PRIVATE ../client/client_fixture.cpp)
