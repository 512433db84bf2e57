find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
tallyfold_module(node tallyfold_rpc nlohmann_json::nlohmann_json prometheus-cpp::core
                 tomlplusplus::tomlplusplus PkgConfig::HTTPLIB)
set_source_files_properties(host/member_process.cc PROPERTIES
                            COMPILE_DEFINITIONS TALLYFOLD_VERSION="${PROJECT_VERSION}")
# The sanitizers bring an allocator of their own. cli/program.cc says why this one is used.
if(NOT TALLYFOLD_SANITIZE)
  pkg_check_modules(JEMALLOC REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(tallyfold_node PUBLIC PkgConfig::JEMALLOC)
endif()

# The status page is compiled into the program, as string literals.
foreach(name status_page.html status_page.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS monitor/${name})
  file(READ monitor/${name} text)
  file(CONFIGURE OUTPUT embedded/${name}.inc CONTENT "R\"embedded(@text@)embedded\"\n" @ONLY)
endforeach()
target_include_directories(tallyfold_node PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded)
target_compile_options(tallyfold_node PRIVATE -ffunction-sections)
