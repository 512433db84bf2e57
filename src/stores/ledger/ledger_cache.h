#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "stores/ledger/ledger_version.h"

namespace tallyfold {

// The newest versions whole, and the summaries of recently used ones, within a bound. It dies with
// the stores in a rollback, so it never has to forget a version. Any thread may call it.
class LedgerCache {
 public:
  explicit LedgerCache(std::size_t memory_bytes);

  // Takes the version after the last one added.
  void Add(std::shared_ptr<const LedgerVersion> version);
  // Stands in for Add of a version that is too large to keep. The older ones go too.
  void Skip(const VersionSummary& summary);
  std::shared_ptr<const LedgerVersion> Find(Version version) const;
  bool HasLeaf(std::uint64_t leaf_index) const;

  void AddSummary(const VersionSummary& summary);
  std::optional<VersionSummary> FindSummary(Version version) const;

 private:
  const std::size_t limit_bytes_;
  mutable std::mutex mutex_;  // Guards everything below.
  std::deque<std::shared_ptr<const LedgerVersion>> newest_;
  std::size_t newest_bytes_ = 0;
  std::vector<std::unique_ptr<VersionSummary>> summaries_;  // By version, modulo the size.
};

}  // namespace tallyfold
