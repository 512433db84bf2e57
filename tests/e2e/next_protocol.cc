// Stands for the next release: the same program, but for the protocol that its members speak.

#include "cli/program.h"
#include "protocol/own_protocol.h"

namespace tallyfold {

std::uint8_t OwnProtocol() { return 100; }

}  // namespace tallyfold

int main(int argc, char** argv) { return tallyfold::RunProgram(argc, argv, {}); }
