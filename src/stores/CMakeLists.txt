pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
tallyfold_module(stores tallyfold_log tallyfold_merkle PkgConfig::zstd ${ROCKSDB_LIBRARY})
