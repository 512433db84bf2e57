#include "sim/oracle.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "base/text.h"

namespace tallyfold::sim {

std::vector<NodeId> LinksOf(const Genesis& genesis, const MemberRecord& record) {
  std::vector<NodeId> links;
  links.reserve(record.validators.size());
  for (const PublicKey& key : record.validators) {
    links.push_back(
        genesis.peers->Select([&](auto& entry) { return entry.replica_key == key; }).at(0));
  }
  return links;
}

Oracle::Oracle(const Genesis& genesis, const KeyValues& opening_state)
    : genesis_(genesis),
      opening_state_(opening_state),
      model_(opening_state, ModelSha256(genesis.ledger_id), genesis.ValidatorsHash()),
      lists_(1),
      validators_(Number(genesis.Follower(genesis.followers))) {
  for (std::size_t i = 0; i < genesis.validators.size(); ++i)
    lists_[0].links.push_back(Genesis::Validator(i));
}

void Oracle::Observe(NodeId from, const wire::Message& message, Epoch epoch) {
  const std::lock_guard lock(mutex_);
  if (unwatched_.contains(from)) return;
  if (Number(epoch) >= lists_.size()) {
    return Violate(fmt::format("M4: {} is in epoch {}, which no change began",
                               genesis_.Describe(from), Number(epoch)));
  }
  epoch_ = epoch;
  if (const auto* bulletin = std::get_if<wire::Bulletin>(&message)) {
    ObserveBulletin(*bulletin);
  } else if (const auto* claim = std::get_if<wire::Claim>(&message)) {
    claims_[claim->nonce] = *claim;
    highest_term_ = std::max(highest_term_, claim->term);
  } else if (const auto* ballot = std::get_if<wire::Ballot>(&message)) {
    if (!list().Has(from)) {
      return Violate(fmt::format("A1: {} sent a ballot", genesis_.Describe(from)));
    }
    if (ExpectOpen(from, "sent a ballot")) ObserveBallot(from, *ballot);
  } else if (const auto* grant = std::get_if<wire::Grant>(&message)) {
    if (ExpectOpen(from, "answered a claim")) ObserveGrant(from, *grant);
  } else if (const auto* ask = std::get_if<wire::Ask>(&message)) {
    ObserveAsk(from, *ask);
  } else if (const auto* answer = std::get_if<wire::Answer>(&message)) {
    if (list().Has(from) && ExpectOpen(from, "answered")) ObserveAnswer(from, *answer);
  } else if (const auto* closing = std::get_if<wire::Closing>(&message)) {
    ObserveClosing(from, closing->closing);
  } else if (const auto* told = std::get_if<wire::Handovers>(&message)) {
    for (const Handover& handover : told->handovers) ObserveHandover(handover);
  }
}

void Oracle::NoteStart(NodeId validator) {
  const std::lock_guard lock(mutex_);
  Validator& known = validators_.at(Number(validator));
  known.speaks_in.reset();
  known.listed = {};
  known.last_vote_before_start = known.last_vote;
  std::erase_if(second_rounds_,
                [&](const auto& round) { return round.second.healer == validator; });
}

void Oracle::NoteLiar(NodeId stub) {
  const std::lock_guard lock(mutex_);
  liar_ = stub;
}

void Oracle::NoteHealed(NodeId validator) {
  const std::lock_guard lock(mutex_);
  validators_.at(Number(validator)).lost = false;
}

void Oracle::NoteLoss(NodeId validator) {
  const std::lock_guard lock(mutex_);
  Validator& known = validators_.at(Number(validator));
  known = {.ever_reported = known.ever_reported,
           .lost = true,
           .speaks_in = known.speaks_in,
           .only_rejoined = known.only_rejoined,
           .last_vote = known.last_vote,
           .last_vote_before_start = known.last_vote_before_start,
           .wrong = known.wrong,
           .excused = known.excused,
           .closed = known.closed};
}

void Oracle::NoteReportOfTwin(NodeId validator, Version version) {
  const std::lock_guard lock(mutex_);
  Validator& known = validators_.at(Number(validator));
  known.ever_reported = std::max(known.ever_reported, version);
}

void Oracle::NoteLostSeats(NodeId validator) {
  const std::lock_guard lock(mutex_);
  validators_.at(Number(validator)).stored = {};
}

void Oracle::Excuse(NodeId validator) {
  const std::lock_guard lock(mutex_);
  validators_.at(Number(validator)).excused = true;
}

void Oracle::NoteWrongExecution(NodeId validator) {
  const std::lock_guard lock(mutex_);
  validators_.at(Number(validator)).wrong = true;
}

void Oracle::GiveUpAbove(Version version, const std::set<NodeId>& holders) {
  const std::lock_guard lock(mutex_);
  LedgerModel kept(opening_state_, ModelSha256(genesis_.ledger_id), genesis_.ValidatorsHash());
  while (kept.history().tip() < version) {
    kept.Apply(*blocks_.at(model_.history().header(Next(kept.history().tip())).block));
  }
  model_ = std::move(kept);
  while (lists_.back().floor > version) lists_.pop_back();
  acknowledged_ = std::min(acknowledged_, version);
  for (auto& [term, certified] : certified_by_term_) certified = std::min(certified, version);
  // Old images, unlike permits, let terms be used again.
  orders_.clear();
  unwatched_ = holders;
  for (const NodeId holder : holders) {
    if (Number(holder) >= validators_.size()) continue;
    Validator& known = validators_.at(Number(holder));
    known.excused = true;
    // Its reports are not seen, so it is taken to hold whatever is acknowledged.
    known.ever_reported = Version{UINT64_MAX};
  }
}

void Oracle::CheckVoteLog(NodeId validator, const replica::VoteRecord& found) {
  const std::lock_guard lock(mutex_);
  const Validator& known = validators_.at(Number(validator));
  if (known.excused) return;
  const std::string name = genesis_.Describe(validator);
  const Turn found_turn{found.epoch, found.term};
  if (found_turn < known.granted) {
    Violate(
        fmt::format("A3: {} forgot that it granted term {}", name, Number(known.granted.second)));
  }
  const Version committed = found.committed ? found.committed->header.version : Version{0};
  for (const auto& [key, header] : known.votes) {
    const auto [version, turn] = key;
    const Term term = turn.second;
    // A handover voids the votes that a superseded term left above its change.
    if (turn.first < found.epoch && version > lists_.at(Number(turn.first) + 1).floor) continue;
    const auto logged = found.voted.find(version);
    const bool kept = logged != found.voted.end() &&
                      (logged->second.term > term ||
                       (logged->second.term == term && logged->second.block->hash == header.block));
    if (version > committed && (!kept || found_turn < turn)) {
      Violate(fmt::format("A2: {} forgot its vote for version {} in term {}", name, Number(version),
                          Number(term)));
    }
  }
}

void Oracle::CheckCommitted(NodeId node, const Header& header) {
  const std::lock_guard lock(mutex_);
  if (!IsOnChain(header)) {
    Violate(fmt::format("A4: {} committed a version {} that is not the certified one",
                        genesis_.Describe(node), Number(header.version)));
  }
}

void Oracle::CheckAcknowledged(const Submission& submission,
                               const Acknowledgement& acknowledgement) {
  const std::lock_guard lock(mutex_);
  const Version version = acknowledgement.version;
  acknowledged_ = std::max(acknowledged_, version);
  std::size_t holders = 0;
  bool is_held = false;
  for (const List& list : std::views::reverse(lists_)) {
    holders = std::ranges::count_if(list.links, [&](NodeId link) {
      return validators_[Number(link)].ever_reported >= version;
    });
    is_held = holders >= list.quorum();
    if (is_held || list.floor <= version) break;
  }
  if (!is_held || version > model_.history().tip()) {
    return Violate(fmt::format("A6: version {} was acknowledged when {} validators held it",
                               Number(version), holders));
  }
  if (acknowledgement.receipts.size() != submission.transactions.size() ||
      (submission.whole_block_after &&
       model_.history().block(version).records.transactions != submission.transactions)) {
    return Violate(fmt::format("A6: version {} is not what was submitted", Number(version)));
  }
  for (std::size_t i = 0; i < submission.transactions.size(); ++i) {
    const Receipt& receipt = acknowledgement.receipts[i];
    const BlockRecords& records =
        model_.history().block(std::min(receipt.version, version)).records;
    if (receipt.version > version || receipt.index >= records.transactions.size() ||
        records.transactions[receipt.index] != submission.transactions[i] ||
        *DecodeVerdict(records.outcomes[receipt.index]) != receipt.verdict()) {
      Violate(fmt::format("A6: a false receipt for index {} of version {}", receipt.index,
                          Number(receipt.version)));
    }
  }
}

Status Oracle::CheckSnapshot(NodeId node, const Snapshot& snapshot,
                             const std::vector<std::string>& keys) {
  const Version version = snapshot.header().version;
  CheckCommitted(node, snapshot.header());
  const std::vector<std::string_view> views(keys.begin(), keys.end());
  TF_ASSIGN(const std::vector<Value> values, snapshot.Get(views));
  TF_ASSIGN(const std::vector<StateProof> proofs, snapshot.Prove(views));
  const Result<BlockRecords> records = snapshot.Records();

  const std::lock_guard lock(mutex_);
  if (!verdict_.ok()) return verdict_;
  const Model& history = model_.history();
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (values[i] != history.Get(version, keys[i]) ||
        proofs[i] != history.Prove(version, keys[i])) {
      Violate(fmt::format("P4: {} gave a wrong value or proof of {} at version {}",
                          genesis_.Describe(node), Quote(keys[i]), Number(version)));
    }
  }
  if (records.ok() && *records != history.block(version).records) {
    Violate(fmt::format("P4: {} gave wrong records of version {}", genesis_.Describe(node),
                        Number(version)));
  }
  // A floor's own records may be gone.
  return records.status().code() == Code::kPruned ? Status() : records.status();
}

