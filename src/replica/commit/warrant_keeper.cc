#include "replica/commit/warrant_keeper.h"

#include <algorithm>
#include <utility>

#include "protocol/era.h"
#include "protocol/window.h"

namespace tallyfold::replica {
namespace {

// In takeover times.
constexpr int kWarningRest = 60;

}  // namespace

bool WarrantKeeper::Admit(NodeId from, const wire::Bulletin& bulletin, const wire::Bytes& bytes,
                          Term own_term) {
  if (bulletin.term < own_term) return true;
  if (checked_ && bulletin.term <= checked_->term) return Covers(bulletin);
  if (!bulletin.warrant) {
    Hold({from, bulletin, bytes});
    return false;
  }
  Result<Heritage> heritage = CheckWarrant(*context_.view, bulletin.stub, bulletin.term,
                                           *bulletin.warrant, context_.workers, &tables_);
  if (heritage.ok()) {
    checked_ = {bulletin.term, bulletin.stub, *std::move(heritage), bytes};
    return true;
  }
  if (const Time now = context_.runtime.Now(); now >= warn_at_) {
    warn_at_ = now + kWarningRest * context_.timing.takeover;
    context_.Log(Severity::kWarning, "ignoring term {} of {}: {}", Number(bulletin.term),
                 context_.genesis.Describe(bulletin.stub), heritage.status().message());
  }
  return false;
}

bool WarrantKeeper::Covers(const wire::Bulletin& bulletin) const {
  return checked_ && bulletin.term == checked_->term && bulletin.stub == checked_->stub;
}

// The blocks of those that it drops can be fetched.
void WarrantKeeper::Hold(Arrival arrival) {
  held_at_ = context_.runtime.Now();
  if (held_.empty()) {
    questions_ = 0;
    ask_at_ = held_at_ + context_.timing.retry;
  }
  // A reminder shows that the first bulletin is not merely slower.
  if (questions_ == 0 && arrival.bulletin.is_reminder()) ask_at_ = held_at_;
  held_.push_back(std::move(arrival));
  std::size_t bytes = 0;
  for (const Arrival& one : held_) bytes += wire::PlainSize(*one.bytes);
  while (held_.size() > 1 && (held_.size() > kWindowVersions || bytes > kWindowBytes)) {
    bytes -= wire::PlainSize(*held_.front().bytes);
    held_.pop_front();
  }
}

std::vector<WarrantKeeper::Arrival> WarrantKeeper::TakeReleased() {
  std::vector<Arrival> released;
  if (!checked_ || held_.empty()) return released;
  for (Arrival& arrival : std::exchange(held_, {})) {
    if (Covers(arrival.bulletin)) {
      released.push_back(std::move(arrival));
    } else if (arrival.bulletin.term > checked_->term) {
      held_.push_back(std::move(arrival));
    }
  }
  return released;
}

// The stub has either its granters' fence, or as the first of an era one of its own.
Fence WarrantKeeper::FenceIn(const wire::Bulletin& bulletin) const {
  if (!Covers(bulletin)) return {};
  const Heritage& heritage = checked_->heritage;
  const bool is_own = bulletin.fence.term == bulletin.term &&
                      EraOf(bulletin.term) > EraOf(heritage.fence.term) &&
                      bulletin.fence.version >= heritage.head();
  return is_own ? bulletin.fence : heritage.fence;
}

const Heritage* WarrantKeeper::HeritageOf(Term term) const {
  return checked_ && checked_->term == term ? &checked_->heritage : nullptr;
}

void WarrantKeeper::OnWant(NodeId from) {
  if (checked_) context_.messenger.Send(from, checked_->first_bulletin);
}

void WarrantKeeper::Drive(Time now) {
  if (held_.empty() || now < ask_at_) return;
  if (now > held_at_ + context_.timing.takeover) return held_.clear();
  const Arrival& newest = held_.back();
  // A validator that passed a shard on may lack the warrant too.
  const bool asks_stub = context_.is_validator() && (questions_ > 0 || newest.bulletin.is_coded());
  context_.messenger.Send(asks_stub ? newest.bulletin.stub : newest.from, wire::WantWarrant{});
  ask_at_ = now + context_.timing.Backoff(std::min<std::size_t>(++questions_ + 1, 3));
}

void WarrantKeeper::Forget() {
  checked_.reset();
  held_.clear();
}

}  // namespace tallyfold::replica
