#include "rpc/cards/card_book.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

// A stranger chooses these, and each may cost a check of its signature.
constexpr std::size_t kMostOffered = 2;
// A question is one frame, and so are an answer's cards.
constexpr std::size_t kMostBytes = 30 << 10;
// These stand where a card has its kind.
constexpr char kHandoverKind = 2;
constexpr char kEpochKind = 3;
// Stands where a question has its count of cards.
constexpr char kNoticeMark = 0x7f;

std::string EpochItem(Epoch epoch) {
  std::string item(1, kEpochKind), out;
  PutVarint(item, Number(epoch));
  PutBytes(out, item);
  return out;
}

bool MaySign(const Member& member, Card::Kind kind) {
  return member.key && member.signs_cards &&
         (kind == Card::Kind::kOwn || member.role == Role::kValidator);
}

}  // namespace

CardBook::CardBook(ValidatorSet founders, std::vector<Member> entries)
    : ledger_(founders.ledger), chain_(std::move(founders)) {
  List(std::move(entries));
}

void CardBook::List(std::vector<Member> entries, std::optional<Member> own) {
  // A book that held itself would never be freed.
  for (Member& member : entries) member.endpoint.cards = nullptr;
  if (own) own->endpoint.cards = nullptr;
  const std::lock_guard lock(mutex_);
  entries_ = std::move(entries);
  own_ = std::move(own);
  CallRollLocked();
}

void CardBook::CallRollLocked() {
  roll_ = CallRoll(entries_, own_, chain_, [this](const PublicKey& key) {
    const Card* const card = FindLocked(key, Card::Kind::kOwn);
    return card != nullptr ? card->name : "";
  });
}

bool CardBook::Learn(const Card& card) {
  const std::lock_guard lock(mutex_);
  const auto signs = [&](const Member& one) {
    return one.key == card.key && MaySign(one, card.kind);
  };
  const Card* const known = FindLocked(card.key, card.kind);
  // A leaver's first card tells a member that has restarted how to reach it. It signs no more.
  if (std::ranges::none_of(roll_.present, signs) &&
      (known != nullptr || std::ranges::none_of(roll_.leavers, signs))) {
    return false;
  }
  if (card.serial <= (known != nullptr ? known->serial : 0) || !card.IsGenuine(ledger_))
    return false;
  const std::string_view name = known != nullptr ? known->name : std::string_view();
  const bool renames = card.name != name;
  // Operators remove a validator by its name, so a thief of its key must not change that.
  if (renames && !name.empty() && chain_.newest().PlaceOf(card.key)) return false;
  std::erase_if(cards_, [known](const auto& entry) { return &entry.second == known; });
  cards_.emplace(LabelOf(card.key, card.kind), card);
  if (renames) CallRollLocked();
  ++changes_;
  return true;
}

News CardBook::Learn(const News& news) {
  News taken;
  for (const std::string& handover : news.handovers) {
    if (LearnHandover(handover)) taken.handovers.push_back(handover);
  }
  for (const Card& card : news.cards) {
    if (Learn(card)) taken.cards.push_back(card);
  }
  if (keep_) keep_(taken);
  return taken;
}

bool CardBook::LearnHandover(std::string_view encoded) {
  const Result<Handover> handover = DecodeHandover(encoded);
  // Its signatures take too long to check under the lock.
  MemberChain longer = chain();
  if (!handover.ok() || handover->record.epoch != Next(longer.epoch())) return false;
  return longer.Add(*handover).ok() && Adopt(std::move(longer));
}

bool CardBook::Adopt(MemberChain chain) {
  const std::lock_guard lock(mutex_);
  if (chain.epoch() <= chain_.epoch()) return false;
  chain_ = std::move(chain);
  CallRollLocked();
  ++changes_;
  return true;
}

MemberChain CardBook::chain() const {
  const std::lock_guard lock(mutex_);
  return chain_;
}

