find_package(CLI11 REQUIRED)
add_executable(state_benchmark state_benchmark.cc)
target_link_libraries(state_benchmark PRIVATE tallyfold_settlement tallyfold_stores CLI11::CLI11)
