tallyfold_module(replica tallyfold_protocol)
if(TARGET replica_test)
  target_compile_definitions(replica_test PRIVATE
                             TALLYFOLD_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
endif()
