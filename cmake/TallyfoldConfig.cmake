# The engine's libraries are static, so a program that links them needs what they were built with.
include(CMakeFindDependencyMacro)
find_dependency(absl)
find_dependency(fmt)
find_dependency(hwy)
find_dependency(OpenSSL)
find_dependency(PkgConfig)
find_dependency(Threads)
pkg_check_modules(uring REQUIRED QUIET IMPORTED_TARGET liburing)
pkg_check_modules(xxhash REQUIRED QUIET IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED QUIET IMPORTED_TARGET libzstd)

include(${CMAKE_CURRENT_LIST_DIR}/TallyfoldTargets.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/TallyfoldBackupTargets.cmake OPTIONAL)
