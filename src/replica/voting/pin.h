#pragma once

// A validator's note of how far its disk had got, kept with its key and not with its data (A13). It
// never runs ahead of the disk, so a disk that is behind it has been put back.

#include <algorithm>
#include <cstdint>
#include <string>

#include "protocol/era.h"
#include "protocol/genesis.h"
#include "protocol/members.h"
#include "replica/voting/permit.h"
#include "tallyfold/runtime.h"

namespace tallyfold::replica {

struct Pin {
  Term term{};          // The vote log held it durably.
  Version version{};    // A durable marker held it.
  Hash block{};         // Of that version.
  Term certified_in{};  // By which a fence tells whether that version was given up.
  // Fields that a later release has added to the file. They are kept as they are.
  std::string later_fields;
  Epoch epoch{};  // Of all the above.
  // These two may run ahead of the disk (M5.4).
  std::optional<Handover> handover;  // The newest.
  std::optional<Handover> closing;   // Its own, until a handover ends that epoch.
  // Random if they replaced a damaged or missing pin, and 0 once the validator has healed (A13.2).
  std::uint64_t damage_stamp = 0;

  // That of its commit point, if that was certified in this epoch, and otherwise 0.
  std::uint64_t EraOfCommit(Epoch in, Version floor) const {
    return epoch == in && version > floor ? EraOf(certified_in) : 0;
  }
  // The key counts in no earlier epoch.
  Epoch first_open_epoch() const {
    const auto opened_by = [](const auto& one) { return one ? one->record.epoch : Epoch{0}; };
    return std::max({epoch, opened_by(handover), opened_by(closing)});
  }

  // A later era may have gone on from any version, so eras are compared first.
  bool IsAheadOf(Term other_term, Version other_version) const {
    return std::pair(EraOf(term), version) > std::pair(EraOf(other_term), other_version);
  }

  friend bool operator==(const Pin&, const Pin&) = default;
};

// A damaged file is kCorrupt, a later format's is kNewerFormat, and one of another ledger or
// validator is kMismatch. But if that ledger never began, its file counts as missing.
Result<std::optional<Pin>> ReadPinIfAny(Disk& disk, const std::string& path, const Genesis& genesis,
                                        const PublicKey& key);
// The same, where a missing file pins nothing.
Result<Pin> ReadPin(Disk& disk, const std::string& path, const Genesis& genesis,
                    const PublicKey& key);
// Durable on return. A crash or an error leaves the old pin or the new one. On a full disk it
// writes in place, and may then leave a damaged one.
Status WritePin(Disk& disk, const std::string& path, const Genesis& genesis, const PublicKey& key,
                const Pin& pin);

// Writes a file that is unlike any other, and no pin.
Status WriteDamagedPin(Disk& disk, Runtime& runtime, const std::string& path);

// Stands for the file's bytes, even if it is damaged. It is 0 for a missing one.
Result<std::uint64_t> MarkOfPin(Disk& disk, const std::string& path);
// The same, for a command that overrides the pin. A pin may be lost or damaged in the same way
// twice, so it first replaces such a file by WriteDamagedPin.
Result<std::uint64_t> MarkPinToOverride(Disk& disk, Runtime& runtime, const std::string& path);
// Writes a permit that overrides the pin at `path` until the validator next heals, and no longer.
Status WritePermitOverPin(Disk& disk, Runtime& runtime, const std::string& directory,
                          const std::string& path, Permit permit);

}  // namespace tallyfold::replica
