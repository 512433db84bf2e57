# The link is the test. It fails if any object that an embedder can use is not position-independent.
add_library(engine_in_shared_library MODULE ${PROJECT_SOURCE_DIR}/examples/key_value/key_value.cc)
target_link_libraries(engine_in_shared_library PRIVATE tallyfold_sync)
foreach(module IN ITEMS base disk merkle log stores engine sync)
  set_property(TARGET engine_in_shared_library
               PROPERTY LINK_LIBRARY_OVERRIDE_tallyfold_${module} WHOLE_ARCHIVE)
endforeach()
