#pragma once

// Each kind of fault, as a script that strikes one member and then undoes what it did.

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "lab/chaos/victim.h"

namespace tallyfold::chaos {

// One victim's part in a fault. All the victims of a fault are struck at once.
struct Strike {
  Arena& arena;
  Victim victim;
  Dice dice;
  Duration duration{};                  // The same for all of them.
  const std::vector<MemberIndex>& all;  // Every victim.
};

enum class Aim : std::uint8_t {
  kNodes,
  // A validator that this strikes counts as lost until it has healed, so a third or more are
  // never struck.
  kNodesThatLoseData,
  kNextValidator,  // The same, for each validator in turn.
  kOverAThird,
  kStub,
  kEverything,
};

struct FaultKind {
  std::string_view name;
  Aim aim = Aim::kNodes;
  std::uint64_t weight = 1;
  // For kEverything, it leaves the victim down.
  void (*strike)(Strike&) = nullptr;
};

std::span<const FaultKind> FaultKinds();
// It is not among those, since it needs every validator's key and the arena's KeyChanger.
FaultKind NewKeyFault();

}  // namespace tallyfold::chaos
