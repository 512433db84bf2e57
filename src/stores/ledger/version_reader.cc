#include "stores/ledger/version_reader.h"

#include <utility>

#include "base/check.h"

namespace tallyfold {

Result<VersionReader> VersionReader::Open(Ledger& ledger, Version version) {
  VersionReader reader;
  reader.recent_ = ledger.Recent(version);
  if (reader.recent_ != nullptr) return reader;
  for (const LedgerPart part : kRecordParts) {
    const std::size_t list_count = part == LedgerPart::kEvents ? 2 : 1;
    TF_ASSIGN(PayloadReader read, ledger.OpenFrame(part, version));
    TF_ASSIGN(reader.cursors_.emplace_back(),
              ledger.Blame(part, version,
                           RecordCodec::Cursor::Open(ledger.codec(), std::move(read), list_count)));
  }
  reader.ledger_ = &ledger;
  reader.version_ = version;
  return reader;
}

std::uint64_t VersionReader::memory_bytes() const {
  std::uint64_t bytes = 0;
  // A piece is held as it is stored, unpacked, and as lists.
  for (const RecordCodec::Cursor& cursor : cursors_) bytes += 3 * cursor.largest_piece_bytes();
  return bytes;
}

Result<std::string_view> VersionReader::WriteSet(std::size_t index) {
  if (recent_ != nullptr) return recent_->records.write_sets[index];
  return Item(LedgerPart::kWriteSets, 0, index);
}

Result<TransactionRecords> VersionReader::Records(std::size_t index) {
  if (recent_ != nullptr) {
    const BlockRecords& all = recent_->records;
    return TransactionRecords{all.transactions[index], all.outcomes[index], all.events[index],
                              all.write_sets[index]};
  }
  TransactionRecords records;
  TF_ASSIGN(records.transaction, Item(LedgerPart::kTransactions, 0, index));
  TF_ASSIGN(records.outcome, Item(LedgerPart::kEvents, 0, index));
  TF_ASSIGN(records.events, Item(LedgerPart::kEvents, 1, index));
  TF_ASSIGN(records.write_set, WriteSet(index));
  return records;
}

Result<std::string_view> VersionReader::Item(LedgerPart part, std::size_t list, std::size_t index) {
  return ledger_->Blame(part, version_, cursors_[IndexOf(part)].Item(list, index));
}

}  // namespace tallyfold
