#pragma once

// Which program runs a member. Each epoch has one protocol, and each release speaks only one, so a
// member hands over to another program when a change names that program's protocol.
//
//   killed                           the next start, with either program
//   before the handover is saved     runs the old one, which learns of the handover again
//   after that                       runs the new one

#include <cstdint>
#include <map>
#include <optional>

#include "node/config/member_setup.h"

namespace tallyfold {

std::uint64_t ProtocolOf(const MemberChain& chain);

// Notes that the member may hand over to the program that is running, at its present path.
Status StageThisProgram(const NodeConfig& config);
// By protocol. It leaves out any program that is no longer there.
std::map<std::uint64_t, Path> StagedPrograms(const NodeConfig& config);

// The program that must run the member in place of this one, by the member's files, if there is
// one. It fails if this one is too new for the ledger, since it might convert the data.
Result<std::optional<Path>> ProgramInPlaceOfThis(const Path& config_path);

// What the last program of this process told this one. Take it before any thread starts.
struct Succession {
  static Succession Take();

  int starts = 0;             // Of programs that handed over without running the member.
  bool has_listened = false;  // The member has run for kCallingTime, just before.
};
// Replaces this program, and keeps the process and its arguments. It returns only if it fails.
Status HandOverTo(const Path& program, const Succession& succession);

}  // namespace tallyfold
