pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
tallyfold_module(stores tallyfold_log tallyfold_merkle PkgConfig::zstd)
