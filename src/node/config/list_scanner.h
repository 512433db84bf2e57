#pragma once

// Finds the entries of a genesis file's opening lists in one pass, whether they are in tables of
// their own, under dotted keys or in inline tables. It judges nothing: whatever it does not
// understand stays in the text, for the parser.

#include <cstddef>
#include <functional>
#include <streambuf>
#include <string>
#include <string_view>

namespace tallyfold {

struct ListEntry {
  std::string_view list;  // "accounts", "records" or "clients".
  std::string_view text;  // From the last part of its key to the end of its value.
  std::size_t lines_before = 0;
  bool is_inline = false;
};

// Gives the text without the entries that `take` returns true for. Every line keeps its number.
std::string TakeListEntries(std::streambuf& input,
                            const std::function<bool(const ListEntry&)>& take);

}  // namespace tallyfold
