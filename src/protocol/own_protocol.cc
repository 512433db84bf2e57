// Nothing else may be defined here: a test links a program of the next protocol by replacing it.

#include "protocol/own_protocol.h"

namespace tallyfold {

std::uint8_t OwnProtocol() { return 8; }

}  // namespace tallyfold
