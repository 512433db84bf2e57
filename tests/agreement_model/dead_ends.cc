#include "agreement_model/dead_ends.h"

#include <algorithm>
#include <array>

#include "agreement_model/frontier.h"

namespace tallyfold::agreement_model {
namespace {

using enum DeadEndClause;

constexpr int kOthers = 3;

enum class Holder : std::uint8_t { kUp, kAway, kOpening, kHalted, kHaltedAndAway, kResynced };
enum class Knows : std::uint8_t { kNothing, kHearsay, kFromHolder, kGivenUp };

struct Validator {
  Knows knows = Knows::kNothing;
  bool saw_halt = false;

  bool waits() const { return knows == Knows::kHearsay || knows == Knows::kFromHolder; }
  bool is_witness() const { return knows == Knows::kGivenUp && saw_halt; }
  bool missed_halt() const { return knows == Knows::kFromHolder && !saw_halt; }
};

struct World {
  std::array<Validator, kOthers> others{};
  Holder holder = Holder::kUp;
};

class DeadEndSearch {
 public:
  explicit DeadEndSearch(std::optional<DeadEndClause> without) : without_(without) {}

  DeadEndHarm Run() {
    frontier_.Add({});
    while (const std::optional<World> world = frontier_.Next()) {
      MoveHolder(*world);
      for (int who = 0; who < kOthers; ++who) {
        Step(*world, who);
        if (world->holder != Holder::kResynced && world->others[who].knows == Knows::kFromHolder &&
            MayGiveUp(*world, who))
          return DeadEndHarm::kLastCopyIsGivenUp;
      }
      if (world->holder == Holder::kResynced && !Ends(*world)) return DeadEndHarm::kWaitsForEver;
    }
    return DeadEndHarm::kNone;
  }

 private:
  bool Has(DeadEndClause clause) const { return without_ != clause; }

  void MoveHolder(const World& world) {
    using enum Holder;
    const auto become = [&](Holder holder) { frontier_.Add({world.others, holder}); };
    if (world.holder == kResynced) return;
    become(kHalted);
    if (world.holder < kHalted) {
      for (const Holder holder : {kUp, kAway, kOpening}) become(holder);
      return;
    }
    become(kHaltedAndAway);
    become(kResynced);
  }

  // The best word of the certificate that may reach it.
  Knows WordFor(const World& world, int who) const {
    if (world.holder == Holder::kUp || world.holder == Holder::kHalted ||
        (world.holder == Holder::kResynced && !Has(kResyncForgets)))
      return Knows::kFromHolder;
    const bool ignores = world.others[who].knows == Knows::kGivenUp && Has(kIgnoresHearsay);
    return !ignores && std::ranges::any_of(world.others, &Validator::waits) ? Knows::kHearsay
                                                                            : Knows::kNothing;
  }

  void Step(const World& world, int who) {
    const Validator& one = world.others[who];
    const auto become = [&](const Validator& changed) {
      World next = world;
      next.others[who] = changed;
      frontier_.Add(next);
    };
    if (const Knows word = WordFor(world, who);
        word != Knows::kNothing && one.knows != Knows::kFromHolder)
      become({word, one.saw_halt});
    if (world.holder == Holder::kHalted && one.waits()) become({one.knows, true});
    if (MayGiveUp(world, who)) become({Knows::kGivenUp, one.saw_halt});
    become({});  // It restarts.
  }

  bool MayGiveUp(const World& world, int who) const {
    using enum Holder;
    const Validator& one = world.others[who];
    const bool is_silent = world.holder == kAway || world.holder == kHaltedAndAway;
    if (!one.waits() || world.holder == kUp || world.holder == kHalted ||
        (is_silent && Has(kHearsEveryone)))
      return false;
    const bool is_told = std::ranges::any_of(world.others, &Validator::is_witness);
    return one.saw_halt || !Has(kSeesHalt) || (is_told && Has(kUnlessTold)) ||
           (one.knows == Knows::kHearsay && Has(kHearsayNeedsNoHalt));
  }

  // Whether all give it up in turn, though each hears of it again whenever that can happen.
  bool Ends(World world) const {
    if (std::ranges::none_of(world.others, &Validator::saw_halt) &&
        std::ranges::any_of(world.others, &Validator::missed_halt))
      return true;
    for (int turn = 0; turn < kOthers * kOthers; ++turn) {
      const int who = turn % kOthers;
      if (!MayGiveUp(world, who)) continue;
      world.others[who].knows = Knows::kGivenUp;
      if (WordFor(world, who) != Knows::kNothing) return false;
    }
    return std::ranges::none_of(world.others, &Validator::waits);
  }

  const std::optional<DeadEndClause> without_;
  Frontier<World> frontier_;
};

}  // namespace

DeadEndHarm SearchDeadEnds(std::optional<DeadEndClause> without) {
  return DeadEndSearch(without).Run();
}

}  // namespace tallyfold::agreement_model
