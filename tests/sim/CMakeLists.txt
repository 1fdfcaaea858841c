# The simulator needs the hooks of the simulation preset. Other builds only compile it, for the linter.
find_package(CLI11 REQUIRED)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
if(TWINBLOCK_SIMULATION)
  add_executable(simulator ${sources})
  add_test(NAME simulator.fixed_seeds COMMAND simulator --first-seed 1 --seeds-per-job 1000
                                              --require-coverage ${PROJECT_SOURCE_DIR}/src)
  add_test(NAME simulator.disabled_rules COMMAND simulator --check-rules core --first-seed 1)
  add_test(NAME simulator.queues COMMAND simulator --queues --first-seed 1 --seeds 2000)
  add_test(NAME simulator.default_settings COMMAND simulator --first-seed 100000000000 --seeds 2000)
  set_tests_properties(simulator.fixed_seeds simulator.queues simulator.disabled_rules simulator.default_settings
                       PROPERTIES RUN_SERIAL ON TIMEOUT 1800)
  add_test(NAME simulator.misspelled_rule COMMAND simulator --seed 1 --disable-rule epoch_chek)
  set_tests_properties(simulator.misspelled_rule PROPERTIES PASS_REGULAR_EXPRESSION "epoch_chek not in")
  add_test(NAME simulator.iops_limit_removal COMMAND simulator --seed 2115005648)
  add_test(NAME simulator.refused_limit_removal COMMAND simulator --faults host_cut,refused_limit_removal
                                                        --first-seed 1 --seeds 20 --jobs 1)
else()
  add_library(simulator OBJECT EXCLUDE_FROM_ALL ${sources})
  target_compile_definitions(simulator PRIVATE TWINBLOCK_SIMULATION)
endif()
target_link_libraries(simulator PRIVATE CLI11::CLI11 twinblock_sim_environment twinblock_history
                      twinblock_manager twinblock_target twinblock_client twinblock_store twinblock_initiator)
