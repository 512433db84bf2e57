#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold {

// Follows the strings and brackets of a long line of a block file as it arrives. It finds the
// commas between transactions, and refuses a line as soon as no ending could make it legal, so that
// it need not be held or parsed. It approves nothing: each part that it cuts is still parsed in
// full.
class LineScanner {
 public:
  explicit LineScanner(std::size_t max_keys) : max_keys_(max_keys) {}

  // `text` is the next of the line. Gives the offset of the last such comma in it.
  Result<std::optional<std::size_t>> Scan(std::string_view text);

 private:
  // In these, an escape counts as one byte.
  struct Sizes {
    std::size_t text_bytes = 0;
    std::size_t syntax_bytes = 0;  // Outside strings, and not white space.
    std::size_t keys = 0;
  };

  void ScanInString(char letter);
  Status CheckSizes() const;

  std::size_t max_keys_;
  std::int64_t depth_ = 0;
  bool in_string_ = false;
  bool after_backslash_ = false;
  std::size_t escape_digits_left_ = 0;
  std::size_t string_bytes_ = 0;
  Sizes transaction_;
  std::size_t block_keys_ = 0;
};

}  // namespace tallyfold
