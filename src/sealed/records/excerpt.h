#pragma once

// Records as they travel to a node that lacks them: some pieces of records_piece.h, with a proof of
// where they end. An excerpt may start and end inside a version, so its size does not depend on
// any version's. Its pieces may be copied from a file as they are, so they may begin before the
// place that was asked for, and go on after it. Those parts are ignored.

#include <functional>
#include <memory>
#include <vector>

#include "sealed/records/records_piece.h"

namespace tallyfold::sealed {

struct ExcerptRequest {
  Version first{1};
  std::uint32_t index = 0;  // Of a transaction in that version.
  Version last{1};
  Version anchor{1};  // The asker trusts its header.
  std::size_t limit_bytes = 0;
};

struct Excerpt {
  // However well they compress, this bounds the time that it takes to check them.
  static constexpr std::size_t kMostPieces = 256;
  static constexpr std::size_t kMostProofHashes = 65;

  ByteList pieces;
  // If it ends between versions, this is the inclusion proof of the last header in the anchor's
  // accumulator, which is empty for the anchor itself. Otherwise it is a proof of consistency.
  std::vector<Hash> proof;
};

// Decodes one piece at a time. Any thread may call it.
class ExcerptReader {
 public:
  // Finds the memory for a piece with a large transaction, until the result is destroyed.
  using Lender = std::function<Result<std::shared_ptr<void>>(std::uint64_t bytes)>;
  // A piece that would take more than the largest loan is kCorrupt.
  ExcerptReader(Compressor& compressor, std::uint64_t largest_loan_bytes, Lender lend)
      : compressor_(compressor), largest_loan_bytes_(largest_loan_bytes), lend_(std::move(lend)) {}

  // Where the request's first version starts, as the excerpt claims. Check proves it.
  Result<Boundary> StartOf(const Excerpt& excerpt, const ExcerptRequest& request) const;
  // Gives the slices that were asked for, in order.
  Status ForEachSlice(const Excerpt& excerpt, const ExcerptRequest& request,
                      const std::function<Status(Slice&)>& take) const;
  // kCorrupt unless `start` and the slices are of the anchor's history, all but the shapes of the
  // shard roots. Returns where they end. `on_version` sees each version's end before that is known.
  Result<Boundary> Check(const Excerpt& excerpt, const ExcerptRequest& request, Boundary start,
                         const Header& anchor,
                         const std::function<void(const Boundary&)>& on_version) const;

 private:
  Status WithPiece(std::string_view bytes, const std::function<Status(RecordsPiece&)>& use) const;

  Compressor& compressor_;
  const std::uint64_t largest_loan_bytes_;
  const Lender lend_;
};

}  // namespace tallyfold::sealed
