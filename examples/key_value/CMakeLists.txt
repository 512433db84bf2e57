cmake_minimum_required(VERSION 3.25)
project(KeyValue LANGUAGES CXX)

set(TALLYFOLD_GIT_URL "" CACHE STRING "Build the engine from this repository, not an installed one")
set(TALLYFOLD_GIT_TAG main CACHE STRING "The commit, tag or branch to build")

if(TALLYFOLD_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(Tallyfold GIT_REPOSITORY ${TALLYFOLD_GIT_URL} GIT_TAG ${TALLYFOLD_GIT_TAG})
  FetchContent_MakeAvailable(Tallyfold)
elseif(NOT TARGET Tallyfold::engine)
  find_package(Tallyfold 0.1 REQUIRED)
endif()

add_executable(key_value key_value.cc)
target_link_libraries(key_value PRIVATE Tallyfold::engine)

if(TARGET Tallyfold::backup)
  add_executable(key_value_copy key_value_copy.cc)
  target_link_libraries(key_value_copy PRIVATE Tallyfold::backup)
endif()
