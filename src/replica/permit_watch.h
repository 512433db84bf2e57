#pragma once

// Looks for a validator's permit while it runs, and removes one that it has no use for, which
// would otherwise excuse a later loss (A9).

#include <optional>

#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own for the disk.
class PermitWatch {
 public:
  explicit PermitWatch(Context& context);
  void Stop() { looker_.Stop(); }

  // Blocks. It may run on any thread, before the first Drive.
  Status Load();
  // `needless` says that the vote log on the disk is not blank.
  void Drive(Time now, bool needless);

  const std::optional<Version>& version() const { return version_; }

 private:
  Result<std::optional<Version>> Look(bool remove) const;

  Context& context_;
  std::optional<Version> version_;
  bool looking_ = false;
  Time look_at_ = Time::min();
  EventLoop looker_;
};

}  // namespace tallyfold::replica
