cmake_minimum_required(VERSION 3.25)
project(Tallyfold VERSION 0.4.1 LANGUAGES C CXX)

option(TALLYFOLD_NODE "Build the node and its gRPC services, not only the engine"
       ${PROJECT_IS_TOP_LEVEL})
option(TALLYFOLD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
option(TALLYFOLD_BASELINES "Build the RocksDB layout that benchmarks compare with" OFF)
option(TALLYFOLD_FUZZERS "Build the fuzz targets for libFuzzer (needs clang)" OFF)
set(TALLYFOLD_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")

if(PROJECT_IS_TOP_LEVEL)
  if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE Release)
  endif()
  # Assertions stay on, and line tables make profiles and crash reports readable.
  set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
  set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)

add_compile_options(-Wall -Wextra -Werror=unused-result -Werror=return-type
                    -Wno-missing-field-initializers
                    # g++ 12 reports these falsely inside std::string and std::optional.
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
if(TALLYFOLD_SANITIZE)
  add_compile_options(-fsanitize=${TALLYFOLD_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -O1)
  add_link_options(-fsanitize=${TALLYFOLD_SANITIZE})
endif()
if(TALLYFOLD_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
if(TALLYFOLD_TESTS)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  enable_testing()
endif()

add_library(tallyfold_options INTERFACE)
target_compile_features(tallyfold_options INTERFACE cxx_std_20)
target_include_directories(tallyfold_options INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
include(cmake/Modules.cmake)

# Each module may use only those before it.
set(modules base disk merkle log stores sealed engine sync upgrade)
if(TALLYFOLD_NODE OR TALLYFOLD_TESTS)
  list(APPEND modules settlement protocol replica orderer)
endif()
if(TALLYFOLD_NODE)
  list(APPEND modules bucket rpc node lab cli)
endif()
foreach(module IN LISTS modules)
  add_subdirectory(src/${module})
endforeach()

if(TALLYFOLD_TESTS)
  file(GLOB suites CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
  foreach(suite IN LISTS suites)
    cmake_path(GET suite PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endif()
include(cmake/Install.cmake)
if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(examples/key_value)
  add_subdirectory(bench)
endif()
