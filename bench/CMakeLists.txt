if(TALLYFOLD_BASELINES)
  add_subdirectory(hashing)
  add_subdirectory(rocksdb)
endif()
