#include "agreement_model/kept_permits.h"

#include <algorithm>
#include <array>

#include "agreement_model/frontier.h"

namespace tallyfold::agreement_model {
namespace {

using enum PermitClause;

constexpr int kFounders = 4;
constexpr int kNewcomer = 4;
constexpr int kQuorum = 3;
constexpr int kLeastNotBlank = 2;
constexpr int kMostLosses = 3;

using List = std::array<int, kFounders>;
using Quorum = std::array<int, kQuorum>;

enum class Held : std::uint8_t { kNothing, kChange, kPayment };
enum class Permit : std::uint8_t { kNone, kGiven, kLedToClose };

struct Validator {
  Held held = Held::kNothing;
  Permit permit = Permit::kNone;
  bool blank = true;
  bool entered = false;
  bool healed = false;
};

struct World {
  std::array<Validator, kFounders + 1> validators{};
  bool adds_key = false;
  bool has_handover = false;
  bool has_paid = false;
  bool has_permits = false;
  std::uint8_t losses = 0;

  List NewList() const { return {0, 1, 2, adds_key ? kNewcomer : 3}; }
  int Count(const auto& members, const auto& is) const {
    return static_cast<int>(
        std::ranges::count_if(members, is, [this](int who) { return validators[who]; }));
  }
};

constexpr List kOldList = {0, 1, 2, 3};
constexpr Validator kCloser{.held = Held::kChange, .blank = false};

bool HoldsChange(const Validator& one) { return one.held >= Held::kChange; }
bool HoldsPayment(const Validator& one) { return one.held == Held::kPayment; }

class PermitSearch {
 public:
  explicit PermitSearch(std::optional<PermitClause> without) : without_(without) {}

  PermitHarm Run() {
    for (const bool adds_key : {false, true}) frontier_.Add({{kCloser}, adds_key});
    while (const std::optional<World> world = frontier_.Next()) {
      can_move_ = false;
      for (int who = 0; who <= kNewcomer; ++who) {
        Close(*world, who);
        Enter(*world, who);
        Lose(*world, who);
      }
      for (const int absent : world->NewList()) Meet(*world, absent);
      GivePermits(*world);
      if (gives_up_) return PermitHarm::kGivesUpUnasked;
      if (!can_move_ && world->has_permits && !world->has_paid && !world->adds_key &&
          world->losses == 0)
        return PermitHarm::kNeedsPermitsTwice;
    }
    return PermitHarm::kNone;
  }

 private:
  bool Has(PermitClause clause) const { return without_ != clause; }

  // For a step that needs no operator and no fault.
  void Move(const World& world) {
    can_move_ = true;
    frontier_.Add(world);
  }

  void Close(World world, int who) {
    Validator& one = world.validators[who];
    const int closers = world.Count(kOldList, HoldsChange);
    const bool is_led = one.permit != Permit::kNone && Has(kChangeIsTarget);
    if (who == kNewcomer || one.entered || HoldsChange(one) || closers < (is_led ? 1 : 2)) return;
    one.held = Held::kChange;
    if (one.permit != Permit::kNone) one.permit = Permit::kLedToClose;
    world.has_handover = world.has_handover || closers + 1 >= kQuorum;
    Move(world);
  }

  void Enter(World world, int who) {
    Validator& one = world.validators[who];
    if (!world.has_handover || one.entered || (who == kNewcomer && !world.adds_key)) return;
    one.entered = true;
    if (one.permit != Permit::kLedToClose || !Has(kKeepsPermit) ||
        (world.adds_key && Has(kUnlessKeyIsAdded)))
      one.permit = Permit::kNone;
    Move(world);
  }

  // The first founder has an image from when it had closed.
  void Lose(World world, int who) {
    if (!world.has_paid || ++world.losses > kMostLosses) return;
    world.validators[who] = who == 0 ? kCloser : Validator{};
    world.validators[who].blank = true;
    world.has_permits = false;
    frontier_.Add(world);
  }

  void GivePermits(World world) {
    const List asked = world.Count(kOldList, &Validator::entered) > 0 ? world.NewList() : kOldList;
    if (world.has_permits || world.Count(asked, HoldsPayment) > 0) return;
    world.has_permits = true;
    for (const int who : asked) {
      if (world.validators[who].blank) world.validators[who].permit = Permit::kGiven;
    }
    frontier_.Add(world);
  }

  void Meet(World world, int absent) {
    Quorum quorum{};
    std::ranges::remove_copy(world.NewList(), quorum.begin(), absent);
    if (world.Count(quorum, &Validator::entered) < kQuorum) return;
    for (const int who : quorum) Heal(world, who, quorum);
    if (world.Count(quorum, &Validator::healed) < kQuorum || world.Count(quorum, HoldsPayment) > 0)
      return;
    if (world.Count(world.NewList(), HoldsPayment) > 0) gives_up_ = true;
    for (const int who : quorum) world.validators[who].held = Held::kPayment;
    world.has_paid = true;
    Move(world);
  }

  void Heal(World world, int who, const Quorum& quorum) {
    Validator& one = world.validators[who];
    const bool suffices = kQuorum - world.Count(quorum, &Validator::blank) >= kLeastNotBlank;
    if (one.healed || (!suffices && (!one.blank || one.permit == Permit::kNone))) return;
    one.held = world.Count(quorum, HoldsPayment) > 0 ? Held::kPayment : Held::kChange;
    one.blank = false;
    one.healed = suffices;
    one.permit = Permit::kNone;
    Move(world);
  }

  const std::optional<PermitClause> without_;
  Frontier<World> frontier_;
  bool can_move_ = false;
  bool gives_up_ = false;
};

}  // namespace

PermitHarm SearchKeptPermits(std::optional<PermitClause> without) {
  return PermitSearch(without).Run();
}

}  // namespace tallyfold::agreement_model
