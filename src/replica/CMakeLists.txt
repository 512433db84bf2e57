pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
tallyfold_module(replica tallyfold_engine tallyfold_settlement tallyfold_sync PkgConfig::sodium)
if(TARGET replica_test)
  target_compile_definitions(replica_test PRIVATE
                             TALLYFOLD_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
endif()
