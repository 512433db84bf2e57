#pragma once

// An operator's word that the ledger goes on from a version, or from a later one (A9). No validator
// heals before it holds the version of its permit. If too many disks are blank, the permit then
// clears its mark. It is removed afterwards, so that it cannot excuse a later loss.

#include <cstdint>
#include <optional>
#include <string>

#include "protocol/era.h"
#include "protocol/fence.h"
#include "tallyfold/disk.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::replica {

struct Permit {
  Version version{};
  Term term{};  // Where the new era begins (see era.h). With 0, it follows the highest term heard.
  Fence fence;  // What the ledger had given up before, which the blank disks have forgotten.
  // It also gives up the later versions that nodes know of, as a restore that goes back does (A11).
  bool goes_back = false;
  // The validator's pin as it was when this was given, which is the only pin that it overrides
  // (A13).
  std::uint64_t pin_mark = 0;
  Epoch epoch{};  // It counts in no other (M5).
  // The block of a change that another validator has closed on. The holder closes on it too,
  // whatever its pin and its fence say, and the permit is good for nothing else (M7.3).
  std::optional<Hash> closes;

  Fence intended() const { return goes_back ? Fence{term, version} : Fence{}; }
  // Whether this is how a disk is told that its ledger is new. Copies of such a disk are easily
  // made, so it counts only among validators of which none has committed anything.
  bool founds() const { return version == Version{0} && term == Term{0}; }

  Term FirstTerm(Term highest_heard) const {
    return term != Term{0} ? term : NextEra(highest_heard);
  }

  friend bool operator==(const Permit&, const Permit&) = default;
};

// Each takes the data directory, and needs no lock on it: a blank validator looks for a permit
// until it has one. A change is durable on return.

// Notes that the ledger is known to have reached a version, although no certificate of it is at
// hand. No permit is given for an earlier one, until an operator goes back on purpose.
Status NoteReached(Disk& disk, const std::string& directory, Version version);
// Version 0 if there is no note.
Result<Version> ReadReached(Disk& disk, const std::string& directory);
Status ForgetReached(Disk& disk, const std::string& directory);

// Replaces any earlier permit. kDenied if that note is of a later version.
Status WritePermit(Disk& disk, const std::string& directory, const Permit& permit);
// Nothing if there is none. One that is damaged is kCorrupt.
Result<std::optional<Permit>> ReadPermit(Disk& disk, const std::string& directory);
Status ClearPermit(Disk& disk, const std::string& directory);

}  // namespace tallyfold::replica
