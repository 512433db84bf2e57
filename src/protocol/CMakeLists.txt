pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
find_package(Decaf CONFIG REQUIRED)
tallyfold_module(protocol tallyfold_engine tallyfold_settlement tallyfold_sync PkgConfig::sodium
                 PkgConfig::zstd PkgConfig::isal decaf)
if(TARGET protocol_test)
  target_compile_definitions(protocol_test PRIVATE TALLYFOLD_SOURCES="${PROJECT_SOURCE_DIR}")
endif()
