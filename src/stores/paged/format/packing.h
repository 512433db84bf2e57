#pragma once

// Packs a bucket's body for its page and for the cache. Entries are short and mostly alike in
// shape, so pieces of one length are stacked as rows, and each column of bytes is stored as its
// least value and a few bits a row. A shared prefix or a number's leading zeros then take no room,
// and a digit takes four bits. Bytes with no pattern grow by a few percent.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"

namespace tallyfold::paged {

// The body must decode.
std::string PackBody(std::string_view body);
// Empty if the bytes are malformed, or would give more than `limit_bytes`.
std::optional<std::string> UnpackBody(std::string_view packed, std::size_t limit_bytes);

// The same, for many bodies in turn. For one thread.
class Unpacker {
 public:
  [[nodiscard]] bool Unpack(std::string_view packed, std::size_t limit_bytes, std::string& body);
  // The same for a body that other bytes may follow. It leaves the reader at those.
  [[nodiscard]] bool UnpackNext(Reader& reader, std::size_t limit_bytes, std::string& body);

 private:
  // Reads the pieces of one length into their places.
  void ReadRows(Reader& reader, std::span<const std::uint32_t> offsets, std::size_t length,
                char* body);

  std::vector<std::uint8_t> lengths_;   // The heads', then the tails'.
  std::vector<std::uint32_t> offsets_;  // In the body, by side and then by length.
  std::vector<std::uint8_t> columns_;
};

}  // namespace tallyfold::paged
