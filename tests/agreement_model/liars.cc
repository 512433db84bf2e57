#include "agreement_model/liars.h"

#include <algorithm>
#include <array>
#include <utility>

#include "agreement_model/frontier.h"
#include "base/check.h"

namespace tallyfold::agreement_model {
namespace {

using enum LiarClause;

constexpr int kValidators = 4;
constexpr int kQuorum = 3;
constexpr int kMostTerms = 3;
constexpr std::array<unsigned, 5> kQuorums = {0b0111, 0b1011, 0b1101, 0b1110, 0b1111};

// A vote is twice its term plus its block, or 0. A set of votes, or of blocks, has a bit for each.
using Vote = std::uint8_t;
constexpr int TermOf(Vote vote) { return vote / 2; }
constexpr unsigned kBothBlocks = 0b11;

enum class Round : std::uint8_t { kNone, kGranted, kInRoll };

struct Word {
  bool given = false;
  Vote vote = 0;
  bool healed = false;

  friend auto operator<=>(const Word&, const Word&) = default;
};

struct Validator {
  std::uint8_t term = 0;  // Doubled, as in model.h.
  Vote logged = 0;
  bool lost = false;
  std::uint8_t sent = 0;
  Round round = Round::kNone;  // Of this process, for the last term.
  Word pledge;

  Word word() const { return {true, logged, !lost}; }
  friend auto operator<=>(const Validator&, const Validator&) = default;
};

struct World {
  std::array<Validator, kValidators> validators;
  std::uint8_t allowed = 0;    // The votes that some warrant allows.
  std::uint8_t certified = 0;  // Blocks.
  bool has_roll = false;
};

using Words = std::array<Word, kValidators>;

class Search {
 public:
  Search(int terms, std::optional<LiarClause> without) : last_(terms), without_(without) {}

  LiarFinding Run() {
    Add({});
    while (const std::optional<World> world = frontier_.Next()) {
      if (finding_.forks) break;
      for (int who = 0; who < kValidators; ++who) {
        Grant(*world, who);
        Pledge(*world, who);
        CastVotes(*world, who);
        Fail(*world, who);
        Rejoin(*world, who);
      }
      CallRoll(*world);
      for (const unsigned quorum : kQuorums) {
        for (int term = 1; term < last_; ++term) WinAtOnce(*world, quorum, term);
        ShowWarrant(*world, quorum);
        for (int who = 0; who < kValidators; ++who) Heal(*world, quorum, who);
      }
    }
    finding_.states = frontier_.states();
    return finding_;
  }

 private:
  bool Has(LiarClause clause) const { return without_ != clause; }
  static bool In(unsigned set, int member) { return (set >> member & 1) != 0; }

  // Validators differ only in their names, and the last term needs only one warrant.
  void Add(World world) {
    const unsigned in_last_term = world.allowed >> (2 * last_);
    finding_.forks |= world.certified != 0 && (world.certified | in_last_term) == kBothBlocks;
    finding_.inherits |= world.certified != 0 && in_last_term != 0;
    for (Validator& validator : world.validators) {
      const bool is_left_out = world.has_roll && validator.round != Round::kInRoll;
      if (in_last_term != 0 || is_left_out || validator.pledge.given)
        validator.round = Round::kNone;
      if (in_last_term != 0) validator.pledge = {};
    }
    std::ranges::sort(world.validators);
    frontier_.Add(world);
  }

  static Words WordsOf(const World& world, unsigned quorum) {
    Words words;
    for (int who = 0; who < kValidators; ++who) {
      if (In(quorum, who)) words[who] = world.validators[who].word();
    }
    return words;
  }

  static int HighestTerm(const Words& words) {
    return TermOf(std::ranges::max(words, {}, &Word::vote).vote);
  }

  // The blocks that may be taken over: both if it makes no difference, and none if it is open.
  unsigned Choose(const Words& words, bool counts) {
    const int term = HighestTerm(words);
    if (term == 0) return kBothBlocks;
    std::array<int, 2> holders{};
    int unheard = 0;
    int forgetful = 0;
    for (const Word& word : words) {
      if (!word.given) {
        ++unheard;
      } else if (TermOf(word.vote) == term) {
        ++holders[word.vote % 2];
      } else if (!word.healed && Has(kAllowForLosses)) {
        forgetful = kValidators - kQuorum;
      }
    }
    if (holders[0] == 0 || holders[1] == 0) return holders[0] > 0 ? 0b01 : 0b10;
    const auto may_be_certified = [&](int block) {
      return counts && holders[block] + unheard + forgetful >= kQuorum;
    };
    if (may_be_certified(0) && may_be_certified(1)) {
      finding_.stays_open |= unheard == 0 || forgetful == 0;
      return 0;
    }
    if (may_be_certified(0) || may_be_certified(1)) return may_be_certified(0) ? 0b01 : 0b10;
    return kBothBlocks;
  }

  void Allow(World world, int term, const Words& words) {
    world.allowed |= (Has(kCheckWarrant) ? Choose(words, Has(kCountRivals)) : kBothBlocks)
                     << (2 * term);
    Add(world);
  }

