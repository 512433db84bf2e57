pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET GLOBAL libzstd)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
tallyfold_module(stores tallyfold_log tallyfold_merkle PkgConfig::ZSTD PkgConfig::XXHASH
                 ${ROCKSDB_LIBRARY})
