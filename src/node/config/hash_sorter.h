#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/worker_pool.h"
#include "node/host/scratch_file.h"
#include "tallyfold/types.h"

namespace tallyfold {

// Puts more entries than memory holds in order of key hash. It deals them into piles on a disk by
// the first eight bits of their hashes, and each pile again by the next eight, until a pile is one
// prefix. Hashes are even, so nothing is compared before a prefix is read.
class HashSorter {
 public:
  // What each thread may hold.
  static constexpr std::uint64_t kThreadBytes = 64 << 20;

  HashSorter(std::size_t prefix_length, Path scratch_directory);

  // Any thread may call it, with entries in any order.
  Status Add(const EntryList& entries);
  // Runs alone, after the last Add.
  Status Finish(WorkerPool& workers);
  // Any thread may then call this, for a prefix of the sorter's length. A repeated key is kInvalid.
  Result<EntryList> Read(const Prefix& prefix) const;
  // Or this, which gives the entries in any order, and holds few at a time however many there are.
  using Visitor = std::function<Status(std::string_view key, std::string_view value)>;
  Status Visit(const Prefix& prefix, const Visitor& visit) const;

 private:
  // Holds the first 32 bits of each entry's hash, its key and its value.
  struct Pile {
    std::mutex mutex;  // Guards these two while entries are dealt.
    std::vector<ScratchFile::Piece> pieces;
    std::string tail;
  };
  struct Piles {
    explicit Piles(std::size_t length) : bits(length), each(std::size_t{1} << length) {}
    std::size_t bits;
    std::vector<Pile> each;
  };

  Status Deal(std::string_view entries, Piles& piles);
  Status Spill(Pile& pile);
  Status ForEachPiece(const Pile& pile, const std::function<Status(std::string_view)>& use) const;

  const std::size_t prefix_length_;
  ScratchFile scratch_;
  Piles piles_;
};

}  // namespace tallyfold
