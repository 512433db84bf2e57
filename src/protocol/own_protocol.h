#pragma once

#include <cstdint>

namespace tallyfold {

// A ledger speaks this until a change names another. Earlier releases could not be staged.
inline constexpr std::uint64_t kFirstStagedProtocol = 8;
// A message's first byte has room for no more.
inline constexpr std::uint64_t kLastProtocol = 127;

// That of this release. It rises whenever the fields or the meaning of any message between members
// change, a sync's too. Only the messages about cards never do.
std::uint8_t OwnProtocol();

}  // namespace tallyfold
