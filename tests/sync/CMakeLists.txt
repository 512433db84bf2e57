add_library(sync_fixture STATIC backup_rig.cc fixture.cc sweep.cc)
target_link_libraries(sync_fixture PUBLIC tallyfold_protocol tallyfold_test_support)
tallyfold_tests(sync_faults sync_fixture)
