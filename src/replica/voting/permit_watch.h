#pragma once

// Looks for a validator's permit while it runs, and keeps the file true (A9). It removes one that
// the validator has no use for, which would otherwise excuse a later loss, and raises one that a
// later version has overtaken, so that a restart does not forget that version.

#include <optional>

#include "replica/context.h"
#include "replica/voting/permit.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own for the disk.
class PermitWatch {
 public:
  struct Standing {
    bool blank = true;  // The vote log is, on the disk or in memory.
    Version held{};
    Version known{};  // The highest that the ledger has been proved to have reached.
    Fence settled;    // That of a permit that goes back, once it is durably agreed, or dropped.
    Epoch epoch{};
    Version floor{};
    // The floor is the change that its permit led it to close on, and added no validator (M5).
    bool keeps_permit = false;
  };

  explicit PermitWatch(Context& context);
  void Stop() { looker_.Stop(); }

  // Blocks, and may run on any thread. Open then takes what it has read, before the first Drive.
  Status Load();
  void Open();
  void Drive(Time now, const Standing& standing);

  // One to go on by, in the epoch that the node is in.
  std::optional<Permit> permit() const;
  // The block that a permit tells it to close on (M7.3).
  std::optional<Hash> closes() const;
  // The version that NoteReached left, or 0.
  Version reached() const { return reached_; }
  // For a node that holds that version, or all that a quorum does. The note names no history, so
  // it would go on counting once the version had been given up.
  void DropReached(Time now);
  // Why the last look failed, if it did.
  const Status& failure() const { return failure_; }

 private:
  void StartLooker();
  Result<std::optional<Permit>> Look(const Standing& standing) const;

  Context& context_;
  std::optional<Permit> loaded_permit_;  // Only Load and Open use these two.
  Version loaded_reached_{};
  std::optional<Permit> permit_;
  Version reached_{};
  Time drop_at_ = Time::min();  // Never, while it removes the note.
  Status failure_;
  bool started_ = false;
  bool looking_ = false;
  Time look_at_ = Time::min();
  EventLoop looker_;
};

}  // namespace tallyfold::replica
