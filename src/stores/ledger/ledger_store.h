#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <utility>

#include "log/log.h"
#include "stores/store.h"

namespace tallyfold {

// One of the five ledger stores: a log whose frames are encoded by the thread that flushes them,
// so that compression never delays the next block. Thread rules are those of Log.
class LedgerStore final : public Store {
 public:
  // The store is damaged unless it reaches back to `floor`.
  LedgerStore(Disk& disk, LogOptions options, CommitPoint floor)
      : log_(disk, std::move(options)), floor_(floor) {}

  Log& log() { return log_; }
  void Stage(Version version, std::function<std::string()> encode);

  const std::string& name() const override { return log_.options().store; }
  Result<Found> Examine(const std::optional<Progress>& marked) override;
  Status Cut(const std::optional<Progress>& keep) override { return log_.Cut(keep); }
  Status Flush(Version version) override;
  Progress ProgressAt(Version version) const override { return log_.ProgressAt(version); }
  void Release(Version version) override { log_.Release(version); }
  Log* commit_log() override { return &log_; }
  std::uint64_t disk_bytes() const override;

 private:
  struct Staged {
    Version version{};
    std::function<std::string()> encode;
  };

  std::optional<Staged> TakeStaged(Version up_to);

  Log log_;
  const CommitPoint floor_;
  std::mutex mutex_;
  std::deque<Staged> staged_;  // Guarded by mutex_.
};

}  // namespace tallyfold