Status Oracle::CheckContents(NodeId node, const Snapshot& snapshot,
                             const std::vector<std::string>& keys) {
  const Version version = snapshot.header().version;
  CheckCommitted(node, snapshot.header());
  const std::vector<std::string_view> views(keys.begin(), keys.end());
  TF_ASSIGN(const std::vector<Value> values, snapshot.Get(views));
  TF_ASSIGN(const BlockRecords records, snapshot.Records());

  const std::lock_guard lock(mutex_);
  if (!verdict_.ok()) return verdict_;
  const Model& history = model_.history();
  const auto expected = [&](const std::string& key) { return history.Get(version, key); };
  if (records != history.block(version).records ||
      !std::ranges::equal(values, keys, {}, {}, expected)) {
    Violate(fmt::format("P4: {} holds wrong contents of version {}", genesis_.Describe(node),
                        Number(version)));
  }
  return {};
}

void Oracle::CheckOrderedAtMostOnce(std::string_view transaction) {
  const std::lock_guard lock(mutex_);
  const auto found = times_ordered_.find(transaction);
  if (found != times_ordered_.end() && found->second > 1) {
    Violate(fmt::format("{} was ordered {} times", Quote(transaction), found->second));
  }
}

void Oracle::CheckNeverRan(std::string_view transaction) {
  const std::lock_guard lock(mutex_);
  const Sender sender = *SenderOf(transaction);
  const Model& history = model_.history();
  if (history.Get(history.tip(), fmt::format("c/{}", sender.client)) >=
      LedgerModel::Number64(sender.sequence)) {
    Violate(fmt::format("A6: sequence {} of {} was called out of order, and ran", sender.sequence,
                        Quote(sender.client)));
  }
}

