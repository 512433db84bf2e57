#include "rpc/services/stream.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/check.h"
#include "merkle/ledger_leaves.h"
#include "rpc/messages.h"
#include "rpc/services/caller.h"
#include "rpc/services/confirmations.h"
#include "rpc/services/stream_parts.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// A stream that is behind reads this much of its versions at a time.
constexpr std::size_t kRunBytes = 128 << 10;
constexpr std::size_t kPathBytes = 48 * sizeof(Hash);
// How often an idle stream looks whether its reader is still there.
constexpr Duration kIdleStep = 250ms;
// A node that is cut off is as quiet as an idle ledger. So after this many idle steps the stream
// asks a quorum for the newest version, and it ends if the node cannot show that in time.
constexpr int kStepsPerQuestion = 8;
constexpr Duration kQuorumPatience = 3s;
// Silence tells a reader that the ledger is idle. So a stream that has begun waits only this long
// for the memory to send its next message.
constexpr Duration kLongestSilence = 27s;

class Stream {
 public:
  Stream(Replica& replica, const v1::SubscribeRequest& request, ReadRoom::Claim& claim)
      : replica_(replica), request_(request), call_(claim.call()), claim_(claim) {}

  Status Run() {
    TF_TRY(Begin());
    while (next_ <= last_) {
      TF_ASSIGN(const SnapshotPointer snapshot, AwaitNext());
      TF_TRY(SendVersion(*snapshot));
      next_ = Next(next_);
      parent_ = HeaderHash(snapshot->header());
      is_first_ = false;
    }
    return {};
  }

 private:
  Status Begin() {
    if (request_.has_after()) {
      TF_ASSIGN(const Header after, SavedHeader());
      next_ = Next(after.version);
      parent_ = HeaderHash(after);
    } else if (request_.has_from_version()) {
      next_ = Version{request_.from_version()};
    } else {
      TF_ASSIGN(const SnapshotPointer newest, ReadFor(call_, replica_, std::nullopt));
      next_ = Next(newest->header().version);
      return {};
    }
    Status held = replica_.ReadAt(next_).status();
    if (held.code() != Code::kNotYetCommitted) return held;

    // A reader that is ahead of the whole ledger has followed a history that a restore gave up. If
    // it waited, it would miss the versions that take that history's place.
    TF_TRY(CatchUp(std::min(kQuorumPatience, TimeLeft(call_))));
    const Result<SnapshotPointer> before = ReadFor(call_, replica_, Previous(next_));
    // The floor may have come as far as `next_`, whose header names its parent too.
    if (before.status().code() == Code::kPruned) return replica_.ReadAt(next_).status();
    TF_TRY(before.status().During(fmt::format("resuming at version {}", Number(next_))));
    return CheckParent(HeaderHash((*before)->header()));
  }

  Result<Header> SavedHeader() const {
    Result<Header> after = FromMessage(request_.after());
    if (after.ok() && after->version != Version{UINT64_MAX} && !request_.has_from_version()) {
      return after;
    }
    return Error(Code::kInvalid, "after takes a whole header, in place of from_version");
  }

  Status CheckParent(const Hash& parent) const {
    if (!parent_ || *parent_ == parent) return {};
    return Error(Code::kMismatch, "the ledger's version {} is not the one that the reader has seen",
                 Number(Previous(next_)));
  }

  Status CatchUp(Duration timeout) {
    return ReadFreshFor(call_, replica_, timeout)
        .status()
        .During("checking that the stream is up to date");
  }

  Result<SnapshotPointer> AwaitNext() {
    for (int steps = 1;; ++steps) {
      TF_TRY(CheckCaller(call_));
      Result<SnapshotPointer> snapshot = ReadPinned(replica_, next_);
      if (snapshot.status().code() != Code::kNotYetCommitted) return snapshot;
      claim_.SetPatience(kLongestSilence);
      const Status waited = replica_.WaitForVersion(next_, kIdleStep).status();
      if (waited.code() != Code::kNotYetCommitted) TF_TRY(waited);
      if (steps % kStepsPerQuestion == 0) TF_TRY(CatchUp(kQuorumPatience));
    }
  }

