#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "merkle/ledger_leaves.h"
#include "stores/ledger/ledger.h"

namespace tallyfold {

// Reads many transactions of one version, and holds one piece of each store. It trusts checksums,
// so its caller must check what it uses against the accumulator. For one thread.
class VersionReader {
 public:
  // The version has records.
  static Result<VersionReader> Open(Ledger& ledger, Version version);

  // About the most that reading takes.
  std::uint64_t memory_bytes() const;
  // The views last until a call with another index.
  Result<std::string_view> WriteSet(std::size_t index);
  Result<TransactionRecords> Records(std::size_t index);

 private:
  Result<std::string_view> Item(LedgerPart part, std::size_t list, std::size_t index);

  Ledger* ledger_ = nullptr;
  Version version_{};
  std::shared_ptr<const LedgerVersion> recent_;
  std::vector<RecordCodec::Cursor> cursors_;  // For kRecordParts, unless the version is recent.
};

}  // namespace tallyfold
