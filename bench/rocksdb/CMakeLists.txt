if(TALLYFOLD_NODE)
  add_executable(tallyfold-rocksdb rocksdb_main.cc)
  target_link_libraries(tallyfold-rocksdb PRIVATE tallyfold_cli)
endif()
