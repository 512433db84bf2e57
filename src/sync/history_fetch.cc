#include "sync/history_fetch.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/shortage.h"
#include "sync/checks.h"

namespace tallyfold {
namespace {

constexpr std::size_t kLeastBatchesAhead = 4;
// Its guess until one has come.
constexpr std::size_t kFirstBatchBytes = 1 << 20;

// Each fetcher claims the next span of versions and asks for it until it has all come. The
// consumer takes the batches in order. A fetcher waits while too many batches are ready, unless
// its own is the one that the consumer needs.
class HistoryFetchers {
 public:
  HistoryFetchers(SyncSession& session, const HistoryRange& range)
      : session_(session),
        range_(range),
        last_(range.last.value_or(range.anchor.version)),
        changed_(session.runtime().NewCondition()),
        claimed_(range.after),
        consumed_(range.after) {}

  Status Run(const HistoryConsumer& consume) {
    if (range_.after >= last_) return {};
    const std::uint64_t spans = (Number(last_) - Number(range_.after) - 1) / span_ + 1;
    std::vector<std::unique_ptr<Thread>> fetchers;
    const std::size_t count = std::min<std::uint64_t>(spans, session_.requests());
    Status started = SpawnUpTo(session_.runtime(), "history", count, fetchers, [this] {
      if (const Status status = Fetch(); !status.ok()) Stop(status);
    });
    if (fetchers.empty()) return started;
    Status status = Consume(consume);
    Stop(Error(Code::kCancelled, "the fetch has ended"));
    return status;
  }

 private:
  Status Consume(const HistoryConsumer& consume) {
    const std::uint64_t total = Number(last_) - Number(range_.after);
    session_.meter().Update(0, 0, total);
    for (std::uint64_t done = 0; done < total;) {
      TF_ASSIGN(HistoryBatch batch, TakeNext());
      const std::size_t count = batch.versions.size();
      const Version last = batch.last().header.version;
      TF_TRY(consume(std::move(batch)));
      NoteConsumed(last);
      done += count;
      session_.meter().Update(count, done, total);
    }
    return {};
  }

  Result<HistoryBatch> TakeNext() {
    std::unique_lock lock(mutex_);
    changed_->Wait(lock, [this] { return !stop_.ok() || ready_.contains(consumed_); });
    if (!stop_.ok()) return stop_;
    changed_->NotifyAll();
    return std::move(ready_.extract(consumed_).mapped());
  }

  void NoteConsumed(Version last) {
    const std::lock_guard lock(mutex_);
    consumed_ = last;
    changed_->NotifyAll();
  }

  Status Fetch() {
    while (std::optional<HistoryRequest> request = Claim()) {
      for (bool large = false; request->after < request->last;) {
        TF_ASSIGN(const bool is_next, WaitForRoom(request->after, large));
        request->only_small = range_.large_in_turn && !is_next;
        TF_ASSIGN(HistoryBatch batch, FetchBatch(*request));
        large = batch.versions.empty();
        if (large) {
          NoteRefused();
          continue;
        }
        request->after = batch.last().header.version;
        Deliver(std::move(batch), /*cut_short=*/request->after < request->last);
      }
    }
    return {};
  }

  std::optional<HistoryRequest> Claim() {
    const std::lock_guard lock(mutex_);
    if (claimed_ == last_) return std::nullopt;
    const Version after = claimed_;
    claimed_ = Version{Number(after) + std::min(span_, Number(last_) - Number(after))};
    return HistoryRequest{.after = after,
                          .last = claimed_,
                          .anchor = range_.anchor.version,
                          .limit_bytes = session_.piece_bytes(),
                          .prove_each = range_.prove_each,
                          .with_records = range_.with_records};
  }

  // Gives whether the consumer needs this batch next.
  Result<bool> WaitForRoom(Version after, bool large) {
    std::unique_lock lock(mutex_);
    changed_->Wait(lock,
                   [&] { return !stop_.ok() || after == consumed_ || (!large && HasRoomAhead()); });
    TF_TRY(stop_);
    ++asked_;
    return after == consumed_;
  }

  // One block may be far more than a piece, and then fewer than all the fetchers can have one.
  bool HasRoomAhead() const {
    const std::uint64_t batches = asked_ + ready_.size();
    return reads_ahead_ && ready_.size() < session_.requests() &&
           (batches < kLeastBatchesAhead || batches * batch_bytes_ < session_.memory_bytes());
  }

  void NoteRefused() {
    const std::lock_guard lock(mutex_);
    --asked_;
  }

  Result<HistoryBatch> FetchBatch(const HistoryRequest& request) {
    HistoryBatch batch;
    TF_TRY(session_.pool().Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
      TF_ASSIGN(batch, source.ReadHistory(request, timeout));
      if (request.only_small && batch.versions.empty()) return std::size_t{0};
      TF_TRY(CheckHistory(batch, request, range_.anchor));
      return batch.bytes();
    }));
    return batch;
  }

  // A span should come in one batch, since its fetcher can ask for the rest only afterwards.
  void Deliver(HistoryBatch batch, bool cut_short) {
    const std::uint64_t count = batch.versions.size();
    const std::uint64_t fitting = count * session_.piece_bytes() / batch.bytes();
    const std::lock_guard lock(mutex_);
    span_ = std::clamp<std::uint64_t>(cut_short ? count : std::min(fitting, 2 * span_), 1,
                                      kMaxBatchVersions);
    // A batch holds at least one block. Where those are huge, several do not fit in memory.
    constexpr std::size_t kHugeBatchBytes = 8 << 20;
    reads_ahead_ = batch.bytes() <= std::max(kHugeBatchBytes, 2 * session_.piece_bytes());
    batch_bytes_ = batch.bytes();
    --asked_;
    const Version after = batch.parent.version;
    ready_.emplace(after, std::move(batch));
    changed_->NotifyAll();
  }

  void Stop(const Status& reason) {
    const std::lock_guard lock(mutex_);
    if (stop_.ok()) stop_ = reason;
    changed_->NotifyAll();
  }

  SyncSession& session_;
  const HistoryRange& range_;
  const Version last_;

  std::mutex mutex_;  // Guards everything below.
  const std::unique_ptr<Condition> changed_;
  Version claimed_;
  Version consumed_;
  std::uint64_t span_ = range_.first_span;
  bool reads_ahead_ = true;
  std::size_t asked_ = 0;                       // Requests in flight.
  std::size_t batch_bytes_ = kFirstBatchBytes;  // Of the last that came.
  std::map<Version, HistoryBatch> ready_;       // By the parent's version.
  Status stop_;
};

}  // namespace

Status FetchHistory(SyncSession& session, const HistoryRange& range,
                    const HistoryConsumer& consume) {
  TF_CHECK(range.last.value_or(range.anchor.version) <= range.anchor.version);
  session.pool().Reconsider();
  session.meter().Begin(SyncPhase::kHistory, range.last.value_or(range.anchor.version));
  return HistoryFetchers(session, range).Run(consume);
}

}  // namespace tallyfold
