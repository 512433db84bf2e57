#include "agreement_model/readers.h"

#include <algorithm>
#include <array>

#include "agreement_model/frontier.h"

namespace tallyfold::agreement_model {
namespace {

using enum ReaderClause;

constexpr int kValidators = 4;
constexpr int kQuorum = 3;
constexpr int kLeastNotBlank = 2;

// What of a validator's holds the version.
struct Validator {
  bool vote = false;
  bool marker = false;
  bool pin = false;
  bool marker_at_start = false;
  bool blank = false;
  // What it has sent, which may arrive at any later time.
  bool report = false;
  bool answer = false;

  friend auto operator<=>(const Validator&, const Validator&) = default;
};

struct World {
  std::array<Validator, kValidators> validators{};
  bool loses_pins = false;

  int Count(const auto& is) const {
    return static_cast<int>(std::ranges::count_if(validators, is));
  }
};

class ReaderSearch {
 public:
  explicit ReaderSearch(std::optional<ReaderClause> without) : without_(without) {}

  ReaderHarm Run() {
    constexpr Validator kVoter{.vote = true};
    for (const bool loses_pins : {true, false}) Reach({{kVoter, kVoter, kVoter, {}}, loses_pins});
    while (const std::optional<World> world = frontier_.Next()) {
      if (const ReaderHarm harm = HarmIn(*world); harm != ReaderHarm::kNone) return harm;
      for (int who = 0; who < kValidators; ++who) Step(*world, who);
    }
    return ReaderHarm::kNone;
  }

 private:
  bool Has(ReaderClause clause) const { return without_ != clause; }

  void Reach(World world) {
    std::ranges::sort(world.validators);
    frontier_.Add(world);
  }

  void Step(const World& world, int who) {
    const auto step = [&](const auto& change) {
      World next = world;
      change(next.validators[who]);
      Reach(next);
    };
    step([](Validator& one) { one.marker = true; });
    step([](Validator& one) { one.pin = one.pin || one.marker; });
    step([this](Validator& one) {
      one.report = one.report || (one.marker && (one.pin || !Has(kReportAwaitsPin)));
      one.answer = one.answer || (one.marker && (one.pin || !Has(kReadAwaitsPin)));
    });
    step([&](Validator& one) {
      if (world.loses_pins) {
        one.pin = false;
      } else {
        one.vote = one.marker = false;
        one.blank = one.pin;
      }
      one.marker_at_start = one.marker;
    });
    if (!world.loses_pins) return;
    step([this](Validator& one) {
      one.pin = false;
      one.marker_at_start = one.marker && Has(kPinCoversHealing);
    });
  }

  ReaderHarm HarmIn(const World& world) const {
    if (world.Count(&Validator::report) < kQuorum &&
        world.Count(&Validator::answer) < (Has(kQuorumOfPins) ? kQuorum : kQuorum - 1))
      return ReaderHarm::kNone;
    const auto lacks = [](const Validator& one) { return !one.vote && !one.marker; };
    if (world.Count(lacks) >= kQuorum && world.Count([&](const Validator& one) {
          return lacks(one) && !one.blank;
        }) >= kLeastNotBlank)
      return ReaderHarm::kTakenBackUnasked;
    // A fresh read that has waited for the pins in vain goes by what they hold.
    const auto allows_less = [this](const Validator& one) {
      return !one.pin && !(one.marker_at_start && Has(kPinCoversStart));
    };
    return world.loses_pins && world.Count(allows_less) >= kQuorum ? ReaderHarm::kStaleRead
                                                                   : ReaderHarm::kNone;
  }

  const std::optional<ReaderClause> without_;
  Frontier<World> frontier_;
};

}  // namespace

ReaderHarm SearchReaders(std::optional<ReaderClause> without) {
  return ReaderSearch(without).Run();
}

}  // namespace tallyfold::agreement_model
