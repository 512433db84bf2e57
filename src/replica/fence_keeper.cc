#include "replica/fence_keeper.h"

#include <utility>

namespace tallyfold::replica {

Status FenceKeeper::Load() {
  const Result<FenceRecord> found = ReadFence(context_.disk, context_.options.engine.directory);
  if (found.status().code() != Code::kCorrupt) {
    TF_ASSIGN(loaded_, found);
    return {};
  }
  context_.Log(Severity::kWarning, "it must learn again from its peers what was given up: {}",
               found.status().message());
  return {};
}

void FenceKeeper::Open() {
  open_ = true;
  saved_ = loaded_;
  record_.intended = loaded_.intended;
  Learn(loaded_.agreed);
}

void FenceKeeper::Drive(Time now) {
  if (!open_ || durable() || now < write_at_) return;
  if (!std::exchange(started_, true)) writer_.Start("fence");
  write_at_ = Time::max();
  writer_.Post([this, record = record_] {
    const Status status = WriteFence(context_.disk, context_.options.engine.directory, record);
    context_.loop.Post([this, record, status] {
      write_at_ = context_.runtime.Now();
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
               "it was restored to go back to version {}, but a quorum holds later versions, so it "
               "follows them",
               Number(record_.intended.version));
  Defer();
}

}  // namespace tallyfold::replica
