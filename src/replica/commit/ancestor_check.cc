#include "replica/commit/ancestor_check.h"

#include <utility>

namespace tallyfold::replica {

void AncestorCheck::Drive(Time now) {
  const std::optional<Version> doubted = committer_.doubted();
  if (!doubted || !committer_.attached() || now < read_at_) return;
  if (!std::exchange(started_, true)) reader_.Start("ancestors");
  read_at_ = Time::max();
  reader_.Post([this, version = *doubted] {
    context_.loop.Post([this, own = storage_.engine()->HeaderAt(version)] {
      read_at_ = context_.runtime.Now() + (own.ok() ? Duration{} : context_.timing.takeover);
      if (own.ok() && committer_.attached()) committer_.Resolve(*own);
    });
  });
}

}  // namespace tallyfold::replica
