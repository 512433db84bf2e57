// How a validator closes one epoch (M3) and enters the next (M5).
//
//   crash                              at the next start
//   before its pin holds the closing   its stores show the change, so it is silent and closes
//   before the handover is durable     it is in the old epoch, and has said nothing in the new one
//   before the vote log is rewritten   it carries the log over again

#include <algorithm>
#include <utility>

#include "protocol/era.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {
namespace {

bool WasEverListed(const MemberChain& chain, const PublicKey& key) {
  for (Epoch epoch{0}; epoch <= chain.epoch(); epoch = Next(epoch)) {
    if (chain.Of(epoch).PlaceOf(key)) return true;
  }
  return false;
}

}  // namespace

Voter::Absence Voter::absence() const {
  if (record_.epoch > context_.epoch()) return Absence::kLacksHandovers;
  if (!has_entered() || context_.handovers.chain().epoch() > context_.epoch())
    return Absence::kEntering;
  if (!context_.is_validator()) return Absence::kNone;
  if (!context_.has_key()) return Absence::kLacksKey;
  const Epoch next = Next(context_.epoch());
  if (pin().closing && pin().closing->record.epoch == next) return Absence::kEnding;
  if (pin().first_open_epoch() >= next) return Absence::kLacksHandovers;
  if (committer_.ending()) {
    return committer_.ending()->epoch == next ? Absence::kEnding : Absence::kLacksHandovers;
  }
  const bool is_void = record_.committed && context_.view->Voids(record_.committed->header);
  return is_void ? Absence::kVoid : Absence::kNone;
}

std::string Voter::DescribeAbsence() const {
  const std::uint64_t epoch = Number(context_.epoch());
  const std::string pin_trouble = pin_failing() ? ", and cannot write its pin" : "";
  switch (absence()) {
    case Absence::kNone:
      return {};
    case Absence::kEntering:
      if (PinsRival()) {
        return fmt::format(
            "its pin holds another handover to epoch {} than a peer gave it, so a quorum's keys "
            "have signed two",
            Number(pin().handover->record.epoch));
      }
      if (!handovers_.failure().ok()) return handovers_.failure().message();
      return fmt::format("it is saving the handover to epoch {}{}", epoch, pin_trouble);
    case Absence::kLacksKey:
      return "it has become a validator: set keys.signing_key, and restart it";
    case Absence::kLacksHandovers:
      return fmt::format(
          "its files are of a later epoch than {}, whose handover it must get from a peer", epoch);
    case Absence::kVoid:
      return "it holds a version that a handover has given up";
    case Absence::kEnding:
      return fmt::format("epoch {} is ending, so it waits for {} validators to close{}", epoch,
                         context_.genesis.quorum(), pin_trouble);
  }
  return {};
}

bool Voter::CanWritePin() {
  return open_ && context_.has_key() && (context_.is_validator() ? !pin_failing() : pin_.Probe());
}

// Closing.

CommitPoint Voter::closed() const {
  const std::optional<Handover>& closing = pin_.saved().closing;
  if (!closing || closing->record.epoch != Next(context_.epoch())) return std::nullopt;
  return closing->version();
}

bool Voter::MayClose(const Certificate& change) const {
  return !fences_.fence().Voids(change) &&
         EraOf(change.term) >= pin().EraOfCommit(context_.epoch(), context_.view->floor());
}

std::optional<Handover> Voter::ChangeToClose() const {
  // Another's closing also shows a change for what it is, if the stores cannot.
  for (const Handover& other : context_.handovers.closings()) {
    const bool holds_it = record_.committed && record_.committed->header == other.header();
    if (permit_.closes() ? permit_.closes() == other.header().block
                         : holds_it && MayClose(other.certificate)) {
      return other;
    }
  }
  const std::optional<MemberRecord>& next = committer_.ending();
  if (!next || next->epoch != Next(context_.epoch()) || permit_.closes()) return std::nullopt;
  const Committed& committed = *committer_.committed();
  // The state holds the record for all of the next epoch too.
  if (committed.header.validators != context_.genesis.ValidatorsHash()) return std::nullopt;
  Result<Confirmation> proof = DecodeConfirmation(committed.certificate);
  if (!proof.ok() || !proof->path.empty() || !MayClose(proof->certificate)) return std::nullopt;
  return Handover{*next, std::move(proof->certificate)};
}

