#include "sync/source_pool.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/worker_pool.h"

namespace tallyfold {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kFirstRest = milliseconds(20);
constexpr std::size_t kRestDoublings = 7;
constexpr std::size_t kTimeoutDoublings = 4;
// A source that wasted some time is avoided for this many times as long.
constexpr int kSuspicion = 15;
constexpr std::size_t kFirstWindow = 2;
constexpr std::size_t kWidestWindow = 32;

// A slow source takes this many times as long for a byte as the fastest, over a noticeable time.
constexpr double kSlowRatio = 8;
constexpr Duration kNoticeable = milliseconds(250);
constexpr Duration kSlowFor = seconds(60);
// A reply smaller than this costs about as much as one of this size.
constexpr std::size_t kSmallReplyBytes = 16 << 10;

Status Cancelled() { return Error(Code::kCancelled, "the sync was cancelled"); }

}  // namespace

SourcePool::SourcePool(Runtime& runtime, Sources sources, PoolOptions options)
    : runtime_(runtime),
      options_(options),
      changed_(runtime.NewCondition()),
      last_error_(Code::kUnavailable, "there is no source") {
  for (std::unique_ptr<Source>& source : sources) {
    members_.push_back({.source = std::move(source), .window = kFirstWindow});
  }
}

Status SourcePool::Ask(const Attempt& attempt) {
  std::unique_lock lock(mutex_);
  const Time asked = runtime_.Now();
  bool failed = false;
  while (!cancelled_) {
    const Time now = runtime_.Now();
    const bool out_of_patience = now >= std::max(asked, last_success_) + options_.patience;
    if (std::ranges::all_of(members_, &Member::dropped) || (failed && out_of_patience)) {
      gave_up_on_pruned_ = SomeHavePruned();
      return GiveUp();
    }
    Member* member = Pick(now);
    if (member == nullptr) {
      changed_->BlockUntil(lock, now + kFirstRest);
      continue;
    }

    const Duration timeout = TimeoutOf(*member);
    ++member->in_flight;
    lock.unlock();
    const Result<std::size_t> received = attempt(*member->source, timeout);
    lock.lock();
    --member->in_flight;
    changed_->NotifyAll();
    if (received.ok()) {
      NoteSuccess(*member, *received, now);
      return {};
    }
    if (options_.invalid_is_final && received.status().code() == Code::kInvalid) {
      return received.status();
    }
    NoteFailure(*member, received.status(), now);
    failed = true;
  }
  return Cancelled();
}

bool SourcePool::AskInPassing(const Attempt& attempt) {
  std::vector<Source*> sources = InUse();
  {
    const std::lock_guard lock(mutex_);
    for (const Member& member : members_) {
      if (member.standing == Standing::kUntried) sources.push_back(member.source.get());
    }
  }
  sources.resize(std::min(sources.size(), options_.active_sources));
  return std::ranges::any_of(sources, [&](Source* source) {
    return !cancelled() && attempt(*source, options_.first_timeout / 2).ok();
  });
}

// Takes the active source that should answer soonest, or nothing if all of them are full.
SourcePool::Member* SourcePool::Pick(Time now) {
  // Those that have failed lately, or are slow, get a turn only when they are the best there is.
  const auto rank = [now](const Member& member) {
    if (now < member.slow_until) return 1;
    return member.standing == Standing::kFailing && now < member.suspect_until ? 2 : 0;
  };
  int best_rank = 2;
  for (const Member& member : members_) {
    if (!member.dropped()) best_rank = std::min(best_rank, rank(member));
  }

  const auto wait = [](const Member& member) {
    return std::pair(static_cast<double>(member.in_flight + 1) * member.seconds_per_byte,
                     member.in_flight);
  };
  Member* best = nullptr;
  std::size_t active = 0;
  for (Member& member : members_) {
    if (member.dropped() || rank(member) != best_rank || now < member.rests_until) continue;
    if (++active > options_.active_sources) break;
    if (member.in_flight >= member.window) continue;
    if (best == nullptr || wait(member) < wait(*best)) best = &member;
  }
  return best;
}

Duration SourcePool::TimeoutOf(const Member& member) const {
  return options_.first_timeout * (1 << member.timeout_doublings);
}

void SourcePool::NoteSuccess(Member& member, std::size_t bytes, Time started) {
  const Time now = runtime_.Now();
  last_success_ = now;
  member.has_served = true;
  if (member.dropped()) return;
  member.standing = Standing::kGood;
  member.failures = 0;

  // The window keeps answers well within the timeout, however narrow the link.
  const Duration took = now - started;
  if (took < options_.first_timeout / 4) {
    member.window = std::min(member.window + 1, kWidestWindow);
    member.timeout_doublings = 0;
  } else {
    member.window = std::max<std::size_t>(member.window / 2, 1);
  }

  const double cost = std::chrono::duration<double>(took).count() /
                      static_cast<double>(std::max(bytes, kSmallReplyBytes));
  member.seconds_per_byte =
      member.seconds_per_byte == 0 ? cost : 0.75 * member.seconds_per_byte + 0.25 * cost;
  const auto is_far_faster = [&](const Member& other) {
    return other.standing == Standing::kGood && now >= other.slow_until &&
           other.seconds_per_byte * kSlowRatio < member.seconds_per_byte;
  };
  if (took >= kNoticeable && std::ranges::any_of(members_, is_far_faster)) {
    member.slow_until = now + kSlowFor;
    member.seconds_per_byte = 0;
  }
}

