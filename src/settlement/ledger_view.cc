#include "settlement/ledger_view.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "settlement/state_keys.h"

namespace tallyfold {

Result<std::uint64_t> LastSequence(const Snapshot& snapshot, std::string_view client) {
  const std::string key = ClientKey(client);
  const std::string_view view = key;
  TF_ASSIGN(const std::vector<Value> values, snapshot.Get({&view, 1}));
  TF_ASSIGN(const std::optional<std::uint64_t> sequence, DecodeNumber(values[0]));
  return sequence.value_or(0);
}

Result<std::optional<Receipt>> ReceiptFinder::Find(const Sender& sender) {
  const auto recall = [&]() -> std::optional<Receipt> {
    const auto client = remembered_.find(sender.client);
    if (client == remembered_.end()) return std::nullopt;
    const auto receipt = client->second.find(sender.sequence);
    if (receipt == client->second.end()) return std::nullopt;
    return receipt->second;
  };
  if (const std::optional<Receipt> receipt = recall()) return receipt;
  TF_ASSIGN(const bool used, IsUsedAt(newest_, sender));
  if (!used || sender.sequence == 0) return std::nullopt;
  TF_ASSIGN(const Version version, FirstUse(sender));
  TF_TRY(Remember(version, sender.client));
  if (const std::optional<Receipt> receipt = recall()) return receipt;
  return Error(Code::kCorrupt, "version {} used sequence {} of client {}, but does not hold it",
               Number(version), sender.sequence, Quote(sender.client));
}

Result<bool> ReceiptFinder::IsUsedAt(Version version, const Sender& sender) const {
  TF_ASSIGN(const auto snapshot, engine_.ReadAt(version));
  TF_ASSIGN(const std::uint64_t last, LastSequence(*snapshot, sender.client));
  return last >= sender.sequence;
}

// Most retries are recent, so the search steps back in doubling strides before it bisects.
Result<Version> ReceiptFinder::FirstUse(const Sender& sender) const {
  const std::uint64_t floor = Number(engine_.floor().value_or(newest_));
  std::uint64_t used = Number(newest_);
  std::uint64_t unused = used;
  for (std::uint64_t stride = 1; unused == used; stride *= 2) {
    if (used <= floor) {
      return Error(Code::kPruned,
                   "sequence {} of client {} was used at or before version {}, "
                   "where this node's history starts",
                   sender.sequence, Quote(sender.client), floor);
    }
    unused = used - std::min(stride, used - floor);
    TF_ASSIGN(const bool is_used, IsUsedAt(Version{unused}, sender));
    if (is_used) used = unused;
  }
  while (unused + 1 < used) {
    const std::uint64_t middle = unused + (used - unused) / 2;
    TF_ASSIGN(const bool is_used, IsUsedAt(Version{middle}, sender));
    (is_used ? used : unused) = middle;
  }
  return Version{used};
}

Status ReceiptFinder::Remember(Version version, std::string_view client) {
  TF_ASSIGN(const auto snapshot, engine_.ReadAt(version));
  TF_ASSIGN(const BlockRecords records, snapshot->Records());
  auto& receipts = remembered_[std::string(client)];
  receipts.clear();
  for (std::uint32_t index = 0; index < records.transactions.size(); ++index) {
    const std::optional<Sender> sender = SenderOf(records.transactions[index]);
    if (!sender || sender->client != client) continue;
    TF_ASSIGN(const Outcome outcome, DecodeOutcome(records.outcomes[index]));
    if (!UsesSequence(outcome)) continue;
    receipts[sender->sequence] = {.version = version, .index = index, .outcome = outcome};
  }
  return {};
}

}  // namespace tallyfold
