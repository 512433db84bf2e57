#include "agreement_model/closings.h"

#include <algorithm>
#include <array>

#include "agreement_model/frontier.h"
#include "base/check.h"

namespace tallyfold::agreement_model {
namespace {

using enum ClosingClause;

constexpr int kValidators = 4;
constexpr int kQuorum = 3;
constexpr int kMostBlocks = 7;

// Blocks are numbered as they are certified, from the genesis at 0.
using BlockId = std::uint8_t;

struct Block {
  BlockId parent = 0;
  std::uint8_t version = 0;
  std::uint8_t era = 0;
  bool is_change = false;
  bool of_new_epoch = false;
};

struct Closer {
  std::uint8_t pinned_era = 0;  // Of the certificate of the pin's commit point.
  BlockId closed = 0;
  std::uint8_t sent = 0;  // A bit for each block that it ever closed on.

  friend auto operator<=>(const Closer&, const Closer&) = default;
};

struct World {
  std::array<Closer, kValidators> validators{};
  std::array<Block, kMostBlocks + 1> blocks{};
  BlockId newest = 0;
  BlockId head = 0;
  BlockId acknowledged = 0;
  BlockId handover = 0;
  std::uint8_t era = 0;
  bool lost_pin = false;

  int Count(const auto& is) const {
    return static_cast<int>(std::ranges::count_if(validators, is));
  }
  bool IsOpen() const {
    return Count([](const Closer& one) { return one.closed == 0; }) >= kQuorum;
  }
  bool HasHandover(BlockId change) const {
    return Count([=](const Closer& one) { return (one.sent >> change & 1) != 0; }) >= kQuorum;
  }
  BlockId LatestClosed() const { return std::ranges::max(validators, {}, &Closer::closed).closed; }
  BlockId CommonAncestor(BlockId one, BlockId other) const {
    while (one != other) {
      BlockId& later = one > other ? one : other;
      later = blocks[later].parent;
    }
    return one;
  }
};

class ClosingSearch {
 public:
  ClosingSearch(ClosingBounds bounds, std::optional<ClosingClause> without)
      : bounds_(bounds), without_(without) {}

  ClosingFinding Run() {
    Reach({});
    while (const std::optional<World> world = frontier_.Next()) {
      if (const ClosingHarm harm = HarmIn(*world); harm != ClosingHarm::kNone)
        return {harm, frontier_.states()};
      for (const bool is_change : {false, true}) Certify(*world, is_change);
      Acknowledge(*world);
      PermitToFinish(*world);
      for (int who = 0; who < kValidators; ++who) LosePin(*world, who);
      for (BlockId block = 0; block <= world->newest; ++block) {
        Open(*world, block);
        BeginEra(*world, block);
        for (int who = 0; who < kValidators; ++who) {
          Pin(*world, who, block);
          Close(*world, who, block);
        }
      }
    }
    return {.states = frontier_.states()};
  }

 private:
  bool Has(ClosingClause clause) const { return without_ != clause; }

  void Reach(World world) {
    std::ranges::sort(world.validators);
    frontier_.Add(world);
  }

  ClosingHarm HarmIn(const World& world) const {
    int handovers = 0;
    bool forks = false;
    for (BlockId change = 1; change <= world.newest; ++change) {
      if (!world.HasHandover(change)) continue;
      ++handovers;
      forks = forks || world.CommonAncestor(change, world.acknowledged) !=
                           std::min(change, world.acknowledged);
    }
    if (handovers > 1) return ClosingHarm::kRivalHandovers;
    if (forks) return ClosingHarm::kFork;
    if (handovers == 1 || world.IsOpen() || world.lost_pin) return ClosingHarm::kNone;
    const BlockId change = world.LatestClosed();
    const auto can_follow = [&](const Closer& one) {
      return one.closed == change || MayClose(world, one, change) ||
             (one.closed == 0 && Has(kPermitFinishes));
    };
    return world.Count(can_follow) >= kQuorum ? ClosingHarm::kNone : ClosingHarm::kDeadlock;
  }

