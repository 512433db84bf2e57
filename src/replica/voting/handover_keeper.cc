#include "replica/voting/handover_keeper.h"

#include <utility>

#include "protocol/handover_store.h"

namespace tallyfold::replica {

Status HandoverKeeper::Load() {
  const Result<MemberChain> found =
      ReadHandovers(context_.disk, directory(), context_.options.genesis.Founders());
  if (found.status().code() == Code::kCorrupt) {
    context_.Log(Severity::kWarning, "it must learn the handovers again from its peers: {}",
                 found.status().message());
    return {};
  }
  TF_ASSIGN(loaded_, found);
  loaded_is_durable_ = WriteHandovers(context_.disk, directory(), *loaded_).ok();
  return {};
}

void HandoverKeeper::Open() {
  if (!loaded_) return;
  if (loaded_is_durable_) saved_ = loaded_->epoch();
  context_.handovers.Learn(*std::exchange(loaded_, std::nullopt));
}

void HandoverKeeper::Drive(Time now) {
  if (durable() || now < write_at_) return;
  if (!std::exchange(started_, true)) writer_.Start("handovers");
  write_at_ = Time::max();
  writer_.Post([this, chain = context_.view->chain()] {
    const Status status =
        WriteHandovers(context_.disk, directory(), chain).During("saving a handover");
    context_.loop.Post([this, status, epoch = chain.epoch()] {
      if (!status.ok() && failure_.ok()) context_.Log(Severity::kWarning, "{}", status.message());
      failure_ = status;
      write_at_ =
          context_.runtime.Now() + (status.ok() ? Duration{} : 2 * context_.timing.heartbeat);
      if (status.ok()) saved_ = epoch;
    });
  });
}

}  // namespace tallyfold::replica
