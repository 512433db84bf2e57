#include "bench/rocksdb/rocks_state.h"
#include "cli/program.h"

int main(int argc, char** argv) {
  return tallyfold::RunProgram(argc, argv, {.open_state = tallyfold::OpenRocksState});
}
