tallyfold_module(sim tallyfold_replica tallyfold_orderer tallyfold_test_support)

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate PRIVATE tallyfold_sim)
tallyfold_draft_tests(sim "Simulation/Seeded.*/1?")
