#include "replica/clients/submitter.h"

#include <set>
#include <utility>
#include <vector>

#include "protocol/era.h"
#include "protocol/window.h"
#include "replica/clients/receipts.h"

namespace tallyfold::replica {
namespace {

// Stands for what a submission costs beside its transactions, and so bounds their number.
constexpr std::size_t kEntryOverheadBytes = 1024;
// How long a submission may have waited for a block before more are refused, in takeover times.
constexpr int kLongestQueue = 2;
// How far back a whole block's search may have to read, and how much of that is one step.
constexpr std::uint64_t kMostVersionsRead = 100'000;
constexpr std::uint64_t kVersionsPerStep = 256;

// How long a whole block that cannot be offered may hold up others.
Duration LongestHold(const Timing& timing) { return timing.takeover / 2; }

Status Backlogged() {
  return Error(Code::kOverloaded, "the network is not keeping up with submissions");
}

Status Overdue(bool in_lookup, bool safe_to_repeat) {
  if (!in_lookup) {
    return Error(Code::kUnavailable,
                 "no quorum confirmed the transactions in time, though they may yet commit");
  }
  return Error(Code::kUnavailable,
               "the transactions may have run, and this node did not finish looking that up in "
               "time{}",
               safe_to_repeat ? ": a retry here goes on with the search" : "");
}

}  // namespace

Submitter::Submitter(Context& context, const Committer& committer, const Relay& relay)
    : context_(context),
      committer_(committer),
      relay_(relay),
      stream_id_(context.runtime.Random()),
      clerk_(context.runtime) {}

// One large submission at a time waits beside the others. Among them, it would never find room on a
// busy node.
bool Submitter::IsLarge(std::size_t bytes) const {
  return bytes > context_.options.pending_submission_bytes / 2;
}

void Submitter::Submit(Request request) {
  const std::size_t bytes = ListBytes(request.submission.transactions) + kEntryOverheadBytes;
  if (IsLarge(bytes) ? large_bytes_ > 0
                     : live_bytes_ + bytes > context_.options.pending_submission_bytes) {
    ++context_.counters.submissions_overloaded;
    return request.done(Error(Code::kOverloaded, "{} submissions of {} bytes are already waiting",
                              live_.size(), live_bytes_ + large_bytes_));
  }
  if (IsBacklogged(context_.runtime.Now())) {
    ++context_.counters.submissions_overloaded;
    return request.done(Backlogged());
  }
  // Its answer would come late, and more than two thirds of the validators do not lag.
  if (const Duration lag = lag_.Lag(context_.runtime.Now());
      context_.is_validator() && lag > context_.timing.heartbeat) {
    ++context_.counters.submissions_overloaded;
    return request.done(Error(Code::kOverloaded,
                              "this validator commits {} ms after the others: ask another",
                              lag / std::chrono::milliseconds(1)));
  }
  Submission& submission = request.submission;
  const bool anonymous = submission.request == RequestId::kAnonymous;
  if (anonymous && !submission.whole_block_after) {
    submission.request = RequestId{context_.runtime.Random()};
  }
  const auto entry = std::make_shared<Entry>(++serials_, std::move(request), bytes, anonymous);
  (IsLarge(bytes) ? large_bytes_ : live_bytes_) += bytes;
  if (std::optional<Version>& after = entry->request.submission.whole_block_after) {
    entry->given_after = *after;
    after = marks_.Resume(entry->request.submission.request, entry->transactions(), *after);
  }
  live_.emplace(entry->serial, entry);
  Requeue(entry);
}

void Submitter::OnPlacements(NodeId from, const wire::Placements& message) {
  if (!context_.genesis.IsStub(from) || message.term < fence_.term) return;
  acknowledged_ = std::max(acknowledged_, message.acknowledged);
  if (message.term != term_ || message.stream_id != stream_id_) return;

  const Time now = context_.runtime.Now();
  for (const wire::Placements::Placement& placement : message.placements) {
    const std::uint64_t index = placement.number - first_unplaced_;
    if (index >= offered_.size() || std::exchange(offered_[index].placed, true)) continue;
    const EntryPointer& entry = offered_[index].entry;
    if (!entry->open()) continue;
    if (placement.over_limit) {
      --entry->offers;
      Finish(entry, Error(Code::kInvalid,
                          "the ordering stub holds blocks to a lower limit than this node: split "
                          "the transactions, and give every member the same least_memory"));
    } else if (!placement.refusal.empty()) {
      --entry->offers;
      Finish(entry, Status(Code::kInvalid, placement.refusal));
    } else if (placement.denied) {
      --entry->offers;
      Finish(entry,
             Error(Code::kDenied,
                   "the ordering stub's followers file does not mark this follower as may_submit"));
    } else if (placement.deferred) {
      --entry->offers;
      epoch_ends_ = true;
      Requeue(entry);
    } else if (placement.era_ended) {
      Finish(entry, Error(Code::kNotFound, "the request's era has ended: the ledger is in era {}",
                          EraOf(term_)));
    } else if (placement.block.version == Version{0}) {
      entry->offer_at = now + context_.timing.retry;
      Requeue(entry);
      if (!entry->held_since) entry->held_since = now;
      RefuseIfHeldTooLong(entry, now);
    } else {
      entry->stage = Entry::Stage::kPlaced;
      placed_.emplace(placement.block.version, Placed{entry, placement, term_, entry->offers});
    }
  }
  for (; !offered_.empty() && offered_.front().placed; ++first_unplaced_) {
    offered_bytes_ -= offered_.front().entry->bytes;
    window_.NotePlaced(offered_.front().entry->bytes, now);
    offered_.pop_front();
    recall_at_ = now + 2 * context_.timing.retry;
  }

  if (!message.resend_from) return;
  const std::uint64_t end = first_unplaced_ + offered_.size();
  if (*message.resend_from >= std::exchange(recalled_below_, 0)) return;
  // The stub has dropped everything after the gap as well.
  for (std::uint64_t n = std::max(*message.resend_from, first_unplaced_); n < end; ++n) {
    SendOffer(n);
  }
}

void Submitter::OnBulletin(const wire::Bulletin& bulletin) {
  acknowledged_ = std::max(acknowledged_, bulletin.acknowledged);
  context_.origins.Learn(bulletin.origins);
  if (const std::optional<Certificate>& certificate = bulletin.certificate) {
    context_.origins.NoteCertified(certificate->term, certificate->header.version);
  }
  if (context_.is_validator()) AskForMissedOrigins(bulletin);
}

void Submitter::Drive(Time now, const Engine* engine, Term term) {
  if (jumps_ != committer_.jumps()) ForgetSearches();
  if (const std::shared_ptr<const Certificate>& newest = committer_.newest()) {
    context_.origins.NoteCertified(newest->term, newest->header.version);
  }
  if (relay_.news() && relay_.news()->term > term_) {
    BeginStream(relay_.news()->term, relay_.news()->stub);
  }
  // The versions beyond a fence will be made again, and must be acknowledged again.
  if (const Fence fence = committer_.fence(); std::exchange(fence_, fence) < fence) {
    acknowledged_ = std::min(acknowledged_, fence_.version);
  }
  if (large_bytes_ > 0) ShareBlocks();
  window_.Age(now);
  if (engine != nullptr) {
    const Version committed = committer_.chain().base().version;
    lag_.Update(now, committed, acknowledged_);
    while (!placed_.empty() && placed_.begin()->first <= committed) {
      Resolve(placed_.extract(placed_.begin()).mapped(), *engine);
    }
    for (Candidate& candidate : std::exchange(untraced_, {})) {
      --candidate.entry->inquiries;
      Trace(std::move(candidate), now);
    }
    while (!decided_.empty() && decided_.begin()->first <= acknowledged_) {
      auto [entry, acknowledgement] = std::move(decided_.extract(decided_.begin()).mapped());
      Finish(entry, std::move(acknowledgement));
    }
    // An unnumbered submission that went to a term which has been closed would end in doubt.
    if (term <= term_ && !epoch_ends_ && !committer_.ending()) OfferUnsent(now, *engine);
  }
  if (!offered_.empty() && now >= recall_at_) {
    recalled_below_ = first_unplaced_ + offered_.size();
    context_.messenger.Send(stub_, wire::Recall{stream(), recalled_below_});
    recall_at_ = now + 2 * context_.timing.retry;
  }
  if (now >= expire_at_) {
    Expire(now);
    expire_at_ = now + context_.timing.retry;
  }
}

void Submitter::ForgetAcknowledged() {
  acknowledged_ = Version{0};
  lag_ = {};
}

void Submitter::Enter() {
  BeginStream(Term{0}, NodeId{});
  acknowledged_ = std::min(acknowledged_, Previous(context_.view->floor()));
  fence_ = committer_.fence();
  origins_checked_ = {};
}

void Submitter::FailAll(const Status& error) {
  while (!live_.empty()) Finish(EntryPointer(live_.begin()->second), error);
  placed_.clear();
  untraced_.clear();
  decided_.clear();
}

// A queue that is longer than clients will wait serves only those who have given up, and their
// retries keep it that long.
bool Submitter::IsBacklogged(Time now) const {
  if (!relay_.LiveStub(now)) return false;
  // Full links have nothing to spare for clearing a backlog.
  const Duration takeover = context_.timing.takeover;
  const Time long_ago =
      now - (relay_.news()->links_are_full ? takeover / 3 : kLongestQueue * takeover);
  if (!offered_.empty() && offered_.front().offered_at < long_ago) return true;
  // The first may be a whole block that waits only for as long as nothing is behind it.
  return unsent_.size() > 1 && std::next(unsent_.begin())->second->queued_at < long_ago;
}

void Submitter::BeginStream(Term term, NodeId stub) {
  term_ = term;
  stub_ = stub;
  epoch_ends_ = false;
  offered_.clear();
  first_unplaced_ = recalled_below_ = offered_bytes_ = 0;

  std::set<EntryPointer> kept;
  for (const auto& [version, placed] : placed_) {
    if (KeepsPlace(placed)) kept.insert(placed.entry);
  }
  std::vector<EntryPointer> in_doubt;
  for (const auto& [serial, entry] : live_) {
    if (kept.contains(entry)) continue;
    if (entry->open() && entry->request.safe_to_repeat) {
      if (entry->stage != Entry::Stage::kUnsent) entry->held_since.reset();
      Requeue(entry);
    } else if (entry->stage == Entry::Stage::kOffered) {
      in_doubt.push_back(entry);
    }
  }
  for (const EntryPointer& entry : in_doubt) {
    Finish(entry, Error(Code::kUnavailable,
                        "the ordering stub changed, so these unnumbered transactions may or may "
                        "not have been ordered"));
  }
}

// Its block comes before all that this term will be offered, so a copy would only be a duplicate.
// A whole block or a change must be offered again, in case that place is traced to another sender.
bool Submitter::KeepsPlace(const Placed& placed) const {
  const Entry& entry = *placed.entry;
  const wire::BlockId& block = placed.placement.block;
  const Chain::Link* const link = committer_.chain().At(block.version);
  return entry.stage == Entry::Stage::kPlaced && placed.offer == entry.offers &&
         !entry.is_whole() && !IsLoneChange(entry.transactions()) &&
         committer_.order().term == term_ && block.version <= committer_.order().followed &&
         link != nullptr && link->block->hash == block.hash;
}

void Submitter::OfferUnsent(Time now, const Engine& engine) {
  while (term_ != Term{0} && !unsent_.empty()) {
    if (offered_bytes_ >= window_.Bytes(context_.genesis.validators.size())) return ShedStale(now);
    // The stub may send a whole block back, and then nothing must have passed it.
    if (!offered_.empty() && offered_.back().entry->is_whole()) return;
    const EntryPointer entry = unsent_.begin()->second;
    if (now < entry->offer_at) return;
    if (AnswerRepeatedChange(entry)) continue;
    if (MustWait(entry, engine)) {
      if (!entry->open()) continue;
      if (!entry->held_since) entry->held_since = now;
      if (RefuseIfHeldTooLong(entry, now)) continue;
      return;
    }
    unsent_.erase(unsent_.begin());
    entry->stage = Entry::Stage::kOffered;
    ++entry->offers;
    newest_offered_ = std::max(newest_offered_, entry->serial);
    if (offered_.empty()) recall_at_ = now + 2 * context_.timing.retry;
    offered_.push_back({entry, now});
    offered_bytes_ += entry->bytes;
    SendOffer(first_unplaced_ + offered_.size() - 1);
  }
}

// In a queue that moves, what has used a third of its time here would be ordered about when its
// client gives up, and so would everything behind it.
void Submitter::ShedStale(Time now) {
  while (window_.is_moving() && !unsent_.empty()) {
    const EntryPointer entry = unsent_.begin()->second;
    if (entry->offers > 0 || 2 * (now - entry->queued_at) < entry->request.deadline - now) return;
    ++context_.counters.submissions_overloaded;
    Finish(entry, Backlogged());
  }
}

bool Submitter::RefuseIfHeldTooLong(const EntryPointer& entry, Time now) {
  if (!entry->is_whole() || unsent_.size() == 1 ||
      now < *entry->held_since + LongestHold(context_.timing)) {
    return false;
  }
  ++context_.counters.submissions_overloaded;
  Finish(entry, Error(Code::kOverloaded,
                      "this node has yet to reach or search the versions after {}, and others "
                      "wait behind the block: send it again",
                      Number(*entry->request.submission.whole_block_after)));
  return true;
}

bool Submitter::MustWait(const EntryPointer& entry, const Engine& engine) {
  if (!entry->is_whole()) return false;
  const Version newest =
      std::max(committer_.order().head.version, committer_.chain().base().version);
  return entry->inquiries > 0 || entry->request.submission.whole_block_after > newest ||
         SearchHistoryFirst(entry, engine);
}

// The stub remembers only its latest blocks, so this node searches the ones before them. It reads
// only those that it does not know to be another request's.
bool Submitter::SearchHistoryFirst(const EntryPointer& entry, const Engine& engine) {
  Submission& submission = entry->request.submission;
  const Version committed = committer_.chain().base().version;
  const auto is_anothers = [&](Version version) {
    return context_.origins.RequestOf(version, 0).value_or(submission.request) !=
           submission.request;
  };
  Version& after = *submission.whole_block_after;
  while (after < committed && is_anothers(Next(after))) after = Next(after);
  if (std::exchange(entry->searched, false) || after >= committed) return false;
  if (Number(committed) - Number(after) > kMostVersionsRead) {
    Finish(entry, Error(Code::kInvalid, "a whole block must follow one of the last {} versions",
                        kMostVersionsRead));
    return true;
  }

  Version last = Next(after);
  while (last < committed && Number(last) - Number(after) < kVersionsPerStep &&
         !is_anothers(Next(last))) {
    last = Next(last);
  }
  entry->has_read = true;
  const auto search_on = [this, entry, last, committed,
                          jumps = jumps_](std::optional<Version> anothers) {
    if (jumps != jumps_) return;
    entry->request.submission.whole_block_after = anothers.value_or(last);
    entry->searched = !anothers && last == committed;
    if (!entry->open()) MarkSearch(*entry);
  };
  AskClerk({.entry = entry, .otherwise = search_on}, [&engine, entry, after, last] {
    return FindWholeBlock(engine, entry->transactions(), after, last);
  });
  return true;
}

// The versions that were searched may have been given up, and made again.
void Submitter::ForgetSearches() {
  jumps_ = committer_.jumps();
  marks_ = {};
  for (const auto& [serial, entry] : live_) {
    if (!entry->is_whole()) continue;
    entry->request.submission.whole_block_after = entry->given_after;
    entry->searched = false;
  }
}

void Submitter::MarkSearch(const Entry& entry) {
  const Submission& submission = entry.request.submission;
  marks_.Note(submission.request, entry.transactions(), entry.given_after,
              *submission.whole_block_after);
}

// A large submission that has become a block need not be held twice while that commits.
void Submitter::ShareBlocks() {
  for (const auto& [version, placed] : placed_) {
    Entry& entry = *placed.entry;
    if (!IsLarge(entry.bytes) || entry.block || entry.inquiries > 0 || !entry.open()) continue;
    const BlockPointer block = committer_.chain().Find(placed.placement.block);
    if (block == nullptr || block->transactions != entry.transactions()) continue;
    entry.block = block;
    const ByteList freed = std::move(entry.request.submission.transactions);
  }
}

void Submitter::SendOffer(std::uint64_t number) {
  const Entry& entry = *offered_[number - first_unplaced_].entry;
  // The stub would only make it wait, and this node needs the memory. A recall sends it later.
  if (entry.bytes > OfferWindow::kMostBytes && committer_.HoldsDearBlock()) return;
  const Submission& submission = entry.request.submission;
  context_.messenger.Send(
      stub_, wire::Offer{stream(), number, submission.whole_block_after, entry.transactions(),
                         submission.request, submission.era, entry.request.keeps_time});
}

void Submitter::Requeue(const EntryPointer& entry) {
  entry->stage = Entry::Stage::kUnsent;
  entry->queued_at = context_.runtime.Now();
  unsent_.emplace(entry->serial, entry);
}

void Submitter::Decide(const EntryPointer& entry, Acknowledgement acknowledgement) {
  entry->stage = Entry::Stage::kDecided;
  unsent_.erase(entry->serial);
  const Version version = acknowledgement.version;
  decided_.emplace(version, std::pair{entry, std::move(acknowledgement)});
}

// An entry that is still in the stream stays there, since the stub accepts no gaps.
void Submitter::Finish(const EntryPointer& entry, Result<Acknowledgement> result) {
  if (live_.erase(entry->serial) == 0) return;
  entry->answered = true;
  if (entry->has_read && !result.ok()) MarkSearch(*entry);
  entry->stage = Entry::Stage::kDecided;
  unsent_.erase(entry->serial);
  (IsLarge(entry->bytes) ? large_bytes_ : live_bytes_) -= entry->bytes;
  if (entry->offers > 0 && OrderedNothing(result.status().code())) {
    result = Status(Code::kUnavailable, result.status().message());
  }
  if (result.ok()) ++context_.counters.submissions_acknowledged;
  std::exchange(entry->request.done, nullptr)(std::move(result));
}

void Submitter::Expire(Time now) {
  std::vector<EntryPointer> expired;
  for (const auto& [serial, entry] : live_) {
    if (now >= entry->request.deadline) expired.push_back(entry);
  }
  for (const EntryPointer& entry : expired) {
    Finish(entry, Overdue(entry->inquiries > 0, entry->request.safe_to_repeat));
  }
  if (expired.empty()) return;
  std::erase_if(placed_, [](const auto& item) { return !item.second.entry->open(); });
}

}  // namespace tallyfold::replica
