#pragma once

// A finite model of agreement, healing (A1 to A13) and changes of validators (epochs.h), small
// enough to search completely. It shares only protocol/lead.h with the node, and leaves out
// halting, permits, fetching and timing.
//
// - A reply goes straight to its collector, which may act on it at any later time. So grants,
//   votes, reports and answers all outlive their sender's restart. A lost message is a step that is
//   not taken.
// - Each term has its own stub, which never has to stop. A dead stub is one that takes no steps.
// - A certificate, an acknowledgement and a stale read each happen as soon as they can. So a
//   follower may have committed every certificate, and a reader may have begun at any moment.
// - Boot ids are not stored: a restart voids the first-round answers that carried the old one. So a
//   run may have any number of restarts and lost disks.
// - An old image is any well-formed disk, which includes every earlier durable state.
// - A pin is written with each commit of a healed validator, as the node writes it before it
// reports
//   the commit. The model of copies has the moment in between.
// - One validator's key may be started again elsewhere, while its old process runs on as one more
//   validator. The two count as lost until every other validator has stored the new one's seat.
//   Hearing of a seat and storing it are one step.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tallyfold::agreement_model {

inline constexpr int kMostValidators = 8;  // Or seven and a twin.
inline constexpr int kMostTerms = 3;
inline constexpr int kMostVersions = 3;
inline constexpr int kMostHealers = 2;
// The stubs' canvasses come first, and then the healers'.
inline constexpr int kCanvasses = kMostTerms + kMostHealers;

// Each is a part of the rules that a model can leave out, to show that it is needed.
enum class Clause : std::uint8_t {
  kSecondRound,           // A8: a healer closes the highest term, in a second round.
  kHealerBootIds,         // A8: its rounds need the same boot ids.
  kAdoptTerm,             // A8: it adopts the highest term,
  kAdoptBlocks,           //     the blocks of the highest term,
  kReplaceOwnVote,        //     even over its own older votes,
  kReachCommit,           //     and the highest commit point.
  kPassOnAdopted,         // A8, A3: answers and grants include adopted blocks.
  kNoVotes,               // A8: until it has healed it gives no votes,
  kNoReports,             //     no commit reports,
  kNoReads,               //     and no answers to fresh reads.
  kSecondGrants,          // A3: a stub asks twice,
  kStubBootIds,           //     and needs the same boot ids.
  kReportsOwnTerm,        // A6: a report counts only in the reporter's own term,
  kReportsOnceWon,        //     and only once that term has been won.
  kBlankHealers,          // A9: enough of a healer's quorum are not blank,
  kBlankStubs,            //     and enough of a stub's.
  kFenceAboveInherited,   // A11: a fence leaves the inherited blocks outside it.
  kSeatsInHealing,        // A12: a healer counts no superseded process,
  kSeatsInGrants,         //     nor does a stub that claims,
  kSeatsInVotes,          //     nor one that certifies,
  kAdoptSeats,            //     and a healer learns the seats.
  kStoreSeats,            //     Seats outlast a restart.
  kSeatBeforeGrants,      //     A healer leaves no term open that was granted without its seat.
  kAskFollowers,          // A8: a healer reaches what a follower holds.
  kBlankBehindPin,        // A13: a disk that is behind its pin is blank,
  kHealUpToPin,           //     and heals only from a quorum that accounts for the pin,
  kVotesMeetPin,          //     which their votes do too,
  kPinNamesBlock,         //     but only for the same block.
  kShortLead,             // A2: a validator votes only so far beyond its commit point,
  kPassLead,              // A16: and one that rejoins commits that far beyond a quorum's logs.
  kHealedTell,            //     Only those that have healed tell it of theirs,
  kJoinsTheirTerm,        //     and only while they are at the term that it joins,
  kStubHearsSeat,         //     whose stub has heard of its seat.
  kThirdRound,            // A8: those who closed a term for a healer all had it closed at once.
  kOnlyValidCloses,       // M1: an invalid change ends no epoch.
  kReadyList,             // M2: a change waits until enough of its list are not blank,
  kNothingAbove,          //     and its epoch certifies nothing above it.
  kCommitBeforeClosing,   // M3: a validator closes only what it has committed,
  kCloseUnhealed,         //     healed or not,
  kClosingInPin,          //     keeps the closing in its pin,
  kCertificateInPin,      //     with the certificate,
  kSilentOnceClosed,      //     and counts in no other quorum of the epoch.
  kQuorumOfClosings,      //     Only a quorum of closings opens the next.
  kOwnEpoch,              // M4: a validator counts only in the epoch that it is in.
  kHandoverInPin,         // M5: it keeps the handover in its pin,
  kHealOnEntering,        //     heals again,
  kKeepSeats,             //     and keeps the seats,
  kKeepBlank,             //     its blankness,
  kKeepBlocks,            //     and its logged blocks.
  kAddedIsBlank,          //     An added key is blank.
  kHealersFloor,          //     A healer reaches the change's version,
  kStubsFloor,            //     and a stub begins above it.
  kNewEpochAcknowledges,  // M6: the old epoch does not acknowledge the change,
  kRemovedStay,           //     and its validators stay until the new one has.
  kForgetfulIsLost,       // M8: a key whose pin forgot a closing is lost, even if it has healed.
};
inline constexpr Clause kFirstClauseOfChanges = Clause::kOnlyValidCloses;
// Takes a name such as "second-round".
std::optional<Clause> ClauseNamed(std::string_view name);
std::vector<std::string_view> ClauseNames();

