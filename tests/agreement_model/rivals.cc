#include "agreement_model/rivals.h"

#include <algorithm>
#include <array>

#include "agreement_model/frontier.h"

namespace tallyfold::agreement_model {
namespace {

using enum RivalClause;

constexpr int kValidators = 4;
constexpr int kQuorum = 3;

enum class Stage : std::uint8_t { kBelow, kAtTerm, kClosed };
// How far a validator has got in one stub's campaign. Only kAskedAgain may give a second grant.
enum class Reply : std::uint8_t { kNone, kAnswered, kGranted, kAskedAgain, kCounted };
enum class Heard : std::uint8_t { kNot, kOnce, kTwice };

struct Voter {
  Stage stage = Stage::kBelow;
  bool lost = false;
  bool entered = true;  // The stubs' epoch.
  bool lists = true;    // The first stub. Everyone lists the second.
  Heard by_healer = Heard::kNot;
  std::array<Reply, 2> replies{};

  friend auto operator<=>(const Voter&, const Voter&) = default;
};

struct World {
  std::array<Voter, kValidators> voters{};
  std::array<bool, 2> claims{};
  std::array<bool, 2> won{};
  bool was_listed = true;  // The first stub was, by a quorum, at the start.
  bool healer_closes = false;
  Stage healer_adopts = Stage::kBelow;

  int Count(const auto& is) const { return static_cast<int>(std::ranges::count_if(voters, is)); }
  int CountReplies(int stub, Reply least) const {
    return Count([=](const Voter& voter) { return voter.replies[stub] >= least; });
  }
  int CountHeard(Heard least) const {
    return Count([=](const Voter& voter) { return voter.by_healer >= least; });
  }
};

enum class Setting : std::uint8_t { kEmptiedDisks, kListsDiffer, kNewEpoch };

class RivalSearch {
 public:
  RivalSearch(std::optional<RivalClause> without, Setting setting)
      : without_(without),
        lists_differ_(setting == Setting::kListsDiffer),
        new_epoch_(setting == Setting::kNewEpoch) {}

  RivalFinding Run() {
    for (int listing = lists_differ_ ? 0 : kValidators; listing <= kValidators; ++listing) {
      World world{.claims = {!lists_differ_, true}, .was_listed = listing >= kQuorum};
      for (int i = listing; i < kValidators; ++i) world.voters[i].lists = false;
      for (Voter& voter : world.voters) voter.entered = !new_epoch_;
      Reach(world);
    }
    while (const std::optional<World> next = frontier_.Next()) {
      if (harm_ != RivalHarm::kNone) break;
      const World& world = *next;
      for (int stub = 0; stub < 2; ++stub) StepStub(world, stub);
      for (int i = 0; i < kValidators; ++i) {
        if (!world.voters[i].entered) {
          Enter(world, i);
          if (Has(kOwnEpoch)) continue;
        }
        for (int stub = 0; stub < 2; ++stub) ReplyToStub(world, i, stub);
        lists_differ_ ? Unlist(world, i) : Empty(world, i);
        AnswerHealer(world, i);
      }
    }
    return {harm_, frontier_.states()};
  }

 private:
  bool Has(RivalClause clause) const { return without_ != clause; }

  void Reach(World world) {
    std::ranges::sort(world.voters);
    frontier_.Add(world);
  }

  void StepStub(World world, int stub) {
    if (world.won[stub]) return;
    if (!world.claims[stub]) {
      world.claims[stub] = world.CountReplies(stub, Reply::kAnswered) >= kQuorum;
      return Reach(world);
    }
    if (world.CountReplies(stub, Reply::kCounted) >= kQuorum) {
      if (world.won[1 - stub]) harm_ = RivalHarm::kTwoWinners;
      if (stub == 0 && world.Count(&Voter::lists) < kQuorum) harm_ = RivalHarm::kUnlistedWins;
      world.won[stub] = true;
      return Reach(world);
    }
    // It puts the second question, or puts it afresh.
    if (world.CountReplies(stub, Reply::kGranted) < kQuorum) return;
    for (Voter& voter : world.voters) {
      if (voter.replies[stub] >= Reply::kGranted) voter.replies[stub] = Reply::kAskedAgain;
    }
    Reach(world);
  }