Status Oracle::verdict() const {
  const std::lock_guard lock(mutex_);
  return verdict_;
}

Version Oracle::certified() const {
  const std::lock_guard lock(mutex_);
  return model_.history().tip();
}

Version Oracle::acknowledged() const {
  const std::lock_guard lock(mutex_);
  return acknowledged_;
}

Header Oracle::HeaderAt(Version version) const {
  const std::lock_guard lock(mutex_);
  return model_.history().header(version);
}

std::vector<std::string> Oracle::Keys() const {
  const std::lock_guard lock(mutex_);
  return model_.history().Keys();
}

Term Oracle::highest_term() const {
  const std::lock_guard lock(mutex_);
  return highest_term_;
}

std::set<NodeId> Oracle::lost() const {
  const std::lock_guard lock(mutex_);
  std::set<NodeId> lost;
  for (std::size_t i = 0; i < validators_.size(); ++i) {
    if (validators_[i].lost) lost.insert(Genesis::Validator(i));
  }
  return lost;
}

wire::Seat Oracle::SeatOf(NodeId validator) const {
  const std::lock_guard lock(mutex_);
  return taken_.Of(validator).value_or(wire::Seating{}).seat;
}

bool Oracle::IsRetired(NodeId validator, const wire::Seat& seat) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(lists_.back().links, [&](NodeId link) {
    return validators_[Number(link)].stored.IsSuperseded(validator, seat);
  });
}

