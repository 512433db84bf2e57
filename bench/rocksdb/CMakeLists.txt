find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
find_package(absl REQUIRED)
tallyfold_module(rocks_state tallyfold_stores absl::node_hash_map ${ROCKSDB_LIBRARY})
target_include_directories(tallyfold_rocks_state PUBLIC ${PROJECT_SOURCE_DIR})

if(TALLYFOLD_NODE)
  add_executable(tallyfold-rocksdb tallyfold_rocksdb_main.cc)
  target_link_libraries(tallyfold-rocksdb PRIVATE tallyfold_cli tallyfold_rocks_state)
endif()
