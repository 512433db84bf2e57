#pragma once

// All that the thin disk knows of one kind of file. A codec must give back any bytes whatever, so
// it replaces an entry only after making it again and comparing the two. One that has fallen behind
// its file's format therefore costs space, and loses nothing.

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "lab/thin/recipe.h"

namespace tallyfold::thin {

// A part of a write that can be made again by itself.
struct Piece {
  std::size_t size_bytes = 0;  // Never zero.
  std::string code;
};

// The bytes of a piece that a read asks for.
struct Wanted {
  std::size_t begin = 0;
  std::size_t end = 0;
};

struct Codec {
  bool (*is_for)(std::string_view file_name);
  // The pieces cover the bytes, in order.
  Result<std::vector<Piece>> (*encode)(std::string_view bytes, Cursor& cursor);
  // Gives the start of a piece. The rest of it is zeros. Only what is wanted must be right.
  Result<std::string> (*decode)(std::string_view code, Wanted wanted, Cursor& cursor);
};

extern const Codec kBaseCodec;
extern const Codec kPagesCodec;

inline std::string_view WithoutFinalZeros(std::string_view bytes) {
  return bytes.substr(0, bytes.find_last_not_of('\0') + 1);
}

}  // namespace tallyfold::thin
