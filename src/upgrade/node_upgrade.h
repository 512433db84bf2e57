#pragma once

// All that a node does about the archives of an earlier release. It imports them as it starts. One
// that it cannot import costs only its own versions (H2), which are refused as kUnavailable. The
// node keeps it, says why, and tries again, since peers or the operator may remove the cause.
//
// An archive on another volume may not fit on the node's own. It is then imported into the cold
// directory. If none is configured, that is the folder `archive/imported` from then on.

#include <atomic>

#include "upgrade/archives.h"
#include "upgrade/import.h"

namespace tallyfold {

// It must outlive the engine. Any thread may call it, but only one at a time may import or drop.
class NodeUpgrade {
 public:
  NodeUpgrade(const EngineOptions& options, Disk& disk, Runtime& runtime)
      : options_(options), disk_(disk), runtime_(runtime) {}

  // The node's options, with what an import needs, or an earlier one has left to be served. It
  // may make the folder `imported`.
  EngineOptions OptionsToOpen();

  // Deletes the archives that retention has passed, and looks at the rest. Without an engine it
  // only measures them.
  void Review(Engine* engine);
  // As ImportArchives. The error also says what the operator can do.
  Status Import(Engine& engine, const SessionMaker& new_session);
  // With those inside it. An attached one needs the engine.
  Status Drop(Engine* engine, const FoundArchive& archive);

  // These do no I/O.
  bool HasWork(const Engine& engine) const;
  // The size of the archives, unless they are being imported.
  std::uint64_t paused_bytes() const { return paused_bytes_.load(); }

 private:
  bool FitsOnlyItsOwnVolume(const FoundArchive& archive) const;
  bool AwaitMoves(const Engine& engine, SyncSession& session) const;
  Status WithAdvice(const Status& obstacle) const;
  bool Measure();

  const EngineOptions& options_;
  Disk& disk_;
  Runtime& runtime_;
  std::atomic<std::uint64_t> paused_bytes_ = 0;
  std::atomic<bool> removal_is_due_ = false;
  std::atomic<bool> may_use_cold_ = false;
  std::atomic<bool> is_moving_ = false;
};

}  // namespace tallyfold
