#include "replica/voting/pin_keeper.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "replica/side_files.h"

namespace tallyfold::replica {
namespace {

constexpr Duration kWriteInterval = std::chrono::seconds(1);

}  // namespace

void PinKeeper::Stop() {
  if (pin_ != saved_) Save();
  writer_.Stop();
}

Status PinKeeper::Load(CommitPoint marked, VoteRecord& votes) {
  const ReplicaOptions& options = context_.options;
  const Result<Pin> found =
      ReadPin(context_.disk, options.pin, options.genesis, options.key->public_key());
  if (found.ok() ? found->damage_stamp != 0 : found.status().code() == Code::kCorrupt) {
    context_.Log(Severity::kWarning, "its disk is blank until it has healed, since {}",
                 found.ok() ? "its pin was damaged" : found.status().message());
    loaded_ = found.ok() ? *found : Pin{.damage_stamp = context_.runtime.Random() | 1};
    votes.blank = true;
    return RemoveOutdatedPermit();
  }
  // Nothing is wrong with the data, so this is a mistake in the options and no reason to halt.
  if (found.status().code() == Code::kMismatch) {
    return Error(Code::kInvalid, "{}", found.status().message());
  }
  TF_ASSIGN(loaded_, found);

  // A resync or a restore leaves the commit point in the vote log.
  Version held = marked.value_or(Version{0});
  if (votes.committed) held = std::max(held, votes.committed->header.version);
  // A disk of a later era may have been set aside while another one moved the pin on.
  const bool is_of_later_era = EraOf(votes.term) > EraOf(loaded_.term);
  bool is_behind = is_of_later_era ? loaded_.IsAheadOf(votes.pinned_term, votes.pinned_version)
                                   : loaded_.IsAheadOf(votes.term, held);
  if (votes.epoch != loaded_.epoch)
    is_behind = votes.epoch < loaded_.epoch || held < loaded_.version;
  if (!is_behind) return {};
  if (!std::exchange(votes.blank, true)) {
    context_.Log(Severity::kWarning,
                 "its disk, at version {}, is older than its pin, at version {}, so it is blank "
                 "until it has healed",
                 Number(held), Number(loaded_.version));
  }
  return RemoveOutdatedPermit();
}

// The last write may be only in the cache, so it writes again whatever that may have added.
void PinKeeper::Open() {
  pin_ = saved_ = loaded_;
  saved_.closing.reset();
  if (saved_.first_open_epoch() > saved_.epoch) saved_.handover.reset();
}

// A validator that has healed removes its permit, so only a copy can hold one for an earlier pin.
Status PinKeeper::RemoveOutdatedPermit() {
  const std::string& directory = context_.options.engine.directory;
  const Result<std::optional<Permit>> permit = SideFiles(context_.disk, directory).Permission();
  if (permit.status().code() == Code::kCorrupt) return {};
  TF_TRY(permit.status());
  if (!*permit) return {};
  TF_ASSIGN(const std::uint64_t mark, MarkOfPin(context_.disk, context_.options.pin));
  if ((*permit)->pin_mark == mark) return {};
  context_.Log(Severity::kWarning, "removing a permit that is older than its pin, {}",
               context_.options.pin);
  return ClearPermit(context_.disk, directory);
}

void PinKeeper::Set(Term term, const Committed& committed) {
  const Header& header = committed.header;
  // Healing raises the term, and so outdates a permit even if nothing is committed.
  if (header.version == pin_.version && term == pin_.term && pin_.epoch == context_.epoch()) return;
  // No permit can give anything up before the first commit.
  if (header.version == Version{0} && pin_.version == Version{0} && EraOf(term) == EraOf(pin_.term))
    return;
  pin_.damage_stamp = 0;
  pin_.epoch = context_.epoch();
  pin_.term = term;
  pin_.version = header.version;
  pin_.block = header.block;
  pin_.certified_in = TermOf(committed);
}

void PinKeeper::SetHandover(const Handover& handover) {
  const Epoch opened = handover.record.epoch;
  if (!pin_.handover || pin_.handover->record.epoch < opened) pin_.handover = handover;
  if (pin_.closing && pin_.closing->record.epoch <= opened) pin_.closing.reset();
}

bool PinKeeper::IsToNoteCommit(Version version, Term certified_in) const {
  const EpochView& view = *context_.view;
  return version > view.floor() &&
         saved_.EraOfCommit(view.epoch(), view.floor()) < EraOf(certified_in);
}

void PinKeeper::Drive(Time now) {
  if (write_at_ == Time::max()) return;
  const auto epochs_of = [](const Pin& pin) {
    return std::pair(pin.first_open_epoch(), pin.closing.has_value());
  };
  const bool is_awaited = IsToNoteEra(pin_.term) ||
                          IsToNoteCommit(pin_.version, pin_.certified_in) ||
                          epochs_of(pin_) != epochs_of(saved_);
  if ((now >= write_at_ || (is_awaited && !failing_)) && pin_ != saved_) Save();
}

bool PinKeeper::Probe() {
  const bool has_tried = started_;
  if (write_at_ != Time::max()) Save();
  return has_tried && !failing_;
}

void PinKeeper::Save() {
  if (!std::exchange(started_, true)) writer_.Start("pin");
  write_at_ = Time::max();
  writer_.Post([this, pin = pin_, next_at = context_.runtime.Now() + kWriteInterval] {
    const ReplicaOptions& options = context_.options;
    const Status status =
        WritePin(context_.disk, options.pin, options.genesis, options.key->public_key(), pin);
    if (!failing_.exchange(!status.ok()) && !status.ok()) {
      context_.Log(Severity::kError,
                   "it cannot write its pin, so an old copy of its data may go unnoticed: {}",
                   status.message());
    }
    context_.loop.Post([this, pin, next_at, written = status.ok()] {
      write_at_ = next_at;
      if (written) saved_ = pin;
    });
  });
}

}  // namespace tallyfold::replica
