#include "agreement_model/copies.h"

#include <algorithm>
#include <utility>

#include "agreement_model/frontier.h"

namespace tallyfold::agreement_model {
namespace {

using enum CopyClause;

constexpr int kMostCommits = 2;
constexpr int kMostCommands = 3;
constexpr int kMostDamage = 2;
constexpr std::uint8_t kPlainDamage = 1;  // All damage leaves the same bytes.
constexpr std::uint8_t kMissing = 100;

// The term's number is left out. So a healing within one era leaves the pin as it was, as the
// node's does before the first commit.
struct Pin {
  std::uint8_t era = 0;
  std::uint8_t version = 0;
  std::uint8_t damage = 0;
  std::uint8_t commit = 0;  // Stands for the hash of its block.

  friend bool operator==(const Pin&, const Pin&) = default;
};

// A permit, or the fence of a restore that went back.
struct Word {
  std::uint8_t era = 0;  // 0 if there is none.
  Pin mark;
  std::uint8_t commits = 0;  // How many the operator chose among. Known only to the checker.
};

struct Directory {
  std::uint8_t era = 0;
  std::uint8_t version = 0;
  std::uint8_t commit =
      0;  // The last that it holds or was told to give up. Known only to the checker.
  bool blank = false;
  Word permit;
  Word going_back;
  Pin known;  // As its vote log last noted.
};

struct World {
  Directory disk;
  Directory copy;
  Pin pin;
  std::uint8_t commits = 0;
  std::uint8_t commands = 0;
  std::uint8_t damage = 0;
};

class CopySearch {
 public:
  CopySearch(PinMishap mishap, std::optional<CopyClause> without)
      : mishap_(mishap), without_(without) {}

  CopyFinding Run() {
    frontier_.Add({});
    while (const std::optional<World> world = frontier_.Next()) {
      Replace(*world, world->disk, world->disk);
      Replace(*world, world->copy, world->disk);
      Replace(*world, {.blank = true}, world->copy);
      Damage(*world);
      Permit(*world);
      GoBack(*world);
      Start(*world);
      if (harmed_) break;
    }
    return {harmed_, frontier_.states()};
  }

 private:
  bool Has(CopyClause clause) const { return without_ != clause; }

  void Replace(World world, const Directory& disk, const Directory& copy) {
    world.disk = disk;
    world.copy = copy;
    frontier_.Add(world);
  }

  void Damage(World world) {
    if (++world.damage > kMostDamage) return;
    world.pin = {.damage = mishap_ == PinMishap::kLoss ? kMissing : kPlainDamage};
    frontier_.Add(world);
  }

  void Stamp(World& world) const {
    if (world.pin.damage == kPlainDamage && Has(kStampDamage)) world.pin.damage += world.commands;
    if (world.pin.damage == kMissing && Has(kStampLoss))
      world.pin.damage = kPlainDamage + world.commands;
  }

  bool IsBehind(const Directory& disk, const Pin& pin) const {
    const std::pair pinned(pin.era, pin.version);
    if (disk.era == pin.era && disk.commit < pin.commit && Has(kRivalIsBehind)) return true;
    if (disk.era <= pin.era) return std::pair(disk.era, disk.version) < pinned;
    return Has(kEraNamesPin) && std::pair(disk.known.era, disk.known.version) < pinned;
  }

  // The command counts nothing above a restore's fence, so it tells the operator nothing new.
  void Permit(World world) {
    const Word& fence = world.disk.going_back;
    const bool voids_pin = fence.era > world.pin.era && world.pin.version > world.disk.version;
    if (voids_pin && fence.mark != world.pin && Has(kGoingBackNamesPin)) return;
    if (++world.commands > kMostCommands) return;
    Stamp(world);
    world.disk.permit = {world.commands, world.pin, voids_pin ? fence.commits : world.commits};
    frontier_.Add(world);
  }

  void GoBack(World world) {
    if (world.disk.version == 0 || ++world.commands > kMostCommands) return;
    --world.disk.version;
    world.disk.commit = 0;
    world.disk.blank = true;
    world.disk.permit = {};
    Stamp(world);
    world.disk.going_back = {world.commands, world.pin, world.commits};
    frontier_.Add(world);
  }

  // It may stop before it writes its pin, or after any commit.
  void Start(World world) {
    Directory& disk = world.disk;
    const bool is_damaged =
        world.pin.damage == kMissing ? Has(kLossIsDamage) : world.pin.damage != 0;
    if (is_damaged || IsBehind(disk, world.pin)) {
      disk.blank = true;
      if (disk.permit.mark != world.pin && Has(is_damaged ? kDamageOutdates : kPermitNamesPin))
        disk.permit = {};
    }
    disk.known = {world.pin.era, world.pin.version};
    if (disk.blank) {
      if (disk.permit.era == 0) return frontier_.Add(world);
      disk.blank = false;
      disk.era = std::max(disk.era, disk.permit.era);
      disk.commit = std::max(disk.commit, disk.permit.commits);
    }
    disk.permit = disk.going_back = {};
    frontier_.Add(world);
    if (disk.commit < world.commits) harmed_ = true;
    for (; world.commits <= kMostCommits; disk.commit = ++world.commits, ++disk.version) {
      if (world.pin.era < disk.era && !Has(kPinBeforeVotes)) frontier_.Add(world);
      World pinned = world;
      pinned.disk.known = pinned.pin = {disk.era, disk.version};
      if (disk.version > 0) pinned.pin.commit = disk.commit;
      frontier_.Add(pinned);
      if (world.commits < kMostCommits) CommitWithoutPin(pinned);
    }
  }

  // The count of commits is of those that were acknowledged.
  void CommitWithoutPin(World world) {
    if (++world.disk.version > kMostCommits) return;
    if (!Has(kPinBeforeReport)) world.disk.commit = ++world.commits;
    frontier_.Add(world);
  }

  const PinMishap mishap_;
  const std::optional<CopyClause> without_;
  Frontier<World> frontier_;
  bool harmed_ = false;
};

}  // namespace

CopyFinding SearchCopies(PinMishap mishap, std::optional<CopyClause> without) {
  return CopySearch(mishap, without).Run();
}

}  // namespace tallyfold::agreement_model
