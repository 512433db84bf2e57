#pragma once

// Compares a validator's disk with its pin at a start, and keeps the pin up to date (A13). It
// writes once a second, at a new era and at a stop, and only what is durable already.

#include <atomic>

#include "replica/context.h"
#include "replica/voting/pin.h"
#include "replica/voting/vote_log.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own once there is something to write.
class PinKeeper {
 public:
  explicit PinKeeper(Context& context) : context_(context), writer_(context.runtime) {}
  // After the loop has stopped. Writes what is still unwritten.
  void Stop();

  // Blocks, and may run on any thread. If the disk is behind the pin, or the pin is damaged, it
  // marks `votes` as blank. Open then takes what it has read.
  Status Load(CommitPoint marked, VoteRecord& votes);
  void Open();

  // Only for a validator that has healed, and so may lower its pin. Both values are durable.
  void Set(Term term, const Committed& committed);
  // Each of these is written at once, and must be in `saved` before anyone hears of it.
  void SetClosing(Handover closing) { pin_.closing = std::move(closing); }
  void SetHandover(const Handover& handover);
  void Drive(Time now);

  const Pin& pin() const { return pin_; }
  const Pin& saved() const { return saved_; }
  // Whether votes in this term must wait for it. One that cannot be written holds up none.
  bool IsToNoteEra(Term term) const {
    return std::pair(saved_.epoch, EraOf(saved_.term)) < std::pair(context_.epoch(), EraOf(term)) &&
           !failing_;
  }
  // Whether the report of a commit must wait, as the first of its era does even then (M3.2).
  bool IsToNoteCommit(Version version, Term certified_in) const;
  bool failing() const { return failing_; }
  // Writes the pin as it is, and says whether it had tried before and has not failed.
  bool Probe();

 private:
  Status RemoveOutdatedPermit();
  void Save();

  Context& context_;
  Pin loaded_;  // Only Load and Open use it.
  Pin pin_;
  Pin saved_;
  bool started_ = false;
  std::atomic<bool> failing_ = false;  // The last write failed.
  Time write_at_ = Time::min();        // Never, while it writes.
  EventLoop writer_;
};

}  // namespace tallyfold::replica
