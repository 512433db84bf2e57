#include "replica/clients/fresh_reads.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallyfold::replica {
namespace {

constexpr std::size_t kMostWaiters = 65'536;
// Spaces the questions, so that a node sends at most 10,000 messages a second for them.
constexpr Duration kPausePerValidator = std::chrono::microseconds(100);

}  // namespace

void FreshReads::AwaitFresh(Time deadline, Replica::VersionCallback done) {
  if (Admit(done)) unasked_.push_back({deadline, std::move(done)});
}

void FreshReads::AwaitVersion(Version version, Time deadline, Replica::VersionCallback done) {
  if (Admit(done)) by_version_.emplace(version, Waiter{deadline, std::move(done)});
}

void FreshReads::OnAnswer(NodeId from, const wire::Answer& answer) {
  for (Question& question : questions_) Record(question, from, answer);
}

Time FreshReads::Drive(Time now, CommitPoint reported, Version committed) {
  const Timing& timing = context_.timing;
  const auto is_asking = [this] { return !questions_.empty() && !questions_.back().target; };
  if (!unasked_.empty() && !is_asking() && now >= ask_at_) {
    const wire::Ask ask{.nonce = context_.runtime.Random(), .seats_mark = seats_.mark()};
    questions_.push_back(
        {{context_.genesis, context_.self(), ask, 2 * timing.retry, timing.takeover / 4},
         std::exchange(unasked_, {})});

    ask_at_ = now + kPausePerValidator * (context_.genesis.validators.size() - 1);
    ++context_.counters.fresh_read_questions;
  }
  if (is_asking() && reported) {
    Question& question = questions_.back();
    Record(question, context_.self(), {.nonce = question.canvass.nonce(), .committed = reported});
  }
  if (is_asking()) questions_.back().canvass.Drive(context_.messenger, now);

  for (Question& question : questions_) {
    if (!question.target || *question.target > committed) continue;
    for (Waiter& waiter : std::exchange(question.waiters, {})) Finish(waiter, committed);
  }
  while (!by_version_.empty() && by_version_.begin()->first <= committed) {
    Finish(by_version_.extract(by_version_.begin()).mapped(), committed);
  }
  if (now >= expire_at_) {
    Expire(now, committed);
    expire_at_ = now + timing.retry / 2;
  }
  std::erase_if(questions_, [](const Question& question) { return question.waiters.empty(); });
  return unasked_.empty() || is_asking() ? Time::max() : ask_at_;
}

void FreshReads::Enter() {
  for (Question& question : std::exchange(questions_, {})) {
    std::ranges::move(question.waiters, std::back_inserter(unasked_));
  }
}

void FreshReads::FailAll(const Status& error) {
  if (waiting_ == 0) return;
  for (Waiter& waiter : std::exchange(unasked_, {})) Finish(waiter, error);
  for (Question& question : std::exchange(questions_, {})) {
    for (Waiter& waiter : question.waiters) Finish(waiter, error);
  }
  for (auto& [version, waiter] : std::exchange(by_version_, {})) Finish(waiter, error);
}

bool FreshReads::Admit(const Replica::VersionCallback& done) {
  if (waiting_ >= kMostWaiters) {
    done(Error(Code::kOverloaded, "{} reads are already waiting", waiting_));
    return false;
  }
  ++waiting_;
  return true;
}

void FreshReads::Finish(Waiter& waiter, Result<Version> result) {
  --waiting_;
  waiter.done(std::move(result));
}

void FreshReads::Record(Question& question, NodeId from, const wire::Answer& answer) {
  const std::size_t quorum = context_.genesis.quorum();
  if (!answer.seatings.empty()) {
    question.canvass.RejectIf([this](NodeId validator, const wire::Answer& earlier) {
      return seats_.IsSuperseded(validator, earlier.seat);
    });
  }
  if (!question.canvass.Add(from, answer) || question.canvass.replies().size() < quorum) return;
  std::vector<Version> markers;
  for (const auto& [validator, reply] : question.canvass.replies()) {
    markers.push_back(reply.committed.value_or(Version{0}));
  }
  std::ranges::nth_element(markers, markers.begin() + static_cast<std::ptrdiff_t>(quorum - 1));
  question.target = markers[quorum - 1];
}

void FreshReads::Expire(Time now, Version committed) {
  const auto expire = [&](Waiter& waiter, const auto& describe) {
    if (now < waiter.deadline) return false;
    Finish(waiter, describe());
    return true;
  };
  const auto no_quorum = [] {
    return Error(Code::kUnavailable, "no quorum of validators answered in time for a fresh read");
  };
  std::erase_if(unasked_, [&](Waiter& waiter) { return expire(waiter, no_quorum); });
  for (Question& question : questions_) {
    std::erase_if(question.waiters, [&](Waiter& waiter) {
      if (!question.target) return expire(waiter, no_quorum);
      return expire(waiter, [&] {
        return Error(Code::kUnavailable, "a fresh read needs version {}, and this node is at {}",
                     Number(*question.target), Number(committed));
      });
    });
  }
  for (auto entry = by_version_.begin(); entry != by_version_.end();) {
    const bool expired = expire(entry->second, [&] {
      return Error(Code::kNotYetCommitted, "version {} is above the commit point, {}",
                   Number(entry->first), Number(committed));
    });
    entry = expired ? by_version_.erase(entry) : std::next(entry);
  }
}

}  // namespace tallyfold::replica
