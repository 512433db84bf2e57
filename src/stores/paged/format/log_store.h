#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "log/log.h"
#include "stores/state.h"
#include "stores/store.h"

namespace tallyfold::paged {

inline constexpr std::string_view kMerkleStore = "merkle";

// A store whose part in a commit is one frame of a log. Thread rules are those of Log.
class LogStore : public Store {
 public:
  LogStore(const StateOptions& options, std::string_view name);

  // The same error, known to concern this store.
  Status Blame(const Status& status) const {
    return status.ok() ? status : status.At({.store = name()}).During(name());
  }

  Log& log() { return log_; }
  const Log& log() const { return log_; }

  const std::string& name() const override { return log_.options().store; }
  Result<Found> Examine(const std::optional<Progress>& marked) override {
    return log_.Examine(marked, floor_);
  }
  Status Cut(const std::optional<Progress>& keep) override { return log_.Cut(keep); }
  Status Flush(Version version) override { return log_.Flush(version); }
  Progress ProgressAt(Version version) const override { return log_.ProgressAt(version); }
  void Release(Version version) override { log_.Release(version); }
  Log* commit_log() override { return &log_; }
  std::uint64_t disk_bytes() const override { return log_.disk_bytes(); }

 private:
  Log log_;
  // A shard has none, because its log must reach further back, to its base.
  const CommitPoint floor_;
};

// A log's frames in order, from one version on. For one thread.
class FrameStream {
 public:
  static constexpr std::size_t kReadBytes = 256 << 10;

  FrameStream(const Log& log, Version first, std::size_t read_bytes = kReadBytes)
      : log_(log), first_(first), read_bytes_(read_bytes) {}

  // The end of the log is kCorrupt.
  Result<Frame> Next();

 private:
  const Log& log_;
  const Version first_;
  const std::size_t read_bytes_;
  std::optional<LogScanner> scanner_;
};

}  // namespace tallyfold::paged
