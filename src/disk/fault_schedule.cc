#include "disk/fault_schedule.h"

#include <array>

namespace tallyfold {
namespace {

using Effect = Fault::Effect;
using Kind = Fault::Kind;

Operations TargetsOf(Kind kind) {
  if (kind == Kind::kFlipBit) return Operations::kRead | Operations::kWrite;
  if (kind == Kind::kLoseWrite || kind == Kind::kMisdirectWrite) return Operations::kWrite;
  return Operations::kAll;
}

// A text such as "/events/" names that directory itself as well as what it holds.
bool Matches(const std::string& path, const std::string& text) {
  return (path + "/").find(text) != std::string::npos;
}

}  // namespace

bool FaultSchedule::Advance(Fault& fault) {
  if (fault.times == 0) return false;
  if (fault.after > 0) {
    --fault.after;
    return false;
  }
  if (static_cast<double>(random_() >> 11) * 0x1p-53 >= fault.chance) return false;
  if (fault.times != Fault::kForever) --fault.times;
  ++tally_.struck;
  return true;
}

std::optional<Strike> FaultSchedule::Admit(Operations operation, const std::string& path,
                                           ByteRange range) {
  if (options_.observe) options_.observe(operation, path);
  std::unique_lock lock(mutex_);
  ++(operation == Operations::kRead ? tally_.reads : tally_.changes);

  std::optional<Strike> strike;
  bool held = false;
  Duration delay{};
  if (options_.max_latency > Duration{})
    delay = Duration(1 + random_() % options_.max_latency.count());
  for (Fault& fault : faults_) {
    if (fault.bad_byte) {
      const bool covered = range.Covers(*fault.bad_byte);
      const bool ended = Overlap(operation, Operations::kRemove | Operations::kRename) ||
                         (covered && operation == Operations::kWrite);
      if (ended && Matches(path, fault.path)) fault.times = 0;
      if (!covered) continue;
    }
    if (!Overlap(fault.operations, operation) || !Overlap(TargetsOf(fault.kind), operation) ||
        !Matches(path, fault.path)) {
      continue;
    }
    const bool only_waits = fault.kind == Kind::kSlow || fault.kind == Kind::kHold;
    if ((strike && !only_waits && fault.after == 0) || !Advance(fault)) continue;
    if (only_waits) {
      delay += fault.delay;
      held |= fault.kind == Kind::kHold;
      continue;
    }
    const Effect seeded = std::array{Effect::kNone, Effect::kPartial, Effect::kFull}[random_() % 3];
    strike = {fault.kind, fault.effect == Effect::kSeeded ? seeded : fault.effect, fault.error,
              random_()};
  }
  std::erase_if(faults_, [](const Fault& fault) { return fault.times == 0; });

  const std::uint64_t clears = clears_;
  if (held) {
    ++tally_.held;
    released_->Wait(lock, [this, releases = releases_] { return releases_ != releases; });
    --tally_.held;
  }
  lock.unlock();
  if (delay > Duration{}) runtime_.Sleep(delay);
  return clears_ == clears ? strike : std::nullopt;
}

void FaultSchedule::Inject(Fault fault) {
  const std::lock_guard lock(mutex_);
  faults_.push_back(std::move(fault));
}

void FaultSchedule::Release() {
  const std::lock_guard lock(mutex_);
  std::erase_if(faults_, [](const Fault& fault) { return fault.kind == Kind::kHold; });
  ++releases_;
  released_->NotifyAll();
}

void FaultSchedule::Clear() {
  const std::lock_guard lock(mutex_);
  faults_.clear();
  ++clears_;
  ++releases_;
  released_->NotifyAll();
}

std::uint64_t FaultSchedule::Random() {
  const std::lock_guard lock(mutex_);
  return random_();
}

void FaultSchedule::CountStruck() {
  const std::lock_guard lock(mutex_);
  ++tally_.struck;
}

FaultDisk::Tally FaultSchedule::tally() const {
  const std::lock_guard lock(mutex_);
  return tally_;
}

}  // namespace tallyfold
