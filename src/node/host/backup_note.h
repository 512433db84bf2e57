#pragma once

// How `backup create` tells a member on its machine that it has been backed up: by a note in the
// pin's folder, which outlasts both processes.

#include <cstdint>
#include <memory>
#include <optional>

#include "node/config/node_config.h"

namespace tallyfold {

struct BackupNote {
  // When the last run that succeeded began. Until one has, when the first began.
  std::uint64_t time_ms = 0;
  // The versions that the backups then restored, with no gap.
  struct Saved {
    Version first{};
    Version last{};
    Hash header_hash;  // Of the last.
  };
  std::optional<Saved> saved;
};

Result<BackupNote> ReadBackupNote(const NodeConfig& config);
Status WriteBackupNote(const NodeConfig& config, const BackupNote& note);

// Follows the note, and never waits for its volume, which may hang. Any thread may call it.
class BackupWatch {
 public:
  explicit BackupWatch(const NodeConfig& config);

  // As it was last read. It is read again if that was some seconds ago.
  std::optional<BackupNote> note() const;
  // Zero only if no backup was ever tried.
  std::uint64_t AgeSeconds() const;

 private:
  struct State;
  const std::shared_ptr<State> state_;
};

}  // namespace tallyfold
