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

Time FreshReads::Drive(Time now, wire::Answer own, const Header& header, Version pinned) {
  const Version committed = header.version;
  const Timing& timing = context_.timing;
  const Version shown = std::min(committed, pinned);
  const auto is_asking = [this] { return !questions_.empty() && !questions_.back().target; };
  if (!unasked_.empty() && !is_asking() && now >= ask_at_) {
    const wire::Ask ask{
        .nonce = context_.runtime.Random(), .own = header, .seats_mark = seats_.mark()};
    questions_.push_back(
        {{context_.genesis, context_.self(), ask, 2 * timing.retry, timing.takeover / 4},
         std::exchange(unasked_, {}),
         shown});

    ask_at_ = now + kPausePerValidator * (context_.genesis.validators.size() - 1);
    ++context_.counters.fresh_read_questions;
  }
  if (is_asking() && own.committed) {
    Question& question = questions_.back();
    own.nonce = question.canvass.nonce();
    Record(question, context_.self(), own);
  }
  if (is_asking()) questions_.back().canvass.Drive(context_.messenger, now);

  for (Question& question : questions_) {
    if (!question.target || *question.target > committed) continue;
    if (*question.target < question.shown) {
      const Status stray =
          Error(Code::kUnavailable,
                "a quorum has lost version {}, so this node may hold another history than theirs",
                Number(question.shown));
      for (Waiter& waiter : std::exchange(question.waiters, {})) Finish(waiter, stray);
    }
    if (!question.wanted) {
      question.wanted = committed;
      question.wanted_until = now + timing.takeover / 2;
    }
    if (shown < (now < question.wanted_until ? *question.wanted : question.least)) continue;
    for (Waiter& waiter : std::exchange(question.waiters, {})) Finish(waiter, shown);
  }
  while (!by_version_.empty() && by_version_.begin()->first <= shown) {
    Finish(by_version_.extract(by_version_.begin()).mapped(), shown);
  }
  if (now >= expire_at_) {
    Expire(now, committed, shown);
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
  if (answer.evidence) return;  // Its sender has another history.
  if (!question.canvass.Add(from, answer) || question.canvass.replies().size() < quorum) return;
  std::vector<Version> markers;
  std::vector<Version> pins;
  for (const auto& [validator, reply] : question.canvass.replies()) {
    markers.push_back(reply.committed.value_or(Version{0}));
    pins.push_back(reply.pinned.value_or(markers.back()));
  }
  const auto highest_of_a_quorum = [quorum](std::vector<Version>& versions) {
    std::ranges::nth_element(versions, versions.begin() + static_cast<std::ptrdiff_t>(quorum - 1));
    return versions[quorum - 1];
  };
  question.target = highest_of_a_quorum(markers);
  question.least = highest_of_a_quorum(pins);
}

void FreshReads::Expire(Time now, Version committed, Version shown) {
  const auto expire = [&](Waiter& waiter, const auto& describe) {
    if (now < waiter.deadline) return false;
    Finish(waiter, describe());
    return true;
  };
  const auto no_quorum = [] {
    return Error(Code::kUnavailable, "no quorum of validators answered in time for a fresh read");
  };
  const auto unpinned = [shown](Code code) {
    return Error(code, "no quorum's pins are known to hold more than version {}", Number(shown));
  };
  std::erase_if(unasked_, [&](Waiter& waiter) { return expire(waiter, no_quorum); });
  for (Question& question : questions_) {
    std::erase_if(question.waiters, [&](Waiter& waiter) {
      if (!question.target) return expire(waiter, no_quorum);
      return expire(waiter, [&] {
        if (*question.target <= committed) return unpinned(Code::kUnavailable);
        return Error(Code::kUnavailable, "a fresh read needs version {}, and this node is at {}",
                     Number(*question.target), Number(committed));
      });
    });
  }
  for (auto entry = by_version_.begin(); entry != by_version_.end();) {
    const bool expired = expire(entry->second, [&] {
      if (entry->first <= committed) return unpinned(Code::kNotYetCommitted);
      return Error(Code::kNotYetCommitted, "version {} is above the commit point, {}",
                   Number(entry->first), Number(committed));
    });
    entry = expired ? by_version_.erase(entry) : std::next(entry);
  }
}

}  // namespace tallyfold::replica
