#include "cli/program.h"
#include "stores/rocksdb/rocks_state.h"

int main(int argc, char** argv) {
  return tallyfold::RunProgram(argc, argv, {.open_state = tallyfold::OpenRocksState});
}