void Oracle::Violate(std::string what) {
  if (verdict_.ok()) verdict_ = {Code::kInternal, std::move(what)};
}

void Oracle::ObserveBulletin(const wire::Bulletin& bulletin) {
  if (bulletin.block != nullptr) blocks_.emplace(bulletin.head.hash, bulletin.block);
  const auto order = orders_.emplace(std::pair{Turn{epoch_, bulletin.term}, bulletin.head.version},
                                     bulletin.head.hash);
  const bool lies = liar_ == bulletin.stub;
  if (order.first->second != bulletin.head.hash && !lies) {
    Violate(fmt::format("A3: term {} ordered two blocks for version {}", Number(bulletin.term),
                        Number(bulletin.head.version)));
  }
  highest_ordered_ = std::max(highest_ordered_, bulletin.head.version);
  if (bulletin.certificate) ObserveCertificate(*bulletin.certificate);
  if (Number(epoch_) + 1 < lists_.size()) {
    const Version change = lists_[Number(epoch_) + 1].floor;
    if (bulletin.certified >= change && bulletin.head.version > change)
      Violate("M2: a stub ordered a block above a change");
    if (bulletin.acknowledged >= change) Violate("M6: an epoch acknowledged its own change");
  }
  if (bulletin.fence == Fence{} || lies) return;
  for (const auto& [term, version] : certified_by_term_) {
    if (!bulletin.fence.Voids(version, term)) continue;
    Violate(fmt::format("A11: a fence voids version {} of term {}", Number(version), Number(term)));
  }
}

void Oracle::ObserveCertificate(const Certificate& certificate) {
  const Model& history = model_.history();
  Version& highest = certified_by_term_[certificate.term];
  highest = std::max(highest, certificate.header.version);
  std::vector<BlockPointer> path;
  for (wire::BlockId id = wire::IdOf(certificate.header); id.version > history.tip();) {
    path.push_back(blocks_.at(id.hash));
    id = wire::ParentOf(*path.back());
  }
  for (; !path.empty() && path.back()->parent == history.header(history.tip()).block;
       path.pop_back()) {
    model_.Apply(*path.back());
    const Value members = history.Get(history.tip(), "m/members");
    if (members && Number(DecodeMemberRecord(*members)->epoch) == lists_.size()) {
      lists_.push_back({LinksOf(genesis_, *DecodeMemberRecord(*members)), history.tip()});
    }
    const ByteList& transactions = path.back()->transactions;
    for (std::size_t i = 0; i < transactions.size(); ++i) {
      if (!SenderOf(transactions[i])) ++times_ordered_[std::string(transactions[i])];
    }
  }
  const bool is_floor = epoch_ > Epoch{0} && certificate.header.version == list().floor;
  if (certificate.votes.size() < lists_[Number(epoch_) - (is_floor ? 1 : 0)].quorum() ||
      !IsOnChain(certificate.header)) {
    Violate(fmt::format("P2: term {} certified a version {} that is not the model's",
                        Number(certificate.term), Number(certificate.header.version)));
  }
}

