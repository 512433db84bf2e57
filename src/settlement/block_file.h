#pragma once

#include <cstddef>
#include <istream>
#include <memory>
#include <optional>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// Reads blocks from JSON Lines, one block a line. Blank lines, carriage returns and a UTF-8
// byte-order mark change nothing. One thread at a time may call it.
class BlockFileReader {
 public:
  // A line that lists far more than `max_keys` puts and deletes is refused before it is parsed.
  explicit BlockFileReader(std::istream& input, std::size_t max_keys = 1'000'000);
  ~BlockFileReader();

  // The next block's canonical transactions, checked against every limit, or nothing at the end of
  // the input. An error names the line and the cause, and ends the reading.
  Result<std::optional<ByteList>> Next();

  // The line, from 1, of the block that Next returned last.
  std::size_t line_number() const { return line_number_; }

 private:
  class Parser;

  // Gives nothing for a blank line.
  Result<std::optional<ByteList>> ReadLine();

  std::istream& input_;
  const std::unique_ptr<Parser> parser_;
  std::size_t line_number_ = 0;
};

}  // namespace tallyfold