void SourcePool::NoteFailure(Member& member, const Status& error, Time started) {
  if (member.dropped()) return;
  const Time now = runtime_.Now();
  last_error_ = error.During(member.source->name());
  member.window = std::max<std::size_t>(member.window / 2, 1);
  if (error.code() == Code::kPruned) {
    member.standing = Standing::kPruned;
  } else if (error.code() == Code::kCorrupt) {
    member.standing = Standing::kLiar;
    runtime_.Log(Severity::kWarning, fmt::format("sync: dropping {}", last_error_.message()));
  } else {
    const Duration rest = kFirstRest * (1 << std::min(member.failures++, kRestDoublings));
    const Duration wasted = now - started;
    member.standing = Standing::kFailing;
    member.slow_until = {};
    member.rests_until = now + rest;
    member.suspect_until = now + rest + kSuspicion * wasted;
    if (wasted >= TimeoutOf(member) / 2) {
      member.timeout_doublings = std::min(member.timeout_doublings + 1, kTimeoutDoublings);
    }
  }
}

bool SourcePool::SomeHavePruned() const {
  return std::ranges::any_of(
      members_, [](const Member& member) { return member.standing == Standing::kPruned; });
}

Status SourcePool::GiveUp() const {
  if (options_.pass_errors) return last_error_;
  if (SomeHavePruned()) {
    return Error(Code::kPruned, "no source that answers still holds the version: {}",
                 last_error_.message());
  }
  return Error(Code::kUnavailable, "no source gave a good answer: {}", last_error_.message());
}

SourcePool::Survey SourcePool::AskForOffers(
    const std::function<Status(const Offer&)>& check,
    const std::function<bool(const std::vector<Offer>&)>& enough) {
  Survey survey;
  const std::size_t width = std::min(options_.active_sources, members_.size());
  WorkerPool askers(runtime_, "offers", std::max<std::size_t>(width, 1));
  for (std::size_t first = 0; first < members_.size() && !cancelled() && !enough(survey.offers);
       first += width) {
    askers.ForEach(std::min(width, members_.size() - first), [&](std::size_t index) {
      Member& member = members_[first + index];
      const Time started = runtime_.Now();
      const Result<Offer> offer = member.source->Describe(options_.first_timeout / 2);
      const Status status = offer.ok() ? check(*offer) : offer.status();
      const std::lock_guard lock(mutex_);
      if (status.ok()) {
        survey.offers.push_back(*offer);
      } else {
        ++survey.silent;
        if (status.code() == Code::kNotReady || status.code() == Code::kHalted) ++survey.idle;
        NoteFailure(member, status, started);
      }
    });
  }
  const std::lock_guard lock(mutex_);
  survey.error = cancelled_ ? Cancelled() : GiveUp();
  return survey;
}

std::vector<Source*> SourcePool::InUse() const {
  const std::lock_guard lock(mutex_);
  std::vector<Source*> sources;
  for (const Member& member : members_) {
    if (member.standing == Standing::kGood) sources.push_back(member.source.get());
  }
  return sources;
}

std::vector<Source*> SourcePool::Used() const {
  const std::lock_guard lock(mutex_);
  std::vector<Source*> sources;
  for (const Member& member : members_) {
    const bool failed = member.standing == Standing::kFailing || member.standing == Standing::kLiar;
    if (member.has_served && !failed) sources.push_back(member.source.get());
  }
  return sources;
}

bool SourcePool::gave_up_on_pruned() const {
  const std::lock_guard lock(mutex_);
  return gave_up_on_pruned_;
}

void SourcePool::Reconsider() {
  const std::lock_guard lock(mutex_);
  gave_up_on_pruned_ = false;
  // A source may have sent bad bytes from a disk that it has since repaired.
  const bool none_left = std::ranges::all_of(members_, &Member::dropped);
  for (Member& member : members_) {
    if (none_left || member.standing == Standing::kPruned) member.standing = Standing::kUntried;
  }
}

std::vector<Source*> SourcePool::TakeBackDamaged() {
  const std::lock_guard lock(mutex_);
  std::vector<Source*> sources;
  for (Member& member : members_) {
    if (member.standing != Standing::kLiar) continue;
    member.standing = Standing::kUntried;
    sources.push_back(member.source.get());
  }
  return sources;
}

void SourcePool::Cancel() {
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  changed_->NotifyAll();
}

bool SourcePool::cancelled() const {
  const std::lock_guard lock(mutex_);
  return cancelled_;
}

}  // namespace tallyfold
