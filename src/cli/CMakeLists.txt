find_package(CLI11 REQUIRED)
tallyfold_module(cli tallyfold_lab tallyfold_bucket CLI11::CLI11)
# This runs in every build, and rewrites its one small file only if the sources or the commit differ.
set(build_name ${CMAKE_CURRENT_BINARY_DIR}/build_name.cc)
add_custom_target(tallyfold_build_name BYPRODUCTS ${build_name}
  COMMAND ${CMAKE_COMMAND} -DROOT=${PROJECT_SOURCE_DIR} -DRELEASE=${PROJECT_VERSION}
          -DOUTPUT=${build_name} -P ${PROJECT_SOURCE_DIR}/cmake/BuildName.cmake
  COMMENT "Naming the build" VERBATIM)
target_sources(tallyfold_cli PRIVATE ${build_name})

add_executable(tallyfold tallyfold_main.cc)
target_link_libraries(tallyfold PRIVATE tallyfold_cli)
target_compile_options(tallyfold_cli PRIVATE -ffunction-sections)
target_link_options(tallyfold PRIVATE -Wl,--gc-sections)