void Oracle::ObserveBallot(NodeId from, const wire::Ballot& ballot) {
  Validator& known = validators_.at(Number(from));
  highest_term_ = std::max(highest_term_, ballot.term);
  if (ballot.committed || !ballot.votes.empty()) ExpectHealed(from, "voted or reported");
  if (!ballot.votes.empty() && ballot.votes.back().header.version > known.listed_at) {
    known.stored.Learn(std::exchange(known.listed, {}).List());
  }
  NoteReport(from, ballot.committed);
  for (const auto& [header, signature, held_us] : ballot.votes) {
    const std::pair vote{Turn{epoch_, ballot.term}, header.version};
    if (known.only_rejoined && vote <= known.last_vote_before_start && !known.excused) {
      Violate(fmt::format("A16: {} rejoined, and voted for version {}, which is not past its votes",
                          genesis_.Describe(from), Number(header.version)));
    }
    known.last_vote = std::max(known.last_vote, vote);
    const Header& first =
        known.votes.emplace(std::pair{header.version, Turn{epoch_, ballot.term}}, header)
            .first->second;
    if (first.block != header.block || (first != header && !known.wrong)) {
      Violate(fmt::format("A1: {} voted twice for version {} in term {}", genesis_.Describe(from),
                          Number(header.version), Number(ballot.term)));
    }
    if (Number(epoch_) + 1 < lists_.size() && header.version > lists_[Number(epoch_) + 1].floor &&
        header.validators != model_.history().header(lists_[Number(epoch_) + 1].floor).validators) {
      Violate(fmt::format("M2: {} voted above a change", genesis_.Describe(from)));
    }
    if (Turn{epoch_, ballot.term} < known.granted && !known.excused) {
      Violate(fmt::format("A3: {} voted in term {} after granting term {}", genesis_.Describe(from),
                          Number(ballot.term), Number(known.granted.second)));
    }
  }
}

void Oracle::ObserveGrant(NodeId from, const wire::Grant& grant) {
  Validator& known = validators_.at(Number(from));
  if (grant.granted) ObserveSeats(from, grant.seatings);
  if (!grant.granted || grant.nonce == known.granted_nonce) return;
  const auto [term, nonce, again, badge, roll] = claims_.at(grant.nonce);
  if (again) {
    if (grant.term == term) return;
    return Violate(fmt::format("A3: {} granted term {} again while at term {}",
                               genesis_.Describe(from), Number(term), Number(grant.term)));
  }
  if (Turn{epoch_, term} <= known.granted && !known.excused) {
    Violate(fmt::format("A3: {} granted term {} after term {}", genesis_.Describe(from),
                        Number(term), Number(known.granted.second)));
  }
  known.granted = {epoch_, term};
  known.granted_nonce = grant.nonce;
}

void Oracle::ObserveAsk(NodeId from, const wire::Ask& ask) {
  if (!ask.of_unhealed_too) asked_of_the_healed_.insert(ask.nonce);
  if (ask.seating) taken_.Learn(std::array{ByLink(*ask.seating)});
  if (ask.seating || ask.raise_to)
    second_rounds_.try_emplace(ask.nonce, SecondRound{from, ask.raise_to});
}

