#include "rpc/cards/card_book.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

// A stranger chooses these, and each may cost a check of its signature.
constexpr std::size_t kMostOffered = 2;
// A question or an answer is one frame.
constexpr std::size_t kMostBytes = 30 << 10;

bool MaySign(const Member& member, Card::Kind kind) {
  return member.key && member.signs_cards &&
         (kind == Card::Kind::kOwn || member.role == Role::kValidator);
}

}  // namespace

CardBook::CardBook(const Hash& ledger, std::vector<Member> members) : ledger_(ledger) {
  List(std::move(members));
}

void CardBook::List(std::vector<Member> members) {
  // A book that held itself would never be freed.
  for (Member& member : members) member.endpoint.cards = nullptr;
  const std::lock_guard lock(mutex_);
  members_ = std::move(members);
}

void CardBook::Learn(const Card& card) {
  const std::lock_guard lock(mutex_);
  const auto member = std::ranges::find(members_, std::optional(card.key), &Member::key);
  if (member == members_.end() || !MaySign(*member, card.kind)) return;
  const Card* const known = FindLocked(card.key, card.kind);
  if (card.serial <= (known != nullptr ? known->serial : 0) || !card.IsGenuine(ledger_)) return;
  std::erase_if(cards_, [known](const auto& entry) { return &entry.second == known; });
  cards_.emplace(LabelOf(card.key, card.kind), card);
  ++changes_;
}

std::uint64_t CardBook::changes() const {
  const std::lock_guard lock(mutex_);
  return changes_;
}

Card CardBook::Find(const PublicKey& key, Card::Kind kind) const {
  const std::lock_guard lock(mutex_);
  const Card* const card = FindLocked(key, kind);
  return card != nullptr ? *card : Card();
}

std::vector<Card> CardBook::OwnCards() const {
  const std::lock_guard lock(mutex_);
  std::vector<Card> cards;
  for (const auto& [label, card] : cards_) {
    if (card.kind == Card::Kind::kOwn) cards.push_back(card);
  }
  return cards;
}

std::optional<Card> CardBook::IntroductionOf(std::string_view certificate) const {
  const Hash hash = Sha256(certificate);
  const std::lock_guard lock(mutex_);
  for (const Member& member : members_) {
    if (!MaySign(member, Card::Kind::kFollowers)) continue;
    const Card* const card = FindLocked(*member.key, Card::Kind::kFollowers);
    if (card != nullptr && card->Introduces(hash)) return *card;
  }
  return std::nullopt;
}

std::vector<Member> CardBook::Members() const {
  const std::lock_guard lock(mutex_);
  std::vector<Member> members = members_;
  for (Member& member : members) ApplyLocked(member, member.endpoint);
  return members;
}

Endpoint CardBook::Current(Endpoint endpoint) const {
  const std::lock_guard lock(mutex_);
  for (const Member& member : members_) {
    if (member.endpoint.name == endpoint.name) ApplyLocked(member, endpoint);
  }
  return endpoint;
}

bool CardBook::TakeTurnToSeek(const std::string& name) {
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  if (now < seek_at_[name]) return false;
  seek_at_[name] = now + std::chrono::seconds(1);
  return true;
}

std::string CardBook::Question(std::span<const Card> offered, std::string_view first) const {
  TF_CHECK(offered.size() <= kMostOffered);
  std::string out;
  PutVarint(out, offered.size());
  for (const Card& card : offered) PutBytes(out, card.Encode());
  const std::lock_guard lock(mutex_);
  const auto is_first = [&](const Member& member) { return member.endpoint.name == first; };
  const std::size_t start = std::ranges::find_if(members_, is_first) - members_.begin();
  for (std::size_t i = 0; i < members_.size() && out.size() < kMostBytes; ++i) {
    const Member& member = members_[(start + i) % members_.size()];
    for (const Card::Kind kind : {Card::Kind::kOwn, Card::Kind::kFollowers}) {
      if (!MaySign(member, kind)) continue;
      const Card* const known = FindLocked(*member.key, kind);
      PutByte(out, static_cast<std::uint8_t>(kind));
      PutFixed64(out, LabelOf(*member.key, kind).second);
      PutVarint(out, known != nullptr ? known->serial : 0);
    }
  }
  return out;
}

Result<std::string> CardBook::Answer(std::string_view question) {
  Reader reader(question);
  const std::size_t offered = reader.ReadCount();
  if (offered > kMostOffered) reader.Fail();
  for (std::size_t i = 0; i < offered; ++i) {
    TF_ASSIGN(const Card card, Card::Decode(reader.ReadBytes()));
    Learn(card);
  }
  std::string answer;
  const std::lock_guard lock(mutex_);
  while (!reader.done()) {
    const auto kind = static_cast<Card::Kind>(reader.ReadByte());
    auto [next, end] = cards_.equal_range({kind, reader.ReadFixed64()});
    const std::uint64_t serial = reader.ReadVarint();
    for (; next != end && answer.size() + kMaxCardBytes <= kMostBytes; ++next) {
      if (next->second.serial > serial) PutBytes(answer, next->second.Encode());
    }
  }
  TF_TRY(reader.Finish("a question about cards"));
  return answer;
}

void CardBook::TakeAnswer(std::string_view answer) {
  for (Reader reader(answer); !reader.done();) {
    if (const Result<Card> card = Card::Decode(reader.ReadBytes()); card.ok()) Learn(*card);
  }
}

CardBook::Label CardBook::LabelOf(const PublicKey& key, Card::Kind kind) {
  return {kind, Reader(key.view()).ReadFixed64()};
}

const Card* CardBook::FindLocked(const PublicKey& key, Card::Kind kind) const {
  for (auto [next, end] = cards_.equal_range(LabelOf(key, kind)); next != end; ++next) {
    if (next->second.key == key) return &next->second;
  }
  return nullptr;
}

void CardBook::ApplyLocked(const Member& member, Endpoint& endpoint) const {
  if (!MaySign(member, Card::Kind::kOwn)) return;
  const Card* const card = FindLocked(*member.key, Card::Kind::kOwn);
  if (card == nullptr) return;
  endpoint.address = card->address;
  endpoint.certificate = card->content;
}

}  // namespace tallyfold
