# The engine as a CMake package. Both find_package(Tallyfold) and FetchContent give the one target
# Tallyfold::engine. `cmake --install BUILD --component engine` installs it.

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(Tallyfold::engine ALIAS tallyfold_engine)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Tallyfold)
foreach(module IN ITEMS options base disk merkle log stores engine)
  set_target_properties(tallyfold_${module} PROPERTIES EXPORT_NAME ${module})
  install(TARGETS tallyfold_${module} EXPORT Tallyfold
          ARCHIVE COMPONENT engine
          INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
endforeach()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tallyfold TYPE INCLUDE COMPONENT engine)
install(EXPORT Tallyfold NAMESPACE Tallyfold:: FILE TallyfoldTargets.cmake
        DESTINATION ${package_directory} COMPONENT engine)

# A program that asks for an earlier release still builds against this one.
write_basic_package_version_file(${PROJECT_BINARY_DIR}/TallyfoldConfigVersion.cmake
                                 COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_SOURCE_DIR}/cmake/TallyfoldConfig.cmake
              ${PROJECT_BINARY_DIR}/TallyfoldConfigVersion.cmake
        DESTINATION ${package_directory} COMPONENT engine)
