#pragma once

// A finite model of warrants (A15), in which every stub lies. It shares no code with the node.
//
// Four validators vote on one version, for which there are two blocks. A stub orders either block,
// or both, whenever some warrant that it could assemble allows that. It asks for second grants when
// it likes, keeps them for as long as it likes, and shows any quorum of them. Any number of
// validators lose their disks to old images one after another.
//
// The last term's grants come one by one, and whatever its warrant allows counts as certified. An
// earlier term's, and a healer's two rounds, are one step, since model.h covers what may happen
// within those. A healer may rejoin instead (A16), below this version. model.h shows that it has
// then never voted for this one.

#include <cstddef>
#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class LiarClause : std::uint8_t {
  kCheckWarrant,    // A validator votes only for what a quorum's second grants allow.
  kSignRoll,        // They are all for one roll,
  kSecretTickets,   // whose members had granted before it was made.
  kCountRivals,     // Of two blocks of one term, the one that may have been certified is inherited,
  kAllowForLosses,  // though one of its voters may have forgotten it.
  kHealersCount,    // A healer adopts by the same rule.
  kRejoinsBeyond,   // One that rejoins is past all its votes,
  kRejoinsInTerm,   // and takes the term of the quorum that it hears.
};

struct LiarFinding {
  bool forks = false;
  bool inherits = false;  // The last term does, a certified block.
  // Some grants left open which block to inherit, though their signers could all vote, or were all.
  bool stays_open = false;
  std::size_t states = 0;
};

LiarFinding SearchLiars(int terms, std::optional<LiarClause> without = {});

}  // namespace tallyfold::agreement_model
