pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
tallyfold_module(disk tallyfold_base PkgConfig::uring PkgConfig::xxhash)
