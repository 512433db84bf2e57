find_package(CLI11 REQUIRED)
add_executable(state_benchmark state_benchmark.cc)
target_link_libraries(state_benchmark PRIVATE tallyfold_settlement tallyfold_stores CLI11::CLI11)

pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
add_executable(packing_benchmark packing_benchmark.cc)
target_link_libraries(packing_benchmark PRIVATE tallyfold_stores PkgConfig::lz4)
