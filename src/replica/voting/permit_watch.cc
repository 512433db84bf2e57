#include "replica/voting/permit_watch.h"

#include "replica/side_files.h"

namespace tallyfold::replica {
namespace {

// What should become of a permit.
std::optional<Permit> Revise(std::optional<Permit> permit, const PermitWatch::Standing& standing) {
  if (!permit || permit->epoch > standing.epoch) return permit;
  if (standing.keeps_permit && Next(permit->epoch) == standing.epoch &&
      permit->version == standing.floor && !permit->closes && !permit->goes_back) {
    permit->epoch = standing.epoch;
    permit->fence = {};
  }
  if (permit->epoch < standing.epoch || permit->version < standing.floor) return std::nullopt;
  if (permit->closes || (permit->goes_back && permit->intended() != standing.settled))
    return permit;
  if (!standing.blank) return permit->version > standing.held ? permit : std::nullopt;
  if (standing.known <= permit->version) return permit;
  if (permit->founds()) return std::nullopt;
  permit->version = standing.known;
  permit->goes_back = false;  // Its fence is settled, and a later version would intend another.
  return permit;
}

}  // namespace

PermitWatch::PermitWatch(Context& context) : context_(context), looker_(context.runtime) {
  if (context.has_key()) StartLooker();
}

void PermitWatch::StartLooker() {
  if (!std::exchange(started_, true)) looker_.Start("permit");
}

Status PermitWatch::Load() {
  if (context_.has_key()) {
    TF_ASSIGN(loaded_permit_, Look({}));
  }
  // `permit` refuses to pass over a damaged note, so the node need not.
  const Result<Version> reached =
      SideFiles(context_.disk, context_.options.engine.directory).Reached();
  if (reached.status().code() != Code::kCorrupt) {
    TF_ASSIGN(loaded_reached_, reached);
  }
  return {};
}

void PermitWatch::Open() {
  permit_ = loaded_permit_;
  reached_ = loaded_reached_;
}

std::optional<Permit> PermitWatch::permit() const {
  const bool counts = permit_ && !permit_->closes && permit_->epoch == context_.epoch() &&
                      permit_->version >= context_.view->floor();
  return counts ? permit_ : std::nullopt;
}

std::optional<Hash> PermitWatch::closes() const {
  return permit_ && permit_->epoch == context_.epoch() ? permit_->closes : std::nullopt;
}

void PermitWatch::Drive(Time now, const Standing& standing) {
  const std::optional<Permit> revised = Revise(permit_, standing);
  if (std::exchange(permit_, revised) != revised) look_at_ = now;
  if (looking_ || now < look_at_) return;
  looking_ = true;
  look_at_ = now + context_.timing.takeover / (standing.blank ? 4 : 1);
  looker_.Post([this, standing] {
    context_.loop.Post([this, found = Look(standing)] {
      looking_ = false;
      if (found.ok()) permit_ = *found;
      const Status failure = found.status().During("looking for a permit");
      if (!failure.ok() && failure_.ok()) context_.Log(Severity::kWarning, "{}", failure.message());
      failure_ = failure;
    });
  });
}

void PermitWatch::DropReached(Time now) {
  if (reached_ == Version{0} || now < drop_at_) return;
  StartLooker();
  drop_at_ = Time::max();
  looker_.Post([this] {
    const Status status = ForgetReached(context_.disk, context_.options.engine.directory);
    context_.loop.Post([this, status] {
      drop_at_ = context_.runtime.Now() + context_.timing.takeover;
      if (status.ok()) {
        reached_ = Version{0};
        return;
      }
      context_.Log(Severity::kWarning, "removing a restore's note: {}", status.message());
    });
  });
}

Result<std::optional<Permit>> PermitWatch::Look(const Standing& standing) const {
  const std::string& directory = context_.options.engine.directory;
  const Result<std::optional<Permit>> found = SideFiles(context_.disk, directory).Permission();
  std::optional<Permit> revised;
  if (found.status().code() == Code::kCorrupt) {
    context_.Log(Severity::kWarning, "removing a damaged permit: {}", found.status().message());
  } else {
    TF_TRY(found.status());
    revised = Revise(*found, standing);
    if (revised == *found) return revised;
  }
  if (revised) {
    TF_TRY(WritePermit(context_.disk, directory, *revised));
  } else {
    TF_TRY(ClearPermit(context_.disk, directory));
  }
  return revised;
}

}  // namespace tallyfold::replica