// With these, the numbers of validators, terms and versions follow, and every validator has a pin.
struct Changes {
  std::vector<std::string> lists;  // Each epoch's validators, such as "abcd" and "abce".
  std::string epochs;              // Each term's epoch, such as "001".
  int first = 1;           // The version of the first change. Each other directly follows the last.
  int pin_losses = 0;      // Pins that are lost with their disks in a whole run.
  bool lingering = false;  // An epoch's stubs go on after its handover.
  bool prompt = false;     // Everyone enters an epoch as soon as its handover exists.
  bool swift = false;      // Those with sound disks then heal at once, too.
  bool onward = false;     // An epoch goes on past the ordinary block that took a change's place.
};

struct Options {
  int validators = 4;
  int terms = 2;
  int versions = 1;
  int healers = 1;  // Validators that are part-way through their rounds at once. Any may wait.
  std::optional<int> lost;    // Validators that are lost at once. By default, fewer than a third.
  std::optional<int> losses;  // Disks that are lost in a whole run. By default, any number.
  bool images = false;        // Old images as well as empty disks.
  bool restarts = false;      // Restarts with an intact disk, which drop a term that is not synced.
  bool extra = false;         // A round may take more answers than a quorum.
  bool begun = false;         // Term 1 has been won at the start, and orders any change.
  bool forks_only = false;    // Acknowledgements and reads are left out.
  bool fences = false;      // Each term's fence is checked against the earlier terms' certificates.
  bool twin = false;        // A key may be in two processes. It needs `forks_only`.
  bool superseded = false;  // At the start the newer has healed, and every validator knows.
  bool settled = false;   // At the start a, b and c have acknowledged version 1. It needs `begun`.
  bool follower = false;  // Every healer hears a follower that holds every certificate.
  bool pins = false;      // Validators keep pins, which outlast their disks.
  int unpinned = 0;       // The first so many do not, as if whole machines were put back.
  // A quorum, lost validators included, must keep each term that was won, each certified block and
  // each acknowledged commit. That fails many steps before a client could be harmed.
  bool promises = false;
  // With one, a healer may rejoin an open term (A16), and votes lead commits by at most this much.
  // Without, validators heal only by rounds, and vote as far ahead as they like.
  int lead = 0;
  Changes changes;
  std::optional<Clause> without;
};

// Terms are doubled in a validator: 2T is stub T's term, and 2T + 1 says that T is closed. A block
// is named by its version and its undoubled term, since a stub orders one chain. Arrays start at
// version 1 and at term 1.
using Log = std::array<std::uint8_t, kMostVersions>;

enum class Heard : std::uint8_t { kNot, kOnce, kCounted };

enum class Process : std::uint8_t { kOnly, kNewer, kOlder };

struct Validator {
  std::uint8_t term = 0;
  std::uint8_t synced_term = 0;  // Kept only if there are restarts.
  std::uint8_t commit = 0;
  Log log{};
  std::array<bool, kMostVersions> withheld{};  // Adopted, in a model that does not pass those on.
  bool blank = false;
  bool keeps_pin = false;
  std::uint8_t pin = 0;
  bool healed = true;
  bool lost = false;         // Known only to the checker.
  std::uint8_t canvass = 0;  // Its own as a healer, or 0.
  Process process = Process::kOnly;
  bool knows_seat = false;                // The newer process's.
  std::uint8_t granted_without_seat = 0;  // The last such term, while that process heals.

