# tallyfold_module(NAME [libraries...]) builds the current folder, subfolders included, as the
# library tallyfold_NAME. Its *_test.cc files become the test program NAME_test.
function(tallyfold_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_main)\\.cc$")
  if(sources)
    add_library(tallyfold_${name} STATIC ${sources})
    target_link_libraries(tallyfold_${name} PUBLIC tallyfold_options ${ARGN})
  else()
    add_library(tallyfold_${name} INTERFACE)
    target_link_libraries(tallyfold_${name} INTERFACE tallyfold_options ${ARGN})
  endif()
  tallyfold_tests(${name} tallyfold_${name})
endfunction()

# ctest begins with these, so that none is left running alone at the end.
string(JOIN ":" tallyfold_long_tests "*Restarts.*" "*ReachesTheRarePaths"
       "*RepairSweep.*" "*FillerSweep.*" "*PruningSweep.*" "*Soak.*" "*Thread*"
       "*SealingSweep.*" "*MendingSweep.*" "PeerTransportTest.*")

# tallyfold_tests(NAME [libraries...]) builds the current folder's *_test.cc files as NAME_test.
function(tallyfold_tests name)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
  if(NOT TALLYFOLD_TESTS OR NOT tests)
    return()
  endif()
  add_executable(${name}_test ${tests})
  target_link_libraries(${name}_test PRIVATE ${ARGN} tallyfold_test_support GTest::gmock_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       TEST_PREFIX ${name}/ TEST_FILTER ${tallyfold_long_tests}
                       PROPERTIES TIMEOUT 1800 COST 1000)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       TEST_PREFIX ${name}/ TEST_FILTER -${tallyfold_long_tests}
                       PROPERTIES TIMEOUT 1800)
endfunction()
