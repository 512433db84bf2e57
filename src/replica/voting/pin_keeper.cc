#include "replica/voting/pin_keeper.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "replica/side_files.h"

namespace tallyfold::replica {
namespace {

constexpr Duration kRetryInterval = std::chrono::seconds(1);

// A commit that was never acknowledged may have been set aside, and its version used again.
bool HoldsRival(const Engine& stores, const Pin& pin) {
  if (pin.version == Version{0}) return false;
  const std::optional<Committed> marked = stores.committed();
  if (!marked) return false;
  if (marked->header.version == pin.version) return marked->header.block != pin.block;
  const Result<Header> header = stores.HeaderAt(pin.version);
  return header.ok() && header->block != pin.block;
}

// Releases 0.4.0 and 0.4.1 did not note it, but wrote one after any commit or permit.
bool HasHadPin(const VoteRecord& votes, Version held) {
  if (votes.pinned_term != Term{0}) return true;
  return !votes.blank && !votes.predates_pins && (held > Version{0} || EraOf(votes.term) > 0);
}

}  // namespace

PinKeeper::PinKeeper(Context& context)
    : context_(context),
      writer_(context.options.pin_writer != nullptr
                  ? context.options.pin_writer
                  : std::make_shared<PinWriter>(context.disk, context.runtime)) {}

void PinKeeper::Stop() {
  if (pin_ != saved_) {
    Save(When::kAlways);
  } else if (is_sound()) {
    Save(When::kIfGone);
  }
  writer_->Finish();
}

Status PinKeeper::Load(const Engine& stores, VoteRecord& votes) {
  const ReplicaOptions& options = context_.options;
  const Result<std::optional<Pin>> found =
      ReadPinIfAny(context_.disk, options.pin, options.genesis, options.key->public_key());
  const Code code = found.status().code();
  // Nothing is wrong with the data, so this is a mistake in the options and no reason to halt.
  if (code == Code::kMismatch) return Error(Code::kInvalid, "{}", found.status().message());
  if (code != Code::kCorrupt) TF_TRY(found.status());
  loaded_ = found.ok() && *found ? **found : Pin{.damage_stamp = context_.runtime.Random() | 1};

  // A resync or a restore leaves the commit point in the vote log.
  const std::optional<Committed> marked = stores.committed();
  Version held = marked ? marked->header.version : Version{0};
  if (votes.committed) held = std::max(held, votes.committed->header.version);

  const bool is_missing = found.ok() && !*found;
  const bool is_lost = is_missing && HasHadPin(votes, held);
  if (is_missing && !is_lost && !votes.blank) {
    // It comes before the vote log is written afresh, after which a missing pin is a lost one.
    if (writer_->Await(WriteOf({}, When::kAlways)).ok()) loaded_ = {};
  } else if (loaded_.damage_stamp != 0) {
    if (!votes.blank) {
      context_.Log(Severity::kWarning, "its disk is blank until it has healed, since {} is {}",
                   options.pin, is_missing ? "missing" : "damaged");
    }
    votes.blank = true;
    return RemoveOutdatedPermit(is_lost);
  }

  held_at_start_ = held;
  // A disk of a later era may have been set aside while another one moved the pin on.
  const bool is_of_later_era = EraOf(votes.term) > EraOf(loaded_.term);
  bool is_behind = is_of_later_era ? loaded_.IsAheadOf(votes.pinned_term, votes.pinned_version)
                                   : loaded_.IsAheadOf(votes.term, held);
  if (votes.epoch != loaded_.epoch)
    is_behind = votes.epoch < loaded_.epoch || held < loaded_.version;
  if (!is_behind && (is_of_later_era || !HoldsRival(stores, loaded_))) return {};
  if (!std::exchange(votes.blank, true)) {
    context_.Log(Severity::kWarning,
                 "its disk, at version {}, is older than its pin, at version {}, so it is blank "
                 "until it has healed",
                 Number(held), Number(loaded_.version));
  }
  return RemoveOutdatedPermit(/*is_lost=*/false);
}

// The last write may be only in the cache, so it writes again whatever that may have added.
void PinKeeper::Open() {
  is_open_ = context_.has_key();
  pin_ = saved_ = loaded_;
  saved_.version = Version{0};
  saved_.closing.reset();
  if (saved_.first_open_epoch() > saved_.epoch) saved_.handover.reset();
}

// A validator that has healed removes its permit, so only a copy can hold one for an earlier pin.
Status PinKeeper::RemoveOutdatedPermit(bool is_lost) {
  const std::string& directory = context_.options.engine.directory;
  const Result<std::optional<Permit>> permit = SideFiles(context_.disk, directory).Permission();
  if (permit.status().code() == Code::kCorrupt) return {};
  TF_TRY(permit.status());
  if (!*permit) return {};
  TF_ASSIGN(const std::uint64_t mark, MarkOfPin(context_.disk, context_.options.pin));
  // One that names no pin is from before the first.
  if (!is_lost || mark != 0) {
    if ((*permit)->pin_mark == mark) return {};
  }
  context_.Log(Severity::kWarning, "removing a permit that is older than its pin, {}",
               context_.options.pin);
  return ClearPermit(context_.disk, directory);
}

void PinKeeper::Set(Term term, const Committed& committed) {
  const Header& header = committed.header;
  if (pin_.damage_stamp == 0) {
    // Healing raises the term, and so outdates a permit even if nothing is committed.
    if (header.version == pin_.version && term == pin_.term && pin_.epoch == context_.epoch())
      return;
    // No permit can give anything up before the first commit.
    if (header.version == Version{0} && pin_.version == Version{0} &&
        EraOf(term) == EraOf(pin_.term))
      return;
  }
  pin_.damage_stamp = 0;
  pin_.epoch = context_.epoch();
  pin_.term = term;
  pin_.version = header.version;
  pin_.block = header.block;
  pin_.certified_in = TermOf(committed);
}

void PinKeeper::ForgetCommitPoint() {
  if (std::exchange(pin_.version, Version{0}) == Version{0}) return;
  pin_.block = {};
  pin_.damage_stamp = context_.runtime.Random() | 1;
}

void PinKeeper::SetHandover(const Handover& handover) {
  const Epoch opened = handover.record.epoch;
  if (!pin_.handover || pin_.handover->record.epoch < opened) pin_.handover = handover;
  if (pin_.closing && pin_.closing->record.epoch <= opened) pin_.closing.reset();
}

// A pin of an earlier era's commit may be of a longer history, which was given up.
CommitPoint PinKeeper::Covered(Version version, Term certified_in) const {
  const EpochView& view = *context_.view;
  if (version > view.floor() &&
      saved_.EraOfCommit(view.epoch(), view.floor()) < EraOf(certified_in))
    return std::nullopt;
  return std::min(version, saved_.version);
}

CommitPoint PinKeeper::Vouched(const Committed& committed, bool for_fresh_read) const {
  const Version version = committed.header.version;
  CommitPoint covered = Covered(version, TermOf(committed));
  // A node that starts on a full disk must still be read.
  if (covered && failing_) covered = std::max(*covered, std::min(held_at_start_, loaded_.version));
  const Version reported = std::max(held_at_start_, healed_at_);
  if (for_fresh_read && covered < std::min(reported, version)) return std::nullopt;
  return std::min(covered, CommitPoint(version));
}

void PinKeeper::Drive(Time now) {
  if (!writing_since_) {
    if (failing_ || pin_ != saved_) {
      if (now >= retry_at_) Save(When::kAlways);
    } else if (is_sound() && now >= look_at_) {
      Save(When::kIfGone);
    }
  } else if (!failing_ && now >= *writing_since_ + kLongestPinWrite) {
    NoteOutcome(
        Error(Code::kUnavailable, "the volume of {} does not answer", context_.options.pin));
  }
}

bool PinKeeper::Probe() {
  const bool had_tried = has_tried_;
  if (writing_since_) {
    Drive(context_.runtime.Now());
  } else {
    Save(When::kAlways);
  }
  return had_tried && !failing_;
}

std::function<Status(Disk&)> PinKeeper::WriteOf(Pin pin, When when) const {
  const ReplicaOptions& options = context_.options;
  return [path = options.pin, ledger_id = options.genesis.ledger_id,
          key = options.key->public_key(), pin = std::move(pin), when](Disk& disk) {
    if (when == When::kIfGone && disk.Stat(path).status().code() != Code::kNotFound)
      return Status();
    return WritePin(disk, path, {.ledger_id = ledger_id}, key, pin);
  };
}

void PinKeeper::Save(When when) {
  has_tried_ = has_tried_ || when == When::kAlways;
  writing_since_ = context_.runtime.Now();
  look_at_ = *writing_since_ + kRetryInterval;
  writer_->Post(WriteOf(pin_, when), [this, pin = pin_](const Status& outcome) {
    context_.loop.Post([this, pin, outcome] {
      if (outcome.ok()) {
        saved_ = pin;
      } else {
        retry_at_ = *writing_since_ + kRetryInterval;
      }
      writing_since_.reset();
      NoteOutcome(outcome);
    });
  });
}

void PinKeeper::NoteOutcome(const Status& outcome) {
  if (std::exchange(failing_, !outcome.ok()) == !outcome.ok()) return;
  if (outcome.ok()) return context_.Log(Severity::kInfo, "it can write its pin again");
  context_.Log(Severity::kError, "it cannot write its pin, so it helps to acknowledge nothing: {}",
               outcome.message());
}

}  // namespace tallyfold::replica
