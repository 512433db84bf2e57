tallyfold_tests(faults tallyfold_sync)
target_sources(faults_test PRIVATE scenarios.cc)
set_source_files_properties(old_pages_test.cc PROPERTIES COMPILE_DEFINITIONS
                            TALLYFOLD_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
