#include "replica/receipts.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold::replica {
namespace {

// Each costs a read, and other submissions wait meanwhile.
constexpr std::uint64_t kMostVersionsSearched = 100'000;

}  // namespace

Result<Acknowledgement> ReceiptsOf(Version version, const ByteList& outcomes,
                                   std::size_t first_index, std::size_t count) {
  if (first_index + count > outcomes.size()) {
    return Error(Code::kInternal, "the stub placed transactions past the end of version {}",
                 Number(version));
  }
  Acknowledgement acknowledgement{version};
  acknowledgement.receipts.reserve(count);
  acknowledgement.credits.resize(count, Credit::kThisCall);
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    TF_ASSIGN(const Outcome outcome, DecodeOutcome(outcomes[index]));
    acknowledgement.receipts.push_back({version, static_cast<std::uint32_t>(index), outcome});
  }
  return acknowledgement;
}

Result<std::optional<Acknowledgement>> ReadReceipts(const Engine& engine,
                                                    const wire::BlockId& block,
                                                    std::size_t first_index, std::size_t count) {
  TF_ASSIGN(const std::shared_ptr<const Snapshot> snapshot, engine.ReadAt(block.version));
  if (snapshot->header().block != block.hash) return std::nullopt;
  TF_ASSIGN(const BlockRecords records, snapshot->Records());
  TF_ASSIGN(Acknowledgement found, ReceiptsOf(block.version, records.outcomes, first_index, count));
  return found;
}

bool HasDuplicates(const Acknowledgement& acknowledgement) {
  return std::ranges::any_of(acknowledgement.receipts, [](const Receipt& receipt) {
    return receipt.outcome == Outcome::kDuplicate;
  });
}

Status RestoreOriginals(const Engine& engine, const ByteList& transactions,
                        Acknowledgement& acknowledgement) {
  ReceiptFinder finder(engine, acknowledgement.version);
  Version held{};
  ByteList held_transactions;
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    if (acknowledgement.receipts[i].outcome != Outcome::kDuplicate) continue;
    const Result<std::optional<Receipt>> original = finder.Find(*SenderOf(transactions[i]));
    if (original.status().code() == Code::kPruned) {
      return Error(Code::kPruned,
                   "transaction {} ran at or before version {}, and only a node with older history "
                   "has its outcome",
                   i, Number(engine.floor().value_or(Version{0})));
    }
    TF_TRY(original.status());
    if (!*original) continue;
    const Receipt& receipt = **original;
    if (std::exchange(held, receipt.version) != receipt.version) {
      TF_ASSIGN(const std::shared_ptr<const Snapshot> snapshot, engine.ReadAt(held));
      TF_ASSIGN(held_transactions, snapshot->Transactions());
    }
    const bool is_retry = held_transactions[receipt.index] == transactions[i];
    if (is_retry) acknowledgement.receipts[i] = receipt;
    acknowledgement.credits[i] = is_retry ? Credit::kUntraced : Credit::kConflict;
  }
  return {};
}

Result<std::optional<Acknowledgement>> FindWholeBlock(const Engine& engine,
                                                      const ByteList& transactions, Version after,
                                                      Version last) {
  if (Number(last) - Number(after) > kMostVersionsSearched) {
    return Error(Code::kInvalid, "a whole block must follow one of the last {} versions, not {}",
                 kMostVersionsSearched, Number(after));
  }
  for (Version version = Next(after); version <= last; version = Next(version)) {
    TF_ASSIGN(const std::shared_ptr<const Snapshot> snapshot, engine.ReadAt(version));
    if (snapshot->transaction_count() != transactions.size()) continue;
    TF_ASSIGN(const ByteList stored, snapshot->Transactions());
    if (stored != transactions) continue;
    return ReadReceipts(engine, wire::IdOf(snapshot->header()), 0, transactions.size());
  }
  return std::nullopt;
}

}  // namespace tallyfold::replica