  void WinAtOnce(World world, unsigned quorum, int term) {
    for (int who = 0; who < kValidators; ++who) {
      if (!In(quorum, who)) continue;
      if (world.validators[who].term > 2 * term) return;
      world.validators[who].term = static_cast<std::uint8_t>(2 * term);
    }
    Allow(world, term, WordsOf(world, quorum));
  }

  void Grant(World world, int who) {
    Validator& validator = world.validators[who];
    if (validator.term >= 2 * last_) return;
    validator.term = static_cast<std::uint8_t>(2 * last_);
    if (validator.round == Round::kNone) validator.round = Round::kGranted;
    if (!Has(kSignRoll)) validator.round = Round::kInRoll;
    Add(world);
  }

  // A roll that is dropped changes nothing, so one is enough. One of boot ids could name a process
  // that has yet to grant.
  void CallRoll(World world) {
    if (std::exchange(world.has_roll, true)) return;
    for (Validator& validator : world.validators) {
      if (validator.round == Round::kGranted || !Has(kSecretTickets))
        validator.round = Round::kInRoll;
    }
    if (std::ranges::count(world.validators, Round::kInRoll, &Validator::round) >= kQuorum)
      Add(world);
  }

  void Pledge(World world, int who) {
    Validator& validator = world.validators[who];
    if (validator.round != Round::kInRoll || validator.term != 2 * last_) return;
    validator.pledge = validator.word();
    Add(world);
  }

  void ShowWarrant(const World& world, unsigned quorum) {
    Words words;
    for (int who = 0; who < kValidators; ++who) {
      if (!In(quorum, who)) continue;
      words[who] = world.validators[who].pledge;
      if (!words[who].given) return;
    }
    Allow(world, last_, words);
  }

  void CastVotes(const World& before, int who) {
    for (Vote vote = 2; TermOf(vote) < last_; ++vote) {
      World world = before;
      Validator& validator = world.validators[who];
      if (!In(world.allowed, vote) || validator.lost || validator.term > 2 * TermOf(vote) ||
          TermOf(validator.logged) == TermOf(vote)) {
        continue;
      }
      validator.term = static_cast<std::uint8_t>(2 * TermOf(vote));
      validator.logged = vote;
      validator.sent |= 1 << vote;
      const auto has_voted = [vote](const Validator& one) { return In(one.sent, vote); };
      if (std::ranges::count_if(world.validators, has_voted) >= kQuorum) {
        world.certified |= 1 << (vote % 2);
      }
      Add(world);
    }
  }

  // An old image holds any vote that the validator has sent, or none, and is not blank.
  void Fail(World world, int who) {
    Validator& validator = world.validators[who];
    validator.round = Round::kNone;
    validator.lost = true;
    if (std::ranges::count_if(world.validators, &Validator::lost) > 1) return;
    for (Vote vote = 0; TermOf(vote) <= last_; ++vote) {
      if (vote != 0 && !In(validator.sent, vote)) continue;
      validator.logged = vote;
      validator.term = static_cast<std::uint8_t>(2 * TermOf(vote));
      Add(world);
    }
  }

  void Heal(World world, unsigned quorum, int who) {
    Validator& healer = world.validators[who];
    if (!healer.lost || !In(quorum, who)) return;
    std::uint8_t closing = 0;
    for (int other = 0; other < kValidators; ++other) {
      if (In(quorum, other)) closing = std::max(closing, world.validators[other].term);
    }
    for (int other = 0; other < kValidators; ++other) {
      if (In(quorum, other) && closing != 0) world.validators[other].term = closing | 1;
    }
    const Words words = WordsOf(world, quorum);
    const int term = HighestTerm(words);
    const unsigned blocks = Choose(words, Has(kHealersCount));
    const Vote own = healer.logged;
    healer.lost = false;
    for (int block = 0; block < 2; ++block) {
      if (!In(blocks, block)) continue;
      healer.logged = term > TermOf(own) ? static_cast<Vote>(2 * term + block) : own;
      Add(world);
    }
  }

  // The others are its only quorum. The stub's answer costs a liar nothing.
  void Rejoin(World world, int who) {
    Validator& healer = world.validators[who];
    if (!healer.lost || (healer.sent != 0 && Has(kRejoinsBeyond))) return;
    const std::uint8_t term = world.validators[(who + 1) % kValidators].term;
    for (const Validator& other : world.validators) {
      if (&other != &healer && other.term != term) return;
    }
    if (Has(kRejoinsInTerm)) healer.term = std::max(healer.term, term);
    healer.lost = false;
    Add(world);
  }

  const int last_;
  const std::optional<LiarClause> without_;
  Frontier<World> frontier_;
  LiarFinding finding_;
};

}  // namespace

LiarFinding SearchLiars(int terms, std::optional<LiarClause> without) {
  TF_CHECK(terms <= kMostTerms);
  return Search(terms, without).Run();
}

}  // namespace tallyfold::agreement_model
