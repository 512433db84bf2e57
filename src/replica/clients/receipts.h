#pragma once

// Finds out from committed versions what became of a submission. These read the disk, and any
// thread may call them.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/wire.h"
#include "replica/clients/search_marks.h"
#include "replica/replica.h"

namespace tallyfold::replica {

// For `count` transactions of one version, from `first_index`, each credited to this call.
Result<Acknowledgement> ReceiptsOf(Version version, const ByteList& outcomes,
                                   std::size_t first_index, std::size_t count);

// kUnavailable unless the block holds these transactions from `first_index`, as a stub has said.
Status CheckPlace(const ByteList& block, std::size_t first_index, const ByteList& transactions);

// Both of those from the stores. Nothing if that version committed another block.
Result<std::optional<Acknowledgement>> ReadReceipts(const Engine& engine,
                                                    const wire::BlockId& block,
                                                    std::size_t first_index,
                                                    const ByteList& transactions);

bool HasOutcome(const Acknowledgement& acknowledgement, Outcome outcome);

// Gives each duplicate the receipt of the transaction that used its number, as kUntraced, or else
// marks it as a conflict. The very cover that it ran under gets its first receipt too. It works in
// steps, so that its caller can stop or serve others between them, and reads no version twice. One
// thread at a time may use it.
class OriginalsSearch {
 public:
  // It goes on from what `found` has kept. The first three must outlive it, and all searches that
  // share `found` must run on one thread.
  OriginalsSearch(const Engine& engine, const ByteList& transactions, FoundOriginals& found,
                  Acknowledgement acknowledgement);

  bool done() const { return next_ == duplicates_.size(); }
  // Reads one version. It fails with kPruned if this node no longer holds an original.
  Status Step();
  // Leaves what it has found, and all that it will find, to a retry.
  void KeepFindings();
  const Acknowledgement& acknowledgement() const { return *acknowledgement_; }

 private:
  struct Duplicate {
    std::pair<std::string_view, std::uint64_t> number;
    std::size_t index = 0;
  };

  void SkipSettled();
  void TakeUp(const Acknowledgement& earlier);

  const Engine& engine_;
  const ByteList& transactions_;
  FoundOriginals& found_;
  bool kept_ = false;
  const std::shared_ptr<Acknowledgement> acknowledgement_;
  std::vector<Duplicate> duplicates_;  // By client and sequence.
  std::size_t next_ = 0;               // All before it are settled.
};

// The first version above `after`, and up to `last`, that holds exactly these transactions.
Result<std::optional<Acknowledgement>> FindWholeBlock(const Engine& engine,
                                                      const ByteList& transactions, Version after,
                                                      Version last);

}  // namespace tallyfold::replica
