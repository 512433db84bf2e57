#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "node/host/scratch_file.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// A block file once it has been read, so that every pass over it sees the same transactions, even
// if it was a pipe or is being edited. A large one goes to a temporary file that has no name. One
// thread at a time may use it.
class BlockSpool {
 public:
  static Result<BlockSpool> Read(const std::string& path, std::size_t max_line_keys);

  // SHA-256 of the transactions, however they were spelled, split into lines, or signed.
  const Hash& hash() const { return hash_; }
  const Hash& hash_with_covers() const { return hash_with_covers_; }
  // SHA-256 of the file's bytes.
  const Hash& file_hash() const { return file_hash_; }

  using Visitor = std::function<Status(const ByteList& transactions, std::size_t line_number)>;
  Status ForEach(const Visitor& visit);

 private:
  // The blocks are in pieces. All but the last are in the file.
  std::unique_ptr<ScratchFile> file_ = std::make_unique<ScratchFile>();
  std::vector<ScratchFile::Piece> spilled_;
  std::string last_piece_;
  Hash hash_;
  Hash hash_with_covers_;
  Hash file_hash_;
};

}  // namespace tallyfold
