#pragma once

// Packs a bucket's body for its page and for the cache. Entries are short and mostly alike in
// shape, so pieces of one length are stacked as rows, and each column of bytes is stored as its
// least value and a few bits a row. A shared prefix or a number's leading zeros then take no room,
// and a digit takes four bits. Bytes with no pattern grow by a few percent.

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace tallyfold::paged {

// The body must decode.
std::string PackBody(std::string_view body);
// Empty if the bytes are malformed, or would give more than `limit_bytes`.
std::optional<std::string> UnpackBody(std::string_view packed, std::size_t limit_bytes);

}  // namespace tallyfold::paged
