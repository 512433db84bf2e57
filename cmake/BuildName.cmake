# Writes OUTPUT, which defines what `tallyfold --version` prints for the tree at ROOT. The hash of
# the sources tells builds apart even with no git, or with changes that were never committed.

file(GLOB_RECURSE sources RELATIVE ${ROOT} ${ROOT}/cmake/* ${ROOT}/include/* ${ROOT}/proto/*
     ${ROOT}/src/*)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$|/\\.|~$")
foreach(source IN LISTS sources ITEMS CMakeLists.txt)
  file(SHA256 ${ROOT}/${source} hash)
  string(APPEND listing "${hash} ${source}\n")
endforeach()
string(SHA256 hash "${listing}")
string(SUBSTRING ${hash} 0 12 hash)
set(details "sources ${hash}")

if(EXISTS ${ROOT}/.git)
  execute_process(COMMAND git -C ${ROOT} rev-parse --short=12 HEAD OUTPUT_VARIABLE commit
                  OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
endif()
if(commit)
  string(APPEND details ", on commit ${commit}")
endif()

file(CONFIGURE OUTPUT ${OUTPUT} @ONLY CONTENT [[
#include "cli/build_name.h"

const char* tallyfold::DescribeBuild() { return "tallyfold @RELEASE@ (@details@)"; }
]])
