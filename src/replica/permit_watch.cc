#include "replica/permit_watch.h"

#include "replica/permit.h"

namespace tallyfold::replica {

PermitWatch::PermitWatch(Context& context) : context_(context), looker_(context.runtime) {
  if (context.is_validator()) looker_.Start("permit");
}

Status PermitWatch::Load() {
  TF_ASSIGN(version_, Look(/*remove=*/false));
  return {};
}

void PermitWatch::Drive(Time now, bool needless) {
  if (needless && std::exchange(version_, std::nullopt)) look_at_ = now;
  if (looking_ || now < look_at_) return;
  looking_ = true;
  look_at_ = now + context_.timing.takeover / (needless ? 1 : 4);
  looker_.Post([this, needless] {
    context_.loop.Post([this, found = Look(needless)] {
      looking_ = false;
      if (found.ok()) version_ = *found;
    });
  });
}

Result<std::optional<Version>> PermitWatch::Look(bool remove) const {
  const std::string& directory = context_.options.engine.directory;
  Result<std::optional<Version>> permit = ReadPermit(context_.disk, directory);
  if (permit.status().code() == Code::kCorrupt) {
    context_.Log(Severity::kWarning, "removing a damaged permit: {}", permit.status().message());
  } else if (!permit.ok() || !*permit || !remove) {
    return permit;
  }
  TF_TRY(ClearPermit(context_.disk, directory));
  return std::nullopt;
}

}  // namespace tallyfold::replica
