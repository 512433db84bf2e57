pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
find_package(Decaf CONFIG REQUIRED)
tallyfold_module(protocol tallyfold_engine tallyfold_settlement tallyfold_sync PkgConfig::sodium
                 PkgConfig::zstd decaf)
