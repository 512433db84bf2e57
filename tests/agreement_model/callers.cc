#include "agreement_model/callers.h"

#include <algorithm>
#include <array>

#include "agreement_model/frontier.h"

namespace tallyfold::agreement_model {
namespace {

using enum CallerClause;

constexpr int kFounders = 4;
constexpr int kQuorum = 3;
constexpr std::uint8_t kSecond = 5;
constexpr std::uint8_t kPromised = 2 * kSecond;

enum class Stage : std::uint8_t { kDown, kListening, kVoting, kEntered };

struct Founder {
  Stage stage = Stage::kDown;
  std::uint8_t ticks_left = 0;
  bool is_called = false;

  friend auto operator<=>(const Founder&, const Founder&) = default;
};

struct World {
  std::array<Founder, kFounders> founders{};
  std::uint8_t ticks_to_call = 0;
};

class CallerSearch {
 public:
  explicit CallerSearch(std::optional<CallerClause> without) : without_(without) {}

  bool Run() {
    for (std::uint8_t wait = kPromised + interval(); wait > 0; --wait) Reach({{Started()}, wait});
    while (const std::optional<World> world = frontier_.Next()) {
      const auto voters = std::ranges::count(world->founders, Stage::kVoting, &Founder::stage);
      if (voters >= kQuorum) return true;
      Tick(*world);
      for (int who = 0; who < kFounders; ++who) Advance(*world, who, voters + 1 >= kQuorum);
    }
    return false;
  }

 private:
  bool Has(CallerClause clause) const { return without_ != clause; }
  std::uint8_t interval() const { return Has(kCallsOften) ? 1 : kSecond; }

  Founder Started() const {
    const std::uint8_t ticks = Has(kListensForCall) ? kPromised + 2 : kPromised;
    return {Stage::kListening, Has(kListens) ? ticks : std::uint8_t{0}};
  }

  void Reach(World world) {
    std::ranges::sort(world.founders);
    frontier_.Add(world);
  }

  void Advance(World world, int who, bool completes_quorum) {
    Founder& founder = world.founders[who];
    if (founder.stage == Stage::kDown) {
      founder = Started();
    } else if (founder.stage == Stage::kListening &&
               (founder.ticks_left == 0 || completes_quorum)) {
      founder = {Stage::kVoting, 0, founder.is_called};
    }
    Reach(world);
  }

  void Tick(World world) {
    const bool calls = --world.ticks_to_call == 0;
    if (calls) world.ticks_to_call = interval();
    for (Founder& founder : world.founders) {
      if (founder.is_called && Has(kPushesHandovers)) founder = {Stage::kEntered};
      founder.is_called = calls && founder.stage != Stage::kDown;
      if (founder.ticks_left > 0) --founder.ticks_left;
    }
    Reach(world);
  }

  const std::optional<CallerClause> without_;
  Frontier<World> frontier_;
};

}  // namespace

bool EndedEpochCommits(std::optional<CallerClause> without) { return CallerSearch(without).Run(); }

}  // namespace tallyfold::agreement_model
