#include "replica/lifecycle/halt_keeper.h"

#include <memory>
#include <utility>

#include "replica/side_files.h"

namespace tallyfold::replica {
namespace {

// These count takeover times.
constexpr int kFirstWarning = 2;
constexpr int kWarningRest = 60;

}  // namespace

HaltKeeper::HaltKeeper(Context& context) : context_(context), writer_(context.runtime) {
  writer_.Start("halt-record");
  const std::string& second = context.options.second_halt_directory;
  if (!second.empty()) second_.emplace(context, second);
}

void HaltKeeper::Stop() {
  if (halt_ && !durable()) {
    SaveSecond();
    Save();
  }
  writer_.Stop();
  if (second_) second_->Stop();
}

Result<std::optional<HaltRecord>> HaltKeeper::ReadSecond() const {
  return second_ ? second_->Read() : std::optional<HaltRecord>();
}

void HaltKeeper::Halt(HaltRecord halt, Record record) {
  TF_CHECK(!halt_);
  halt_ = std::move(halt);
  record_ = record;
  retry_at_ = Time::min();
  if (second_ && record == Record::kSaved) second_->RemoveSoon();
  second_at_ = context_.runtime.Now() + context_.timing.takeover;
  warn_at_ = context_.runtime.Now() + kFirstWarning * context_.timing.takeover;
  context_.Log(Severity::kError, "{} ({}): {}", durable() ? "halted" : "halting",
               HaltReasonName(halt_->reason), halt_->message);
}

void HaltKeeper::SaveAgain() {
  if (record_ != Record::kNeedless) record_ = Record::kDue;
}

void HaltKeeper::Drive(Time now, Standing standing) {
  if (halt_ && !durable() && now >= warn_at_) {
    context_.Log(Severity::kError, "still halting, and a restart may forget it: {}",
                 refusal_.ok() ? "the disk has not finished the record" : refusal_.message());
    warn_at_ = now + kWarningRest * context_.timing.takeover;
  }
  if (halt_ && !durable() && now >= second_at_) {
    SaveSecond();
    second_at_ = now + context_.timing.takeover;
  }
  if (busy_ || now < retry_at_) return;
  if (halt_) {
    const bool waits = halt_->reason == HaltReason::kContradicted && standing.saves_fence;
    if (record_ == Record::kDue && !waits) Save();
  } else if (standing.open && !reserved_) {
    const auto reserve = [this, validators = context_.genesis.validators.size()] {
      may_overwrite_ = true;
      return ReserveHaltRecord(context_.disk, directory(), validators);
    };
    Run(reserve, [this](const Status& status) {
      reserved_ = status.ok() && !halt_;
      if (!status.ok() && !halt_) retry_at_ = context_.runtime.Now() + context_.timing.takeover;
    });
  }
}

Status HaltKeeper::Lift(const std::function<Status()>& change) {
  return Await<Status>(context_.runtime, [&](const std::function<void(Status)>& done) {
    const bool posted = writer_.Post([this, &change, done] {
      const Status status = LiftBoth(change);
      if (status.ok()) {
        ++lifted_;
      } else if (const auto kept = ReadHaltRecord(context_.disk, directory());
                 !kept.ok() || !*kept) {
        context_.loop.Post([this] { SaveAgain(); });
      }
      done(status);
    });
    if (!posted) done(Error(Code::kCancelled, "the node is stopping"));
  });
}

// The second record goes last, so that a change that fails leaves the halt where it was.
Status HaltKeeper::LiftBoth(const std::function<Status()>& change) {
  TF_TRY(change());
  if (!second_) return {};
  std::unique_lock lock(mutex_);
  ++lifts_begun_;
  lock.unlock();
  Status removed = second_->Remove();
  lock.lock();
  if (!removed.ok()) --lifts_begun_;
  return removed;
}

// Damage is found again at the next start, and may be only a volume that is away.
void HaltKeeper::SaveSecond() {
  if (!second_ || halt_->reason == HaltReason::kDamaged) return;
  const std::lock_guard lock(mutex_);
  if (lifts_begun_ == forgotten_) second_->WriteSoon(*halt_);
}

void HaltKeeper::Forget() {
  ++forgotten_;
  halt_.reset();
  record_ = Record::kDue;
  refusal_ = {};
  reserved_ = false;
  retry_at_ = Time::min();
}

void HaltKeeper::Save() {
  record_ = Record::kWriting;
  const auto earlier = std::make_shared<std::optional<HaltRecord>>();
  const auto write = [this, earlier, halt = *halt_, forgotten = forgotten_]() -> Status {
    if (forgotten != lifted_) return Error(Code::kCancelled, "the halt has been lifted");
    if (!may_overwrite_) {
      TF_ASSIGN(*earlier, RecoverHaltRecord(context_.disk, directory()));
      if (*earlier && halt.has_fence() && !(*earlier)->has_fence()) earlier->reset();
      if (*earlier) return {};
      may_overwrite_ = true;
    }
    return WriteHaltRecord(context_.disk, directory(), halt);
  };
  Run(write, [this, earlier](const Status& status) { OnSaved(status, std::move(*earlier)); });
}

void HaltKeeper::OnSaved(const Status& status, std::optional<HaltRecord> earlier) {
  if (record_ != Record::kWriting) return;
  refusal_ = status;
  if (status.ok()) {
    record_ = Record::kSaved;
    if (second_) second_->RemoveSoon();
    if (earlier) halt_ = std::move(earlier);
    context_.Log(Severity::kError, "halted ({}): {}", HaltReasonName(halt_->reason),
                 halt_->message);
  } else {
    record_ = Record::kDue;
    retry_at_ = context_.runtime.Now() + context_.timing.takeover;
    SaveSecond();
  }
}

void HaltKeeper::Run(std::function<Status()> work, std::function<void(const Status&)> then) {
  busy_ = true;
  writer_.Post([this, work = std::move(work), then = std::move(then)] {
    context_.loop.Post([this, then, status = work()] {
      busy_ = false;
      then(status);
    });
  });
}

}  // namespace tallyfold::replica
