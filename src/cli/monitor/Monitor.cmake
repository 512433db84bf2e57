find_package(prometheus-cpp REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
target_link_libraries(tallyfold_cli PUBLIC prometheus-cpp::core PkgConfig::HTTPLIB)

# The status page is compiled into the program, as string literals.
foreach(name status_page.html status_page.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/${name})
  file(READ ${CMAKE_CURRENT_LIST_DIR}/${name} text)
  file(CONFIGURE OUTPUT embedded/${name}.inc CONTENT "R\"embedded(@text@)embedded\"\n" @ONLY)
endforeach()
target_include_directories(tallyfold_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded)