  Result<std::vector<VersionRecords>> ReadRecords(const Snapshot& snapshot, Version last) {
    TF_ASSIGN(const Snapshot::ReadingBytes reading, snapshot.BytesToRead());
    std::vector<VersionRecords> run;
    std::size_t sending_bytes = 0;
    TF_TRY(claim_.Build([&]() -> Status {
      std::vector<VersionRecords> found;
      // The look covers the small versions that may follow the first.
      TF_TRY(claim_.AddWhile(reading.version, [&] {
        return claim_.Look(1, [&]() -> Status {
          TF_ASSIGN(found, snapshot.RecordsOnward(last, kRunBytes));
          return {};
        });
      }));
      const std::size_t path_bytes = request_.prove() ? found.size() * kPathBytes : 0;
      sending_bytes = PartEncoder::MemoryToSend(found) + path_bytes;
      TF_TRY(claim_.Add(sending_bytes));
      run = std::move(found);
      return {};
    }));
    claim_.Keep(sending_bytes);
    return run;
  }

  Status ReadRun(const Snapshot& snapshot) {
    std::vector<VersionRecords> run;
    if (request_.headers_only()) {
      run.push_back({.header = snapshot.header()});
    } else {
      TF_ASSIGN(run, ReadRecords(snapshot, last_));
    }
    if (request_.prove()) {
      TF_ASSIGN(confirmations_, RunConfirmations::Of(replica_, run));
    }
    std::ranges::reverse(run);
    unsent_ = std::move(run);
    return {};
  }

  v1::VersionPart EndingOf(const VersionRecords& version) const {
    v1::VersionPart ending;
    if (!confirmations_) return ending;
    confirmations_->Confirm(version.header, *ending.mutable_confirmation());
    if (is_first_ && next_ > Version{0} && !request_.headers_only()) {
      ToMessage(version.parent, *ending.mutable_parent());
      ToMessage(version.parent_frontier, *ending.mutable_parent_frontier());
    }
    return ending;
  }

  Status SendVersion(const Snapshot& snapshot) {
    TF_TRY(CheckParent(snapshot.header().parent));
    if (unsent_.empty()) TF_TRY(ReadRun(snapshot));
    // A run is read ahead of the pins, and a slow reader may outlast a going back.
    if (unsent_.back().header != snapshot.header())
      return Error(Code::kUnavailable, "its version {} has been replaced", Number(next_));
    const v1::VersionPart ending = EndingOf(unsent_.back());
    PartEncoder parts(unsent_.back(), ending,
                      {.transaction_count = snapshot.transaction_count(),
                       .first_index = is_first_ ? request_.from_index() : 0,
                       .whole_transactions = request_.whole_transactions(),
                       .filter = {request_.account_prefix(), call_.caller().scope()},
                       .prove_skipped = request_.prove()});
    // A version that is large enough to borrow is a run of its own.
    bool forgotten = false;
    const std::function<void()> forget = [&] {
      std::ignore = std::exchange(unsent_.back().records, {});
      parts.Forget();
      forgotten = true;
    };
    while (!parts.done()) {
      if (std::exchange(forgotten, false)) {
        TF_ASSIGN(std::vector<VersionRecords> again, ReadRecords(snapshot, next_));
        unsent_.back().records = std::move(again.front().records);
      }
      TF_ASSIGN(std::string part, parts.Next());
      if (parts.done()) unsent_.pop_back();
      if (unsent_.empty()) claim_.Keep(part.size());
      const bool can_forget = !parts.done() && unsent_.size() == 1;
      TF_TRY(claim_.Write(std::move(part), can_forget ? forget : nullptr));
      claim_.SetPatience(kLongestSilence);
    }
    if (unsent_.empty()) claim_.Keep(0);
    return {};
  }

  Replica& replica_;
  const v1::SubscribeRequest& request_;
  const ServerCall& call_;
  ReadRoom::Claim& claim_;
  const Version last_{request_.has_to_version() ? request_.to_version() : UINT64_MAX};

  Version next_{};
  std::optional<Hash> parent_;  // What the header of `next_` must name, if the reader has seen it.
  bool is_first_ = true;
  std::vector<VersionRecords> unsent_;             // The rest of a run, with `next_` at the back.
  std::optional<RunConfirmations> confirmations_;  // Of that run.
};

}  // namespace

Status StreamVersions(Replica& replica, const v1::SubscribeRequest& request,
                      ReadRoom::Claim& claim) {
  return Stream(replica, request, claim).Run();
}

}  // namespace tallyfold
