#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/cards/card.h"
#include "rpc/cards/roll.h"

namespace tallyfold {

// What has become of the members since the network's files were written. It proves itself.
struct News {
  std::vector<std::string> handovers;  // Encoded, and in order.
  std::vector<Card> cards;
};

// The handovers, and the newest genuine cards of the members. A card outranks the member's entry in
// the network's files. Any thread may call it.
class CardBook {
 public:
  CardBook(ValidatorSet founders, std::vector<Member> entries);

  const Hash& ledger() const { return ledger_; }
  // Cards of keys that leave the list are kept, so that listing one again revives no certificate.
  void List(std::vector<Member> entries, std::optional<Member> own = {});
  // Ignores a card that is not newer, not genuine or not of a listed key, or renames a validator.
  bool Learn(const Card& card);
  // Also ignores a handover that does not follow the last. Gives what it has taken.
  News Learn(const News& news);
  // Takes a verified chain, if it is longer than the book's.
  bool Adopt(MemberChain chain);
  // From now on, `keep` is given whatever is taken of any news. Call it before the book is shared.
  void KeepWith(std::function<void(const News&)> keep) { keep_ = std::move(keep); }
  // For a reader of what was stored long ago, which asks nobody. Call it before the book is shared.
  void SetOffline() { is_offline_ = true; }
  bool is_offline() const { return is_offline_; }
  // Counts the cards and handovers that it has taken.
  std::uint64_t changes() const;
  MemberChain chain() const;
  Epoch epoch() const;

  // Its serial is zero if there is none.
  Card Find(const PublicKey& key, Card::Kind kind = Card::Kind::kOwn) const;
  std::vector<Card> OwnCards() const;
  // A validator's card that lists a follower with this certificate.
  std::optional<Card> IntroductionOf(std::string_view certificate) const;
  // These give addresses and certificates as the cards have them.
  // A validator that is in no file has neither until its card is known.
  Roll CurrentRoll() const;
  std::vector<Member> Members() const { return CurrentRoll().present; }
  Endpoint Current(Endpoint endpoint) const;

  // Whether a client should look for this member's card again. It says so once a second at most.
  bool TakeTurnToSeek(const std::string& name);

  // A question offers up to two cards, and says which epoch and serials the asker has. The
  // answer has newer ones, as far as they fit, beginning with the card of the member named `first`.
  std::string Question(std::span<const Card> offered, std::string_view first) const;
  Result<std::string> Answer(std::string_view question);
  // Gives the answerer's epoch, if that was earlier than the question's.
  std::optional<Epoch> TakeAnswer(std::string_view answer);
  // Goes in place of a question, to a member that is only in that epoch, and so may know nobody who
  // is in a later one. It has the next handovers, and is answered with the epoch that they led to.
  std::string Notice(Epoch known) const;

 private:
  // A card's kind, and enough of its key to ask for it by.
  using Label = std::pair<Card::Kind, std::uint64_t>;
  static Label LabelOf(const PublicKey& key, Card::Kind kind);

  bool LearnHandover(std::string_view encoded);
  std::string HandoversAfterLocked(Epoch known) const;
  void CallRollLocked();
  const Card* FindLocked(const PublicKey& key, Card::Kind kind) const;
  void ApplyLocked(const Member& member, Endpoint& endpoint) const;

  const Hash ledger_;
  std::function<void(const News&)> keep_;
  bool is_offline_ = false;
  mutable std::mutex mutex_;  // Guards everything below.
  std::vector<Member> entries_;
  std::optional<Member> own_;
  MemberChain chain_;
  Roll roll_;
  std::multimap<Label, Card> cards_;
  std::map<std::string, std::chrono::steady_clock::time_point> seek_at_;
  std::uint64_t changes_ = 0;
};

// As its newest known card has it, if it has a book.
inline Endpoint Current(const Endpoint& endpoint) {
  return endpoint.cards ? endpoint.cards->Current(endpoint) : endpoint;
}

}  // namespace tallyfold
