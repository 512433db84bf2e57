#pragma once

// SHA-256 of one message. Many messages are several times faster through sha256_lanes.h.

#include <array>
#include <cstdint>
#include <string_view>

#include "tallyfold/types.h"

namespace tallyfold {

Hash Sha256(std::string_view bytes);

// SHA-256(tag || left || right): the 65-byte node that both trees are made of.
Hash Sha256Node(std::uint8_t tag, const Hash& left, const Hash& right);

// The hash of a message that arrives in pieces. One thread at a time may use it.
class Sha256Stream {
 public:
  Sha256Stream();

  Sha256Stream& Add(std::string_view bytes);
  // The hash of everything added so far. More may be added afterwards.
  Hash Finish() const;

 private:
  // OpenSSL's context, held as bytes to keep its header out of this one.
  alignas(8) std::array<std::uint8_t, 112> context_{};
};

}  // namespace tallyfold
