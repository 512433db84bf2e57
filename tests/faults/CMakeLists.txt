tallyfold_tests(faults tallyfold_engine)
target_sources(faults_test PRIVATE scenarios.cc)
tallyfold_draft_tests(faults "*Soak.*")