void Oracle::ObserveAnswer(NodeId from, const wire::Answer& answer) {
  const Validator& known = validators_.at(Number(from));
  if (answer.committed.value_or(Version{0}) < known.reported && !known.excused) {
    Violate(fmt::format("A2: the commit point of {} fell from {} to {}", genesis_.Describe(from),
                        Number(known.reported), Number(answer.committed.value_or(Version{0}))));
  }
  NoteReport(from, answer.committed);
  if (asked_of_the_healed_.contains(answer.nonce)) ExpectHealed(from, "answered a reader");

  const auto found = second_rounds_.find(answer.nonce);
  if (found == second_rounds_.end()) return;
  SecondRound& round = found->second;
  if (answer.term < round.raise_to) {
    Violate(fmt::format("A8: {} answered a second round at term {}, below {}",
                        genesis_.Describe(from), Number(answer.term), Number(*round.raise_to)));
  }
  ObserveSeats(from, answer.seatings);
  round.answered.insert(from);
  if (round.answered.size() + (round.raise_to ? 1 : 0) < list().quorum()) return;
  Validator& healer = validators_.at(Number(round.healer));
  healer.only_rejoined = !round.raise_to && (healer.only_rejoined || healer.speaks_in != epoch_);
  healer.speaks_in = std::max(healer.speaks_in, std::optional(epoch_));
}

void Oracle::ObserveSeats(NodeId from, std::span<const wire::Seating> all) {
  Validator& known = validators_.at(Number(from));
  known.listed = {};
  for (const wire::Seating& seating : all) known.listed.Learn(std::array{ByLink(seating)});
  // A key that has left takes its seat along.
  for (; known.seats_of < epoch_; known.seats_of = Next(known.seats_of)) {
    const List& next = lists_[Number(known.seats_of) + 1];
    for (const wire::Seating& stored : std::exchange(known.stored, {}).List()) {
      if (next.Has(from) && next.Has(stored.validator)) known.stored.Learn({&stored, 1});
    }
  }
  known.listed_at = highest_ordered_;
  for (const wire::Seating& stored : known.stored.List()) {
    const std::optional<wire::Seating> listed = known.listed.Of(stored.validator);
    if (known.excused || (listed && listed->seat >= stored.seat)) continue;
    Violate(fmt::format("A12: {} forgot the seat of {}", genesis_.Describe(from),
                        genesis_.Describe(stored.validator)));
  }
}

void Oracle::ObserveClosing(NodeId from, const Handover& closing) {
  const auto first = validators_.at(Number(from)).closed.emplace(epoch_, closing.header());
  if (first.first->second != closing.header()) {
    Violate(fmt::format("M3: {} closed epoch {} twice", genesis_.Describe(from), Number(epoch_)));
  }
}

void Oracle::ObserveHandover(const Handover& handover) {
  const std::size_t opened = Number(handover.record.epoch);
  if (IsOnChain(handover.header()) && lists_.at(opened).floor == handover.version()) return;
  Violate(fmt::format("M4: the handover to epoch {} is not at the model's change", opened));
}

bool Oracle::ExpectOpen(NodeId from, std::string_view deed) {
  if (!validators_.at(Number(from)).closed.contains(epoch_)) return true;
  Violate(fmt::format("M3: {} {} in an epoch that it had closed", genesis_.Describe(from), deed));
  return false;
}

wire::Seating Oracle::ByLink(wire::Seating seating) const {
  seating.validator = list().links.at(Number(seating.validator));
  return seating;
}

void Oracle::ExpectHealed(NodeId validator, std::string_view deed) {
  if (validators_.at(Number(validator)).speaks_in == epoch_ || list().quorum() == 1) return;
  Violate(fmt::format("A8: {} {} before it had healed", genesis_.Describe(validator), deed));
}

void Oracle::NoteReport(NodeId from, CommitPoint committed) {
  if (committed <= Version{0}) return;
  if (*committed > model_.history().tip()) {
    return Violate(fmt::format("A4: {} reported version {}, which has no certificate",
                               genesis_.Describe(from), Number(*committed)));
  }
  Validator& known = validators_.at(Number(from));
  known.reported = std::max(known.reported, *committed);
  known.ever_reported = std::max(known.ever_reported, *committed);
}

bool Oracle::IsOnChain(const Header& header) const {
  return header.version <= model_.history().tip() &&
         model_.history().header(header.version) == header;
}

}  // namespace tallyfold::sim