  void Certify(World world, bool is_change) {
    const Block& parent = world.blocks[world.head];
    const bool is_new = world.handover != 0;
    if (world.newest == bounds_.blocks ||
        (is_new ? is_change : parent.is_change || !world.IsOpen()))
      return;
    if (is_change && Has(kEraBeginsPlainly) && world.blocks[world.acknowledged].era != world.era)
      return;
    world.blocks[++world.newest] = {world.head, static_cast<std::uint8_t>(parent.version + 1),
                                    world.era, is_change, is_new};
    world.head = world.newest;
    Reach(world);
  }

  // Reports outlive their senders' closings, so those that have closed count too.
  void Acknowledge(World world) {
    const auto reported = [&](const Closer& one) {
      return one.pinned_era == world.era || (!Has(kPinBeforeReport) && one.closed == 0);
    };
    if (world.handover == 0 && world.Count(reported) < kQuorum) return;
    const BlockId before = world.acknowledged;
    for (BlockId block = world.head; block > before; block = world.blocks[block].parent) {
      if (world.blocks[block].era != world.era || world.blocks[block].is_change) continue;
      world.acknowledged = block;
      Reach(world);
    }
  }

  void Pin(World world, int who, BlockId block) {
    Closer& validator = world.validators[who];
    if (validator.closed != 0 || world.blocks[block].of_new_epoch) return;
    validator.pinned_era = std::max(validator.pinned_era, world.blocks[block].era);
    Reach(world);
  }

  bool MayClose(const World& world, const Closer& validator, BlockId block) const {
    return world.blocks[block].is_change && (validator.closed == 0 || !Has(kOneClosing)) &&
           (validator.pinned_era <= world.blocks[block].era || !Has(kPinBarsClosing));
  }

  void Close(World world, int who, BlockId block) {
    Closer& validator = world.validators[who];
    if (!MayClose(world, validator, block)) return;
    validator.closed = block;
    validator.sent |= static_cast<std::uint8_t>(1 << block);
    Reach(world);
  }

  void Open(World world, BlockId change) {
    if (world.handover != 0 || !world.HasHandover(change)) return;
    world.head = world.handover = change;
    Reach(world);
  }

  bool IsVoid(const World& world, BlockId id) const {
    const Block& block = world.blocks[id];
    const Block& change = world.blocks[world.handover];
    if (block.version < change.version) return Has(kNothingBelowHandover);
    if (block.version == change.version) return id != world.handover && Has(kHandoverNamesHeader);
    return !block.of_new_epoch && Has(kHandoverVoids) &&
           (block.era <= change.era || Has(kEpochBeforeEra));
  }

  // By permits or by going back. Operators know that they give up whatever is not below the block.
  void BeginEra(World world, BlockId block) {
    if (!Has(kCloserRefuses)) {
      for (Closer& validator : world.validators) validator.closed = 0;
    }
    if (++world.era == bounds_.eras ||
        (world.handover != 0 ? IsVoid(world, block) : !world.IsOpen()))
      return;
    world.head = block;
    world.acknowledged = world.CommonAncestor(world.acknowledged, block);
    Reach(world);
  }

  void PermitToFinish(World world) {
    if (world.IsOpen() || world.handover != 0 || !Has(kPermitFinishes)) return;
    world.head = world.LatestClosed();
    world.acknowledged = world.CommonAncestor(world.acknowledged, world.head);
    for (int who = 0; who < kValidators; ++who) {
      World permitted = world;
      permitted.validators[who].pinned_era = world.blocks[world.head].era;
      Close(permitted, who, world.head);
    }
  }

  void LosePin(World world, int who) {
    if (!bounds_.loses_pin || world.lost_pin) return;
    world.lost_pin = true;
    world.validators[who] = {.sent = world.validators[who].sent};
    Reach(world);
  }

  const ClosingBounds bounds_;
  const std::optional<ClosingClause> without_;
  Frontier<World> frontier_;
};

}  // namespace

ClosingFinding SearchClosings(ClosingBounds bounds, std::optional<ClosingClause> without) {
  TF_CHECK(bounds.blocks <= kMostBlocks);
  return ClosingSearch(bounds, without).Run();
}

}  // namespace tallyfold::agreement_model
