#include "stores/ledger/ledger_store.h"

#include "base/check.h"

namespace tallyfold {

void LedgerStore::Stage(Version version, std::function<std::string()> encode) {
  const std::lock_guard lock(mutex_);
  staged_.push_back({version, std::move(encode)});
}

Result<Store::Found> LedgerStore::Examine(const std::optional<Progress>& marked) {
  return log_.Examine(marked, floor_);
}

Status LedgerStore::Flush(Version version) {
  while (const std::optional<Staged> next = TakeStaged(version)) {
    log_.Stage(next->version, next->encode());
  }
  return log_.Flush(version);
}

std::uint64_t LedgerStore::disk_bytes() const {
  const std::uint64_t begin = log_.begin_position();
  return std::max(log_.flushed_position(), begin) - begin;
}

std::optional<LedgerStore::Staged> LedgerStore::TakeStaged(Version up_to) {
  const std::lock_guard lock(mutex_);
  if (staged_.empty() || staged_.front().version > up_to) return std::nullopt;
  Staged next = std::move(staged_.front());
  staged_.pop_front();
  return next;
}

}  // namespace tallyfold
