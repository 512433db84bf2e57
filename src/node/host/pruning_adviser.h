#pragma once

// The engine knows nothing of time or of backups. This tells it which versions storage.retain_age
// has passed, and which the last backup holds. Until it knows, it lets nothing go.

#include <atomic>
#include <memory>
#include <mutex>

#include "node/host/backup_note.h"
#include "replica/replica.h"

namespace tallyfold {

// One thread starts and stops it. It must outlive the engine that it advises.
class PruningAdviser {
 public:
  PruningAdviser(const NodeConfig& config, const BackupWatch& backups, Runtime& runtime);
  ~PruningAdviser() { Stop(); }

  void Advise(EngineOptions& options);
  // The replica must last until Stop returns.
  void Start(const Replica& replica);
  void Stop();

 private:
  Status FindOldVersions(const Replica& replica);
  Status FollowBackups(const Replica& replica);
  Version SavedFrom(Version oldest);

  const NodeConfig& config_;
  const BackupWatch& backups_;
  Runtime& runtime_;
  std::atomic<Version> oldest_wanted_{};

  std::mutex mutex_;  // Guards the next three.
  std::optional<VersionSpan> saved_;
  std::optional<Version> oldest_kept_;  // As the engine last said.
  bool stopping_ = false;
  const std::unique_ptr<Condition> stopped_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold
