#include "stores/ledger/ledger_cache.h"

#include <algorithm>

namespace tallyfold {

LedgerCache::LedgerCache(std::size_t memory_bytes)
    : limit_bytes_(memory_bytes - memory_bytes / 8),
      summaries_(std::clamp<std::size_t>(memory_bytes / 8 / sizeof(VersionSummary), 1, 1 << 16)) {}

void LedgerCache::Add(std::shared_ptr<const LedgerVersion> version) {
  AddSummary(version->summary);
  std::vector<std::shared_ptr<const LedgerVersion>> evicted;  // Freed outside the lock.
  const std::lock_guard lock(mutex_);
  newest_bytes_ += version->memory_bytes();
  newest_.push_back(std::move(version));
  while (newest_bytes_ > limit_bytes_) {
    newest_bytes_ -= newest_.front()->memory_bytes();
    evicted.push_back(std::move(newest_.front()));
    newest_.pop_front();
  }
}

void LedgerCache::Skip(const VersionSummary& summary) {
  AddSummary(summary);
  const std::lock_guard lock(mutex_);
  newest_.clear();
  newest_bytes_ = 0;
}

std::shared_ptr<const LedgerVersion> LedgerCache::Find(Version version) const {
  const std::lock_guard lock(mutex_);
  if (newest_.empty()) return nullptr;
  const Version oldest = newest_.front()->summary.header.version;
  if (version < oldest || Number(version) - Number(oldest) >= newest_.size()) return nullptr;
  return newest_[Number(version) - Number(oldest)];
}

bool LedgerCache::HasLeaf(std::uint64_t leaf_index) const {
  const std::lock_guard lock(mutex_);
  if (newest_.empty()) return false;
  const VersionSummary& oldest = newest_.front()->summary;
  return leaf_index + oldest.transaction_count + 1 >= oldest.header.accumulator_size;
}

void LedgerCache::AddSummary(const VersionSummary& summary) {
  auto entry = std::make_unique<VersionSummary>(summary);
  const std::lock_guard lock(mutex_);
  summaries_[Number(summary.header.version) % summaries_.size()].swap(entry);
}

std::optional<VersionSummary> LedgerCache::FindSummary(Version version) const {
  const std::lock_guard lock(mutex_);
  const std::unique_ptr<VersionSummary>& entry = summaries_[Number(version) % summaries_.size()];
  if (entry == nullptr || entry->header.version != version) return std::nullopt;
  return *entry;
}

}  // namespace tallyfold
