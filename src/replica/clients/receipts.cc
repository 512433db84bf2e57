#include "replica/clients/receipts.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold::replica {
namespace {

// Small versions are read in runs. For others, it is cheaper to look at each one's count.
constexpr std::uint64_t kLeavesOfASmallVersion = 16;
constexpr std::size_t kRunBytes = 256 << 10;

Result<std::optional<Acknowledgement>> WholeReceipts(Version version, const BlockRecords& records) {
  TF_ASSIGN(Acknowledgement found,
            ReceiptsOf(version, records.outcomes, 0, records.transactions.size()));
  return found;
}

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
    TF_ASSIGN(acknowledgement.receipts.emplace_back(),
              DecodeReceipt(version, index, outcomes[index]));
  }
  return acknowledgement;
}

Status CheckPlace(const ByteList& block, std::size_t first_index, const ByteList& transactions) {
  bool holds = first_index + transactions.size() <= block.size();
  for (std::size_t i = 0; holds && i < transactions.size(); ++i) {
    holds = block[first_index + i] == transactions[i];
  }
  if (holds) return {};
  return Error(Code::kUnavailable, "the ordering stub named a place that holds other transactions");
}

Result<std::optional<Acknowledgement>> ReadReceipts(const Engine& engine,
                                                    const wire::BlockId& block,
                                                    std::size_t first_index,
                                                    const ByteList& transactions) {
  TF_ASSIGN(const std::shared_ptr<const Snapshot> snapshot, engine.ReadAt(block.version));
  if (snapshot->header().block != block.hash) return std::nullopt;
  TF_ASSIGN(const std::unique_ptr<Pin> loan, BorrowToRead(engine, *snapshot));
  TF_ASSIGN(const BlockRecords records, snapshot->Records());
  TF_TRY(CheckPlace(records.transactions, first_index, transactions));
  TF_ASSIGN(Acknowledgement found,
            ReceiptsOf(block.version, records.outcomes, first_index, transactions.size()));
  return found;
}

bool HasOutcome(const Acknowledgement& acknowledgement, Outcome outcome) {
  return std::ranges::find(acknowledgement.receipts, outcome, &Receipt::outcome) !=
         acknowledgement.receipts.end();
}

OriginalsSearch::OriginalsSearch(const Engine& engine, const ByteList& transactions,
                                 FoundOriginals& found, Acknowledgement acknowledgement)
    : engine_(engine),
      transactions_(transactions),
      found_(found),
      acknowledgement_(std::make_shared<Acknowledgement>(std::move(acknowledgement))) {
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    if (acknowledgement_->receipts[i].outcome != Outcome::kDuplicate) continue;
    // A cover can be a duplicate too, and has no number.
    const std::optional<Sender> sender = SenderOf(transactions[i]);
    if (sender) duplicates_.push_back({{sender->client, sender->sequence}, i});
  }
  std::ranges::sort(duplicates_, {}, &Duplicate::number);
  if (done()) return;
  if (const FoundOriginals::Findings earlier = found.Recall(engine, transactions)) TakeUp(*earlier);
}

Status OriginalsSearch::Step() {
  const auto settle = [this](const Sender& sender, const Receipt& receipt,
                             std::string_view original) {
    for (const Duplicate& duplicate : std::ranges::equal_range(
             duplicates_, std::pair(sender.client, sender.sequence), {}, &Duplicate::number)) {
      const std::size_t i = duplicate.index;
      if (IsCover(original)) {
        if (i == 0 || original != transactions_[i - 1]) continue;
        acknowledgement_->receipts[i - 1] = receipt;
        acknowledgement_->credits[i - 1] = Credit::kUntraced;
        continue;
      }
      const bool is_retry = original == transactions_[i];
      if (is_retry) acknowledgement_->receipts[i] = receipt;
      acknowledgement_->credits[i] = is_retry ? Credit::kUntraced : Credit::kConflict;
    }
  };
  const auto [number, index] = duplicates_[next_++];
  Status status = ReceiptFinder(engine_, acknowledgement_->version)
                      .Find({number.first, number.second}, settle)
                      .status();
  if (status.code() == Code::kPruned) {
    return Error(Code::kPruned,
                 "the number of transaction {} was used at or before version {}, and only a node "
                 "with older history can say for what",
                 index, Number(engine_.floor().value_or(Version{0})));
  }
  SkipSettled();
  return status;
}

void OriginalsSearch::KeepFindings() {
  if (!std::exchange(kept_, true)) found_.Keep(engine_, transactions_, acknowledgement_);
}

void OriginalsSearch::SkipSettled() {
  while (!done() && acknowledgement_->credits[duplicates_[next_].index] != Credit::kThisCall) {
    ++next_;
  }
}

void OriginalsSearch::TakeUp(const Acknowledgement& earlier) {
  const auto take = [&](std::size_t i) {
    const Credit credit = earlier.credits[i];
    if (credit == Credit::kUntraced) acknowledgement_->receipts[i] = earlier.receipts[i];
    if (credit != Credit::kThisCall) acknowledgement_->credits[i] = credit;
  };
  for (const auto& [number, index] : duplicates_) {
    take(index);
    if (index > 0 && IsCover(transactions_[index - 1])) take(index - 1);
  }
  SkipSettled();
}

Result<std::optional<Acknowledgement>> FindWholeBlock(const Engine& engine,
                                                      const ByteList& transactions, Version after,
                                                      Version last) {
  TF_ASSIGN(const Header end, engine.HeaderAt(last));
  for (Version version = Next(after); version <= last;) {
    TF_ASSIGN(const std::shared_ptr<const Snapshot> snapshot, engine.ReadAt(version));
    const std::uint64_t leaves =
        end.accumulator_size - snapshot->header().accumulator_size + snapshot->transaction_count();
    if (leaves < kLeavesOfASmallVersion * (Number(last) - Number(version))) {
      TF_ASSIGN(const std::unique_ptr<Pin> loan, BorrowToRead(engine, *snapshot));
      TF_ASSIGN(const std::vector<VersionRecords> run, snapshot->RecordsOnward(last, kRunBytes));
      for (const VersionRecords& stored : run) {
        if (stored.records.transactions != transactions) continue;
        return WholeReceipts(stored.header.version, stored.records);
      }
      version = Next(run.back().header.version);
      continue;
    }
    version = Next(version);
    if (snapshot->transaction_count() != transactions.size()) continue;
    TF_ASSIGN(const std::unique_ptr<Pin> loan, BorrowToRead(engine, *snapshot));
    TF_ASSIGN(const BlockRecords stored, snapshot->Records());
    if (stored.transactions == transactions)
      return WholeReceipts(snapshot->header().version, stored);
  }
  return std::nullopt;
}

}  // namespace tallyfold::replica