// The stubs assemble the handover. If none does, the validators do.
void Voter::DriveClosing(Time now) {
  if (superseded_ || !has_entered()) return;
  if (pin().first_open_epoch() <= context_.epoch()) {
    std::optional<Handover> closing = ChangeToClose();
    if (!closing) return;
    const std::string message = ClosingMessage(closing->header(), closing->record);
    closing->closings = {{context_.self(), context_.options.key->Sign(message)}};
    context_.Log(Severity::kInfo, "closing epoch {} at version {}", Number(context_.epoch()),
                 Number(closing->version()));
    if (permit() && permit()->version == closing->version()) closed_by_permit_ = closing->header();
    pin_.SetClosing(*std::move(closing));
  }
  if (!closed() || now < send_closing_at_) return;
  const Handover& closing = *pin_.saved().closing;
  const wire::Bytes bytes = wire::Encode(wire::Closing{closing}, context_.epoch());
  for (const NodeId stub : context_.genesis.ListedStubs()) context_.messenger.Send(stub, bytes);
  if (closings_sent_++ > 0) context_.SendToOtherValidators(*context_.view, bytes);
  send_closing_at_ = now + context_.timing.takeover / 2 * std::min(closings_sent_, 8);
  context_.handovers.AddClosing(closing);
  context_.loop.Post([] {});  // It may be a quorum by itself.
}

void Voter::ShowClosing(NodeId asker) {
  if (!closed() || superseded_) return;
  const Time now = context_.runtime.Now();
  Time& show_at = show_closing_at_.try_emplace(asker, now).first->second;
  if (now < show_at) return;
  show_at = now + context_.timing.takeover / 4;
  context_.messenger.Send(asker, wire::Closing{*pin_.saved().closing});
}

// Entering.

void Voter::Leave() {
  peers_term_ = {};
  holds_handover_ = false;
  keeps_seat_ = has_healed_with_seat();
  health_ = Health::kUnhealed;
  if (!open_) seats_ = {};
  promise_.reset();
  claimant_.reset();
  repeat_claimant_.reset();
  stub_.reset();
  // Every grant of the new epoch will list the seats that it knows now (A12.3).
  confirmed_before_seat_.clear();
  confirmed_term_ = heard_term_ = voting_term_ = Term{0};
  votes_.clear();
  heeded_ = {};
  closings_sent_ = 0;
  send_closing_at_ = Time::min();
  show_closing_at_.clear();
}

void Voter::DriveEntering(Time now) {
  if (!open_) return;
  if (pin().handover) context_.handovers.Learn(*pin().handover);
  if (holds_handover_ || PinsRival()) return;
  handovers_.Drive(now);
  if (!SecureHandover(now) || !handovers_.durable()) return;
  holds_handover_ = true;
  if (record_.epoch < context_.epoch()) EnterRecord();
}

// A node with no data learns the handovers from anyone, even before it has read its pin.
bool Voter::PinsRival() const {
  const std::optional<Handover>& pinned = pin().handover;
  if (!pinned || pinned->record.epoch > context_.epoch()) return false;
  const Handover& shown = context_.view->chain().HandoverInto(pinned->record.epoch);
  return shown.header() != pinned->header() || shown.record != pinned->record;
}

// A key that no epoch has listed has no pin.
bool Voter::SecureHandover(Time now) {
  const MemberChain& chain = context_.view->chain();
  if (!context_.has_key() || !WasEverListed(chain, record_.owner)) return true;
  pin_.SetHandover(chain.HandoverInto(chain.epoch()));
  pin_.Drive(now);
  const std::optional<Handover>& saved = pin_.saved().handover;
  return saved && saved->record.epoch >= chain.epoch();
}

// The permit's command has not asked an added validator what it holds.
bool Voter::KeepsPermit() const {
  if (!closed_by_permit_ || !has_entered() || context_.epoch() == Epoch{0}) return false;
  const MemberChain& chain = context_.view->chain();
  const ValidatorSet& earlier = chain.At(chain.floor());
  return closed_by_permit_ == context_.view->floor_certificate()->header &&
         std::ranges::all_of(chain.newest().validators, [&](const PublicKey& key) {
           return earlier.PlaceOf(key).has_value();
         });
}

// Its logged blocks up to the change may be the last copies.
void Voter::EnterRecord() {
  const MemberChain& chain = context_.view->chain();
  const Epoch left = std::exchange(record_.epoch, chain.epoch());
  const Certificate& last = chain.HandoverInto(Next(left)).certificate;
  record_.voted.erase(record_.voted.upper_bound(last.header.version), record_.voted.end());
  context_.origins.ForgetAbove(last.term);
  seats_ = seats_.CarriedOver(chain, left);
  unwritten_ = {};
  // No stub hears of a follower's term, so it might never take a higher one.
  if (!context_.is_validator()) record_.term = Term{0};
  record_.term = std::max(record_.term, context_.view->floor_term());
  term_is_unused_ = committer_.certified() <= chain.floor();
  if (!context_.is_validator()) return;
  must_write_ = must_replace_ = true;
  const bool is_added = !chain.ListsThroughout(record_.owner, left);
  if (!is_added) return;
  record_.blank = blank_on_disk_ = true;
  seat_.reset();
  keeps_seat_ = false;
}

}  // namespace tallyfold::replica