Epoch CardBook::epoch() const {
  const std::lock_guard lock(mutex_);
  return chain_.epoch();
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
  // A validator that has been away since this one was a follower still lists it.
  for (const auto& [label, card] : cards_) {
    if (card.kind == Card::Kind::kOwn && card.content == certificate &&
        HasRetired(chain_, card.key))
      return std::nullopt;
  }
  for (const Member& member : roll_.present) {
    if (!MaySign(member, Card::Kind::kFollowers)) continue;
    const Card* const card = FindLocked(*member.key, Card::Kind::kFollowers);
    if (card != nullptr && card->Introduces(hash)) return *card;
  }
  return std::nullopt;
}

Roll CardBook::CurrentRoll() const {
  const std::lock_guard lock(mutex_);
  Roll roll = roll_;
  for (Member& member : roll.present) ApplyLocked(member, member.endpoint);
  for (Member& member : roll.leavers) ApplyLocked(member, member.endpoint);
  return roll;
}

Endpoint CardBook::Current(Endpoint endpoint) const {
  const std::lock_guard lock(mutex_);
  for (const Member& member : roll_.present) {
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
  out += kHandoverKind;
  PutFixed64(out, 0);
  PutVarint(out, Number(chain_.epoch()));
  const auto is_first = [&](const Member& member) { return member.endpoint.name == first; };
  const std::size_t start = std::ranges::find_if(roll_.present, is_first) - roll_.present.begin();
  for (std::size_t i = 0; i < roll_.present.size() && out.size() < kMostBytes; ++i) {
    const Member& member = roll_.present[(start + i) % roll_.present.size()];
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
  if (question.starts_with(kNoticeMark)) {
    // A stranger may send it, so the first handover that is of no use ends it.
    Reader reader(question.substr(1));
    for (bool is_new = true; is_new;) {
      const std::string_view item = reader.ReadBytes();
      is_new = item.starts_with(kHandoverKind) && LearnHandover(item.substr(1));
    }
    return EpochItem(epoch());
  }
  Reader reader(question);
  const std::size_t offered = reader.ReadCount();
  if (offered > kMostOffered) reader.Fail();
  for (std::size_t i = 0; i < offered; ++i) {
    TF_ASSIGN(const Card card, Card::Decode(reader.ReadBytes()));
    Learn(card);
  }
  std::string answer;
  std::optional<Epoch> known;
  const std::lock_guard lock(mutex_);
  while (!reader.done()) {
    const auto kind = static_cast<Card::Kind>(reader.ReadByte());
    auto [next, end] = cards_.equal_range({kind, reader.ReadFixed64()});
    const std::uint64_t serial = reader.ReadVarint();
    if (static_cast<char>(kind) == kHandoverKind) known = Epoch{serial};
    for (; next != end && answer.size() + kMaxCardBytes <= kMostBytes; ++next) {
      if (next->second.serial > serial) PutBytes(answer, next->second.Encode());
    }
  }
  TF_TRY(reader.Finish("a question about cards"));
  if (!known) return answer;
  return (*known > chain_.epoch() ? EpochItem(chain_.epoch()) : HandoversAfterLocked(*known)) +
         answer;
}

std::string CardBook::Notice(Epoch known) const {
  const std::lock_guard lock(mutex_);
  return kNoticeMark + HandoversAfterLocked(known);
}

std::string CardBook::HandoversAfterLocked(Epoch known) const {
  std::string handovers;
  for (; known < chain_.epoch() && handovers.size() < kMostBytes; known = Next(known)) {
    PutBytes(handovers, kHandoverKind + EncodeHandover(chain_.HandoverInto(Next(known))));
  }
  return handovers;
}

std::optional<Epoch> CardBook::TakeAnswer(std::string_view answer) {
  std::optional<Epoch> answerers;
  News news;
  for (Reader reader(answer); !reader.done();) {
    const std::string_view item = reader.ReadBytes();
    if (item.starts_with(kHandoverKind)) {
      news.handovers.emplace_back(item.substr(1));
    } else if (item.starts_with(kEpochKind)) {
      answerers = Epoch{Reader(item.substr(1)).ReadVarint()};
    } else if (Result<Card> card = Card::Decode(item); card.ok()) {
      news.cards.push_back(*std::move(card));
    }
  }
  Learn(news);
  return answerers;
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
