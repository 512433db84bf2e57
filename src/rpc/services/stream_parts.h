#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "rpc/services/stream_filter.h"
#include "tallyfold/block.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// Cuts one version into encoded VersionPart messages, each with kPartBytes of transactions at most.
// One thread at a time may call it.
class PartEncoder {
 public:
  struct Options {
    std::size_t transaction_count = 0;  // The records are empty in a stream of headers.
    std::size_t first_index = 0;
    bool whole_transactions = false;  // One that is larger than a part goes alone, not in pieces.
    StreamFilter filter;
    bool prove_skipped = false;
  };

  // The last part also gets the fields of `ending`. Both arguments must outlive the encoder.
  PartEncoder(const VersionRecords& version, const v1::VersionPart& ending, const Options& options);

  // The memory that it takes to send these versions: their records, and one part as a message and
  // encoded.
  static std::size_t MemoryToSend(std::span<const VersionRecords> run);

  // There is always one part at least.
  Result<std::string> Next();
  bool done() const { return done_; }
  // Frees what Next can make again from the version's records.
  void Forget() { std::string().swap(in_pieces_); }

 private:
  Status AddTransactions(std::string& part);
  Result<std::size_t> SkipUnwanted(v1::VersionPart& slice);
  void AddPiece(std::string& part);

  const VersionRecords& version_;
  const v1::VersionPart& ending_;
  const Options options_;
  std::size_t next_;
  std::string in_pieces_;       // The transaction that is going in pieces, encoded.
  std::size_t sent_bytes_ = 0;  // Of that.
  bool done_ = false;
};

}  // namespace tallyfold