  void ReplyToStub(World world, int index, int stub) {
    Voter& voter = world.voters[index];
    Reply& reply = voter.replies[stub];
    const bool lists = stub != 0 || voter.lists;
    if (!lists && Has(world.claims[stub] ? kListedGrants : kListedAnswers)) return;
    if (!world.claims[stub]) {
      reply = Reply::kAnswered;
    } else if (reply == Reply::kAskedAgain && voter.stage == Stage::kAtTerm) {
      reply = Reply::kCounted;
    } else if (voter.stage <= (Has(kHigherTerm) ? Stage::kBelow : Stage::kAtTerm)) {
      if (stub == 0 && !world.was_listed) harm_ = RivalHarm::kUnlistedDisturbs;
      voter.stage = Stage::kAtTerm;
      reply = std::max(reply, Has(kSecondGrants) ? Reply::kGranted : Reply::kCounted);
    }
    Reach(world);
  }

  // After a grant, this is a restart, whose healing ends the term.
  void Unlist(World world, int index) {
    if (world.voters[index].replies[0] >= Reply::kGranted) return;
    world.voters[index].lists = false;
    Reach(world);
  }

  // The earlier epoch may have left it any term, even one with the bytes that the stubs claim.
  void Enter(World world, int index) {
    world.voters[index].entered = true;
    for (const Stage stage : {Stage::kBelow, Stage::kAtTerm, Stage::kClosed}) {
      world.voters[index].stage = stage;
      Reach(world);
    }
  }

  // Second grants that it has sent still count.
  void Empty(World world, int index) {
    Voter& voter = world.voters[index];
    if (!voter.lost && world.Count(&Voter::lost) > 0) return;
    for (Reply& reply : voter.replies) {
      if (reply != Reply::kCounted && Has(kBootIds)) reply = Reply::kNone;
    }
    voter.stage = Stage::kBelow;
    voter.lost = true;
    voter.entered = !new_epoch_;  // Its pin may have gone too.
    EndHealing(world);
    Reach(world);
  }

  void AnswerHealer(World world, int index) {
    if (world.Count(&Voter::lost) == 0) return;
    Voter& voter = world.voters[index];
    if (world.CountHeard(Heard::kOnce) < kQuorum) {
      voter.by_healer = Heard::kOnce;
      if (voter.stage != Stage::kBelow) world.healer_closes = Has(kHealerCloses);
    } else if (voter.by_healer == Heard::kOnce) {
      voter.by_healer = Heard::kTwice;
      if (world.healer_closes) voter.stage = Stage::kClosed;
      if (Has(kHealerCloses)) world.healer_adopts = std::max(world.healer_adopts, voter.stage);
    }
    if (world.CountHeard(Heard::kTwice) >= kQuorum) {
      Voter& healer = *std::ranges::find_if(world.voters, &Voter::lost);
      healer.stage = std::max(healer.stage, world.healer_adopts);
      healer.lost = false;
      EndHealing(world);
    }
    Reach(world);
  }

  static void EndHealing(World& world) {
    for (Voter& voter : world.voters) voter.by_healer = Heard::kNot;
    world.healer_closes = false;
    world.healer_adopts = Stage::kBelow;
  }

  const std::optional<RivalClause> without_;
  const bool lists_differ_;
  const bool new_epoch_;
  Frontier<World> frontier_;
  RivalHarm harm_ = RivalHarm::kNone;
};

}  // namespace

RivalFinding SearchRivalClaims(std::optional<RivalClause> without) {
  return RivalSearch(without, Setting::kEmptiedDisks).Run();
}

RivalFinding SearchStubLists(std::optional<RivalClause> without) {
  return RivalSearch(without, Setting::kListsDiffer).Run();
}

RivalFinding SearchRivalsInNewEpoch(std::optional<RivalClause> without) {
  return RivalSearch(without, Setting::kNewEpoch).Run();
}

}  // namespace tallyfold::agreement_model
