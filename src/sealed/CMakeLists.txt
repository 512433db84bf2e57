tallyfold_module(sealed tallyfold_stores)
if(TALLYFOLD_TESTS)
  target_compile_definitions(sealed_test PRIVATE GOLDEN_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/golden")
endif()
