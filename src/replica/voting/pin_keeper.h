#pragma once

// Compares a validator's disk with its pin at a start, and keeps the pin up to date (A13). It
// writes only what is durable already, and commits that come during one write share the next.
// A pin that goes missing under it is written again.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "replica/context.h"
#include "replica/voting/pin.h"
#include "replica/voting/pin_writer.h"
#include "replica/voting/vote_log.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own once there is something to write.
class PinKeeper {
 public:
  explicit PinKeeper(Context& context);
  // After the loop has stopped. Writes what is still unwritten, unless the volume hangs.
  void Stop();

  // Blocks, and may run on any thread. If the disk is behind the pin, or the pin is damaged or
  // lost, it marks `votes` as blank. Open then takes what it has read.
  Status Load(const Engine& stores, VoteRecord& votes);
  void Open();

  // Only for a validator that has healed, and so may lower its pin. Both values are durable.
  void Set(Term term, const Committed& committed);
  // An earlier process may have reported this much, whatever its disk and its pin have lost.
  void NoteHealedAt(Version version) { healed_at_ = version; }
  // It then stands for a damaged pin, so any disk is blank until the validator has healed.
  void ForgetCommitPoint();
  // Each of these is written at once, and must be in `saved` before anyone hears of it.
  void SetClosing(Handover closing) { pin_.closing = std::move(closing); }
  void SetHandover(const Handover& handover);
  void Drive(Time now);

  const Pin& pin() const { return pin_; }
  const Pin& saved() const { return saved_; }
  // Whether there is a durable pin, and it does not stand for a damaged or missing one.
  bool is_sound() const { return is_open_ && saved_.damage_stamp == 0; }
  // Whether votes in this term must wait for it. A sound one that cannot be written holds up none.
  bool HoldsUpVotes(Term term) const {
    if (!is_sound()) return true;
    return std::pair(saved_.epoch, EraOf(saved_.term)) < std::pair(context_.epoch(), EraOf(term)) &&
           !failing_;
  }
  // How much of a commit point the durable pin covers, which is all that may be reported.
  CommitPoint Covered(Version version, Term certified_in) const;
  // The same for readers. For a fresh read it is empty while an earlier process may have reported
  // more.
  CommitPoint Vouched(const Committed& committed, bool for_fresh_read) const;
  bool failing() const { return failing_; }
  // Writes the pin as it is, and says whether it had tried before and has not failed.
  bool Probe();

 private:
  enum class When : std::uint8_t { kAlways, kIfGone };

  Status RemoveOutdatedPermit(bool is_lost);
  std::function<Status(Disk&)> WriteOf(Pin pin, When when) const;
  void Save(When when);
  void NoteOutcome(const Status& outcome);

  Context& context_;
  // Only Load writes these two.
  Pin loaded_;
  Version held_at_start_{};
  Version healed_at_{};
  Pin pin_;
  Pin saved_;
  bool is_open_ = false;  // Never, for a node with no key.
  bool has_tried_ = false;
  bool failing_ = false;  // The last write failed, or the present one hangs.
  std::optional<Time> writing_since_;
  Time retry_at_ = Time::min();
  Time look_at_ = Time::min();  // Whether the file is still there.
  const std::shared_ptr<PinWriter> writer_;
};

}  // namespace tallyfold::replica
