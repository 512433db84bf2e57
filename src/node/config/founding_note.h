#pragma once

// A handover halts any ledger with its id and first validators, and an export tells only of those
// before it. So a founder whose ledger has one notes the ledger and its opening state in
// NAME.founded, beside its pin, and never founds it again from another.

#include "node/config/member_setup.h"

namespace tallyfold {

class FoundingNote {
 public:
  // Nothing unless the member is one of the first validators.
  static std::optional<FoundingNote> Of(const MemberSetup& setup);

  // kNotReady until the pin shows a commit, since the genesis may be a mistake.
  Status Write(Disk& disk) const;
  // For a member that would found a ledger. kInvalid if that is a second such ledger.
  Status Check() const;

 private:
  Path path_;
  Path found_at_;
  Path pin_;
  Genesis genesis_;  // Only its id and validators.
  PublicKey key_;
  std::string opening_;  // A hash, in hex.
};

}  // namespace tallyfold