  std::uint8_t absent = 0;  // A bit for each epoch whose list lacks it.
  std::uint8_t epoch = 0;
  bool closed = false;
  std::uint8_t kept = 0;      // A bit for each certified version that it logged in an ended epoch.
  std::uint8_t had_left = 0;  // How many epochs it ever closed or left. Known only to the checker.

  // What others hold from it, which a restart does not take back.
  std::array<std::array<bool, kMostVersions>, kMostTerms> voted{};
  std::array<std::uint8_t, kMostTerms> reported{};
  // A bit for each epoch in which it answered a reader below this acknowledged version.
  std::array<std::uint8_t, kMostVersions> denied{};
  bool sent_closing = false;  // Of the newest epoch.
  std::array<Heard, kCanvasses> heard{};
};

struct Canvass {
  std::uint8_t epoch = 0;  // A healer's.
  std::uint8_t joins = 0;  // The term that it asks about, if it rejoins. `commit` then counts logs.
  bool second = false;
  std::uint8_t closing = 0;
  // The answers that count, merged.
  std::uint8_t term = 0;
  std::uint8_t commit = 0;
  Log log{};
  std::uint8_t kept = 0;
  std::uint8_t not_blank = 0;
  bool knows_seat = false;
};

// A chain has one bit for each version, which tells apart two blocks on one parent.
using Chain = std::uint8_t;
inline Chain Prefix(int chain, int version) {
  return static_cast<Chain>(chain & ((1 << version) - 1));
}
inline bool Agree(Chain one, Chain other, int version) { return Prefix(one ^ other, version) == 0; }

struct Stub {
  bool won = false;
  std::uint8_t base = 0;
  Chain chain = 0;
  bool knows_seat = false;
  // These two are kept only if there are fences.
  std::uint8_t fence = 0;
  std::uint8_t certified = 0;
};

enum class Violation : std::uint8_t {
  kNone,
  kFork,
  kStaleRead,
  kCommitLost,
  kFalseFence,
  kFalsePin,
  kBrokenPromise,
  kDeadlock
};
std::string_view ViolationName(Violation violation);

// It is only bytes, with no padding, so it is sorted and hashed as such.
struct State {
  std::array<Validator, kMostValidators> validators{};
  std::array<Canvass, kCanvasses> canvasses{};
  std::array<Stub, kMostTerms> stubs{};
  std::uint8_t certified = 0;
  Chain chain = 0;
  std::uint8_t acknowledged = 0;
  std::uint8_t losses = 0;  // Kept only if they are bounded.
  std::uint8_t pin_losses = 0;
  std::uint8_t handovers = 0;
  Violation violation = Violation::kNone;
};

struct Step {
  enum class Kind : std::uint8_t {
    kGrant,      // `who` grants term `number`.
    kConfirm,    // `who` grants it a second time.
    kWin,        // Stub `number` wins, and orders `chain` after what it inherits.
    kVote,       // `who` votes for `version` in term `number`.
    kCommit,     // `who` commits `version`.
    kHear,       // `who` hears term `number`'s bulletin.
    kAsk,        // `who` begins to heal.
    kJoin,       // `who` tells stub `number` its seat, and begins to ask about that term.
    kAnswer,     // `who` answers validator `number`.
    kHeal,       // `who` adopts what it has heard.
    kNextRound,  // Canvass `number` ends its first round.
    kGiveUp,     // Canvass `number` starts again.
    kRestart,
    kWipe,
    kImage,  // `who` gets a disk with the doubled term `number`, commit point `version` and `log`.
    kTwin,   // `who` starts again on a copy of its disk, and its old process goes on.
    kTell,   // `who` hears of the newer process's seat.
    kClose,
    kHandOver,  // Someone assembles the newest epoch's closings.
    kEnter,     // `who` takes the handover that ends its epoch.
  };
  Kind kind{};
  int who = 0;
  int number = 0;
  int version = 0;
  Chain chain = 0;
  Log log{};
  bool loses_pin = false;  // With its disk.
};
// Such as "a votes t1 v1".
std::string Describe(const Step& step);

class Model {
 public:
  explicit Model(Options options);

  const Options& options() const { return options_; }
  // Every step within the bounds, whether or not a given state allows it.
  const std::vector<Step>& steps() const { return steps_; }
  State Initial() const;
  // Returns false if the rules refuse the step, and the state is then unspecified.
  bool Apply(State& state, const Step& step) const;

 private:
  Options options_;
  std::vector<Step> steps_;
};

}  // namespace tallyfold::agreement_model
