# The engine as a CMake package. Both find_package(Tallyfold) and FetchContent give the targets
# Tallyfold::engine and Tallyfold::backup. `cmake --install BUILD --component NAME` installs each,
# and the engine needs no backup.

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(Tallyfold::engine ALIAS tallyfold_engine)
add_library(Tallyfold::backup ALIAS tallyfold_sync)

# A binding for another language links these libraries into a shared one. Nothing there replaces
# their functions, so the compiler may go on inlining them.
foreach(module IN ITEMS base disk merkle log stores sealed engine sync)
  set_target_properties(tallyfold_${module} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(tallyfold_${module} PRIVATE -fno-semantic-interposition)
endforeach()

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Tallyfold)
foreach(module IN ITEMS options base disk merkle log stores sealed engine)
  set_target_properties(tallyfold_${module} PROPERTIES EXPORT_NAME ${module})
  install(TARGETS tallyfold_${module} EXPORT Tallyfold
          ARCHIVE COMPONENT engine
          INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
endforeach()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tallyfold TYPE INCLUDE COMPONENT engine)
install(EXPORT Tallyfold NAMESPACE Tallyfold:: FILE TallyfoldTargets.cmake
        DESTINATION ${package_directory} COMPONENT engine)

set_target_properties(tallyfold_sync PROPERTIES EXPORT_NAME backup)
install(TARGETS tallyfold_sync EXPORT TallyfoldBackup ARCHIVE COMPONENT backup)
install(EXPORT TallyfoldBackup NAMESPACE Tallyfold:: FILE TallyfoldBackupTargets.cmake
        DESTINATION ${package_directory} COMPONENT backup)

# A program that asks for an earlier release still builds against this one.
write_basic_package_version_file(${PROJECT_BINARY_DIR}/TallyfoldConfigVersion.cmake
                                 COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_SOURCE_DIR}/cmake/TallyfoldConfig.cmake
              ${PROJECT_BINARY_DIR}/TallyfoldConfigVersion.cmake
        DESTINATION ${package_directory} COMPONENT engine)
