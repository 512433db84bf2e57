#include "replica/commit/fence_keeper.h"

#include <utility>

#include "protocol/era.h"
#include "replica/side_files.h"

namespace tallyfold::replica {

void FenceKeeper::Stop() {
  if (open_ && !durable()) Save();
  writer_.Stop();
}

Status FenceKeeper::Load() {
  const std::string& directory = context_.options.engine.directory;
  const Result<FenceRecord> found =
      SideFiles(context_.disk, directory).Fences(context_.options.second_halt_directory);
  if (found.status().code() != Code::kCorrupt) {
    TF_ASSIGN(loaded_, found);
    const Result<FenceRecord> filed = ReadFence(context_.disk, directory);
    loaded_from_halt_ = !filed.ok() || *filed != loaded_;
    return {};
  }
  context_.Log(Severity::kWarning, "it must learn again from its peers what was given up: {}",
               found.status().message());
  return {};
}

void FenceKeeper::Open(const std::optional<Committed>* own) {
  own_ = own;
  open_ = true;
  // What it has heard so far counts only beside a record of the same epoch.
  if (loaded_ != FenceRecord{} && std::exchange(epoch_, loaded_.epoch) != loaded_.epoch)
    record_ = {};
  loaded_.epoch = {};
  saved_ = loaded_from_halt_ ? FenceRecord{} : loaded_;
  record_.intended = loaded_.intended;
  record_.pin_mark = loaded_.pin_mark;
  const bool was_given_up = VoidsOwn(std::max(loaded_.agreed, loaded_.intended));
  record_.agreed = was_given_up ? loaded_.agreed : std::max(record_.agreed, loaded_.agreed);
  Enter();
}

// A fence from before the change's term is true of the history that goes on.
void FenceKeeper::Enter() {
  if (epoch_ >= context_.epoch()) return;
  const Certificate& last = context_.view->chain().HandoverInto(Next(epoch_)).certificate;
  record_ = {agreed().term <= last.term ? agreed() : Fence{}};
  permitted_ = {};
  dissenters_.clear();
  epoch_ = context_.epoch();
}

// Nothing overrides a handover (M7.1).
bool FenceKeeper::MayHeed(const Fence& fence) const {
  const Certificate* const floor = context_.view->floor_certificate();
  return epoch_ == context_.epoch() && (floor == nullptr || !fence.Voids(*floor));
}

bool FenceKeeper::VoidsOwn(const Fence& fence) const {
  return own_ != nullptr && *own_ && fence.Voids(**own_);
}

void FenceKeeper::Learn(const Fence& agreed) {
  if (agreed <= record_.agreed || !MayHeed(agreed)) return;
  if (goes_back() || !VoidsOwn(record_.agreed) || VoidsOwn(agreed)) record_.agreed = agreed;
}

void FenceKeeper::Intend(const Fence& intended) {
  permitted_ = VoidsOwn(intended) || !MayHeed(intended) ? Fence{} : intended;
  dissenters_.clear();
}

// An era has only one history, so that of the commit point ended below it.
void FenceKeeper::GiveUp(const Committed& own) {
  if (goes_back() || own.header.version == Version{0} || agreed().Voids(own)) return;
  // The eras of different epochs are not comparable, and the handover is fence enough.
  if (own.header.validators != context_.genesis.ValidatorsHash()) return;
  record_ = {{NextEra(TermOf(own)), Previous(own.header.version)}};
}

void FenceKeeper::AddTo(HaltRecord& halt, const Committed& own) const {
  if (goes_back() || !agreed().Voids(own)) return;
  halt.fence = agreed();
  halt.epoch = epoch_;
}

void FenceKeeper::GiveUpAgain(const HaltRecord& halt) {
  if (halt.reason != HaltReason::kContradicted || !halt.others || !open_ || !*own_) return;
  const Committed& own = **own_;
  if (halt.own == own.header && EraOf(halt.others->term) > EraOf(TermOf(own))) GiveUp(own);
}

void FenceKeeper::Drive(Time now) {
  if (open_ && !durable() && now >= write_at_) Save();
}

void FenceKeeper::Save() {
  if (!std::exchange(started_, true)) writer_.Start("fence");
  write_at_ = Time::max();
  writer_.Post([this, record = record_, epoch = epoch_] {
    const Status status = WriteFence(context_.disk, context_.options.engine.directory,
                                     {record.agreed, record.intended, record.pin_mark, epoch});
    context_.loop.Post([this, record, status] {
      write_at_ = context_.runtime.Now();
      refused_ = !status.ok();
      if (status.ok()) {
        saved_ = record;
        return;
      }
      write_at_ += context_.timing.takeover;
      context_.Log(Severity::kWarning, "noting what was given up: {}", status.message());
    });
  });
}

void FenceKeeper::NoteDissent(NodeId validator) {
  if (!goes_back()) return;
  dissenters_.insert(validator);
  if (dissenters_.size() < context_.genesis.quorum()) return;
  context_.Log(Severity::kWarning,
               "it was told to go back to version {}, but a quorum holds later versions, so it "
               "follows them",
               Number(fence().version));
  Defer();
}

}  // namespace tallyfold::replica
