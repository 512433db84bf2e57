find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
tallyfold_module(cli tallyfold_rpc CLI11::CLI11 nlohmann_json::nlohmann_json
                 prometheus-cpp::core tomlplusplus::tomlplusplus PkgConfig::HTTPLIB)
set_source_files_properties(host/member_process.cc PROPERTIES
                            COMPILE_DEFINITIONS TALLYFOLD_VERSION="${PROJECT_VERSION}")
# This runs in every build, and rewrites its one small file only if the sources or the commit differ.
set(build_name ${CMAKE_CURRENT_BINARY_DIR}/build_name.cc)
add_custom_target(tallyfold_build_name BYPRODUCTS ${build_name}
  COMMAND ${CMAKE_COMMAND} -DROOT=${PROJECT_SOURCE_DIR} -DRELEASE=${PROJECT_VERSION}
          -DOUTPUT=${build_name} -P ${PROJECT_SOURCE_DIR}/cmake/BuildName.cmake
  COMMENT "Naming the build" VERBATIM)
target_sources(tallyfold_cli PRIVATE ${build_name})
# The sanitizers bring an allocator of their own. program.cc says why this one is used.
if(NOT TALLYFOLD_SANITIZE)
  pkg_check_modules(JEMALLOC REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(tallyfold_cli PUBLIC PkgConfig::JEMALLOC)
endif()

# The status page is compiled into the program, as string literals.
foreach(name status_page.html status_page.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS monitor/${name})
  file(READ monitor/${name} text)
  file(CONFIGURE OUTPUT embedded/${name}.inc CONTENT "R\"embedded(@text@)embedded\"\n" @ONLY)
endforeach()
target_include_directories(tallyfold_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded)

add_executable(tallyfold tallyfold_main.cc)
target_link_libraries(tallyfold PRIVATE tallyfold_cli)
target_compile_options(tallyfold_cli PRIVATE -ffunction-sections)
target_link_options(tallyfold PRIVATE -Wl,--gc-sections)
