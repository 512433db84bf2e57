#pragma once

// What members hold of the ledger's history, and what follows from that. Everything here is pure.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/genesis.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Both ends are included.
struct VersionRange {
  Version first{};
  Version last{};

  std::uint64_t size() const { return Number(last) - Number(first) + 1; }
  friend bool operator==(const VersionRange&, const VersionRange&) = default;
};
// Such as "versions 3 to 9".
std::string RangeText(const VersionRange& range);

// Whether others can rely on a member to go on holding what it has. The numbers are sent to peers.
enum class Custody : std::uint8_t {
  kKeeps,
  kPrunes,        // It has a retention window.
  kDiscards,      // An operator has asked it to resync, or to drop history.
  kDamaged,       // It knows of damage that it has not mended.
  kHalted,        // It gives its peers nothing.
  kContradicted,  // It has halted, and its versions may be of another history than the ledger's.
};

struct Holding {
  std::optional<VersionRange> versions;  // Empty until its stores are open and have a version.
  Custody custody = Custody::kKeeps;
  bool serving = false;  // So it also holds whatever has been committed since it said this.
  std::vector<VersionRange> older;  // What it holds below gaps, oldest first.
  // The last certificate that it gave up, having seen its holder halt and come back emptied (A4).
  Version saw_given_up{};
  bool awaits_repair = false;  // Until then none of its versions can be read.

  // Oldest first, and with the versions below all that it holds if it `keeps_all`.
  std::vector<VersionRange> Gaps(bool keeps_all) const;
  bool HasAnyOf(const VersionRange& range) const;
  // Whether what it holds could be fetched from it, as far as it knows.
  bool IsSound() const {
    return versions && (custody == Custody::kKeeps || custody == Custody::kPrunes);
  }
};

struct HeldRange {
  VersionRange versions;
  std::size_t holders = 0;

  friend bool operator==(const HeldRange&, const HeldRange&) = default;
};
// Splits versions 0 to `newest` wherever the number of members that hold them changes. A member
// that is discarding, is contradicted or awaits a repair holds nothing.
std::vector<HeldRange> CountHolders(std::span<const Holding> members, Version newest);

// What discarding a node's stores would delete.
struct Stake {
  enum class Kind : std::uint8_t {
    kNothing,   // They hold at most version 0, which the genesis file gives again.
    kVersions,  // They hold `versions`.
    kUnknown,   // They cannot be opened, so they may hold anything.
  };
  Kind kind = Kind::kUnknown;
  VersionRange versions;
  // Of the last of them, or of a later version. After a ledger has gone back, the same numbers may
  // stand for another history, and only the header tells.
  Header header;
  std::optional<Hash> header_hash;  // If set, it stands for all of that header but its version.
};
Stake StakeOf(CommitPoint floor, const std::optional<Committed>& committed);

struct NamedHolding {
  std::string name;
  Holding holding;
  std::optional<Header> header;  // Its own for the version of the stake's, once it has shown that.
  bool is_validator = false;
  // Nobody knows of damage until it is read, so a peer must read all that it has.
  ReadBackProgress::Stage read_back = ReadBackProgress::Stage::kUnderWay;
};
// Stores that cannot be read may hold any version that was committed. This is kDenied for those,
// until enough of the network's other validators have answered to include one of every quorum.
Status CheckEnoughAnswered(const Stake& stake, std::span<const NamedHolding> peers,
                           const Genesis& genesis);
// Whether a peer's header is the next thing to ask of it.
bool IsWorthAsking(const Stake& stake, const NamedHolding& peer);
// Whether it only remains for one of `peers` to read its stores back.
bool AwaitsReadBack(const Stake& stake, std::span<const NamedHolding> peers,
                    const NamedHolding& peer);
// Rule H1. Succeeds if one of the peers holds all that is at stake, whole, and will keep it.
// Otherwise it fails as kDenied, and says what the best of them lacks and what the operator can do.
Status CheckHeldElsewhere(const Stake& stake, std::span<const NamedHolding> peers);

}  // namespace tallyfold
