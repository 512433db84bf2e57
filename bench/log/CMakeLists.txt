find_package(benchmark REQUIRED)
add_executable(log_benchmark log_benchmark.cc)
target_link_libraries(log_benchmark PRIVATE tallyfold_log benchmark::benchmark_main)
