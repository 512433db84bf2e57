#pragma once

// When a node tries again after a failure, and when it stops trying. A full disk is waited out
// (C6), and so are silent peers. Any other failure that comes back too often, with no commit in
// between, must halt the node. It is pure: every time is an argument.

#include <cstddef>
#include <optional>
#include <set>
#include <string>

#include "protocol/timing.h"
#include "tallyfold/types.h"

namespace tallyfold::replica {

class Setbacks {
 public:
  Setbacks(const Timing& timing, std::size_t limit) : timing_(timing), limit_(limit) {}

  void NoteFailure(const Status& error, Version committed, Time now);
  // The stores have written again.
  void NoteProgress();
  // For an operator's fresh start.
  void Forget();

  // The last failure, until there is progress.
  const Status& trouble() const { return trouble_; }
  Version failed_at() const { return failed_at_; }
  std::size_t failures_in_a_row() const { return failures_; }
  bool exhausted() const { return failures_ >= limit_; }
  bool MayRetry(Time now) const { return now >= retry_at_; }

  // A repair stops commits while it runs, so each that finds no help is followed by a longer rest.
  // `damages` counts the places that are known to be damaged, and a new one ends the rest.
  void PostponeRepair(Time now, std::size_t damages);
  void NoteDamages(std::size_t damages);
  void NoteRepaired();
  bool RepairIsDue(Time now) const { return vain_repairs_ == 0 || now >= repair_at_; }

 private:
  // Damage that a repair has mended or left counts as a failure only when it is met again.
  void ExcuseNewDamage();

  const Timing timing_;
  const std::size_t limit_;

  Status trouble_;
  std::size_t failures_ = 0;
  std::size_t waits_ = 0;  // For space or for peers, in a row.
  Version failed_at_{};    // The commit point at the last failure.
  Time forget_at_ = Time::min();
  Time retry_at_ = Time::min();

  std::optional<std::string> last_damage_;  // The last failure, if it was damage.
  std::set<std::string> dealt_with_;
  std::size_t vain_repairs_ = 0;
  std::size_t unmended_ = 0;
  Time repair_at_;
};

}  // namespace tallyfold::replica
