#pragma once

// Watches every message and every answer to a client, and keeps the first broken promise.
//
//   A1  A validator signs one header for each version and term.
//   A2  Whatever it has voted, granted or reported is on its disk after any crash.
//   A3  It grants each term once. A stub orders one block for each version and term.
//   P2  All certificates lie on one chain, and every header on it is the model's.
//   A4  A node commits only what is certified.
//   A6  An acknowledged transaction is where its receipt says, and a quorum had committed it.
//   A7  A fresh read is no older than any acknowledgement before it, and equals the model.
//   A8  A validator votes, reports and answers reads only after a quorum has answered its second
//       round, and each of those had moved past the term that it named.
//   A11 No fence voids a certificate of the history that goes on.
//   A12 A validator that has listed a seat, and voted for a later block, keeps it until a loss.
//   M2  An epoch's validators vote for nothing above its change, and its stubs order nothing there.
//   M3  A validator closes once, and then gives no vote, grant or answer in that epoch.
//   M4  Every handover is at the model's change.
//   M6  Only a later epoch acknowledges a change.
//
// The rules about terms hold in each epoch by itself. Members go by their links.

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/check.h"
#include "protocol/seats.h"
#include "protocol/wire.h"
#include "replica/replica.h"
#include "replica/voting/vote_log.h"
#include "sim/ledger_model.h"

namespace tallyfold::sim {

// Of the record's validators. The genesis must list every replica with its key.
std::vector<NodeId> LinksOf(const Genesis& genesis, const MemberRecord& record);

// Any thread may call it.
class Oracle {
 public:
  Oracle(const Genesis& genesis, const KeyValues& opening_state);

  void Observe(NodeId from, const wire::Message& message, Epoch epoch = {});
  void NoteStart(NodeId validator);
  // The validator has lost durable data, so its earlier promises no longer bind it.
  void NoteLoss(NodeId validator);
  // It has lost its vote log, and so the seats. Its other promises still bind it.
  void NoteLostSeats(NodeId validator);
  // It has been seen serving, so any loss is over.
  // It may order what it likes. The certificates that it shows must still be of one history.
  void NoteLiar(NodeId stub);
  void NoteHealed(NodeId validator);
  // A second process with its key reported holding this version, which counts for A6 alone.
  void NoteReportOfTwin(NodeId validator, Version version);
  // Its disk may lose data at any time from now on.
  void Excuse(NodeId validator);
  // It executes wrongly from now on, so it may vote again for another header once it is mended.
  void NoteWrongExecution(NodeId validator);

  // The operators give up the later versions. It no longer watches the validators that hold them.
  void GiveUpAbove(Version version, const std::set<NodeId>& holders);

  void CheckVoteLog(NodeId validator, const replica::VoteRecord& found);
  void CheckCommitted(NodeId node, const Header& header);
  void CheckAcknowledged(const Submission& submission, const Acknowledgement& acknowledgement);
  // Reads `keys`, with their proofs, and the version's transactions. Errors are passed on.
  Status CheckSnapshot(NodeId node, const Snapshot& snapshot, const std::vector<std::string>& keys);
  // The same with no proofs, which is far quicker. The records must be there.
  Status CheckContents(NodeId node, const Snapshot& snapshot, const std::vector<std::string>& keys);
  // Unnumbered transactions and whole blocks, which no sequence protects.
  void CheckOrderedAtMostOnce(std::string_view transaction);
  // A numbered transaction whose only sender was told that it was out of order.
  void CheckNeverRan(std::string_view transaction);

  template <typename... Arguments>
  void Report(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const std::lock_guard lock(mutex_);
    Violate(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  Status verdict() const;

  const KeyValues& opening_state() const { return opening_state_; }
  Version certified() const;
  Version acknowledged() const;
  Header HeaderAt(Version version) const;
  std::vector<std::string> Keys() const;
  Term highest_term() const;
  // Those that have lost data, and have not healed since.
  std::set<NodeId> lost() const;
  // The latest that a process of the validator has taken.
  wire::Seat SeatOf(NodeId validator) const;
  // Whether every validator must by now have stored a later seat of that validator's.
  bool IsRetired(NodeId validator, const wire::Seat& seat) const;

 private:
  using Turn = std::pair<Epoch, Term>;

  struct List {
    std::vector<NodeId> links;
    Version floor{};

    std::size_t quorum() const { return links.size() * 2 / 3 + 1; }
    bool Has(NodeId link) const { return std::ranges::count(links, link) > 0; }
  };

  struct Validator {
    std::map<std::pair<Version, Turn>, Header> votes;
    Turn granted;
    std::uint64_t granted_nonce = 0;
    Version reported{};       // The highest commit point since its last loss.
    Version ever_reported{};  // Before it too.
    bool lost = false;
    // The last in which a quorum has answered a second round of this process.
    std::optional<Epoch> speaks_in = Epoch{0};
    bool only_rejoined = false;          // That round closed no term (A16).
    std::pair<Turn, Version> last_vote;  // Of any of its processes, whatever they have lost.
    std::pair<Turn, Version> last_vote_before_start;
    bool wrong = false;
    bool excused = false;
    Seats listed;  // By this process, when no block above `listed_at` had been ordered.
    Version listed_at{};
    Seats stored;
    Epoch seats_of{};
    std::map<Epoch, Header> closed;
  };

  struct SecondRound {
    NodeId healer{};
    std::optional<Term> raise_to;  // None if it rejoins.
    std::set<NodeId> answered;
  };

  // These need mutex_.
  void Violate(std::string what);
  void ObserveBulletin(const wire::Bulletin& bulletin);
  void ObserveCertificate(const Certificate& certificate);
  void ObserveBallot(NodeId from, const wire::Ballot& ballot);
  void ObserveGrant(NodeId from, const wire::Grant& grant);
  void ObserveAsk(NodeId from, const wire::Ask& ask);
  void ObserveAnswer(NodeId from, const wire::Answer& answer);
  void ObserveClosing(NodeId from, const Handover& closing);
  void ObserveHandover(const Handover& handover);
  bool ExpectOpen(NodeId from, std::string_view deed);
  const List& list() const { return lists_.at(Number(epoch_)); }
  wire::Seating ByLink(wire::Seating seating) const;
  void ObserveSeats(NodeId from, std::span<const wire::Seating> all);
  void ExpectHealed(NodeId validator, std::string_view deed);
  void NoteReport(NodeId from, CommitPoint committed);
  bool IsOnChain(const Header& header) const;

  const Genesis& genesis_;
  const KeyValues opening_state_;
  mutable std::mutex mutex_;  // Guards everything below.
  LedgerModel model_;
  std::map<Hash, BlockPointer> blocks_;
  std::vector<List> lists_;  // By epoch, as the model's changes made them.
  Epoch epoch_{};            // Of the message in hand.
  std::map<std::pair<Turn, Version>, Hash> orders_;
  // These three are by nonce.
  std::map<std::uint64_t, wire::Claim> claims_;
  std::map<std::uint64_t, SecondRound> second_rounds_;
  std::set<std::uint64_t> asked_of_the_healed_;
  std::map<std::string, std::size_t, std::less<>> times_ordered_;
  std::vector<Validator> validators_;  // With room for every other member.
  std::optional<NodeId> liar_;
  std::set<NodeId> unwatched_;
  std::map<Term, Version> certified_by_term_;  // The highest.
  Seats taken_;
  Version highest_ordered_{};
  Term highest_term_{};
  Version acknowledged_{};
  Status verdict_;
};

}  // namespace tallyfold::sim
