#include "sync/bridge.h"

#include <algorithm>

#include "base/check.h"
#include "sync/snapshot_sync.h"

namespace tallyfold {
namespace {

bool HasSetAsideInAGap(const Engine& engine) {
  const EngineStatistics statistics = engine.statistics();
  std::vector<VersionSpan> unheld = statistics.set_aside;
  for (const VersionSpan& held : statistics.held) unheld = Without(unheld, held);
  return std::ranges::any_of(
      unheld, [&](const VersionSpan& span) { return span.first < statistics.floor; });
}

// Sources that pruned at other times have other landmarks, so each is asked while any could help.
Status FetchLandmarks(SyncSession& session, Engine& engine) {
  const CommitPoint floor = engine.floor();
  if (!floor || !HasSetAsideInAGap(engine)) return {};
  bool is_answered = false;
  Status obstacle;
  const auto ask = [&](Source& source, Duration timeout) -> Result<std::size_t> {
    const Result<std::string> bytes = source.ReadLandmarks(*floor, timeout);
    // Release 0.4.0 does not know the request. A source that is down may stay so for good.
    const Code code = bytes.status().code();
    if (bytes.ok() || code == Code::kPruned || code == Code::kInvalid) {
      is_answered = true;
    } else if (code != Code::kUnavailable) {
      obstacle = {Code::kUnavailable, bytes.status().message()};
    }
    TF_TRY(bytes.status());
    TF_ASSIGN(const Landmarks landmarks, Landmarks::Decode(*bytes));
    Status bridged = engine.BridgeSetAside(landmarks);
    if (bridged.ok()) bridged = engine.JoinSetAside();
    if (!bridged.ok() && bridged.code() != Code::kMismatch) obstacle = std::move(bridged);
    if (HasSetAsideInAGap(engine)) return Error(Code::kPruned, "some history is still unproved");
    return bytes->size();
  };
  if (session.pool().AskInPassing(ask)) return {};
  if (session.pool().cancelled()) return Error(Code::kCancelled, "it was cancelled");
  return is_answered ? obstacle : Error(Code::kUnavailable, "no source gave its landmarks");
}

}  // namespace

Landmarks FetchLandmarksUnder(SyncSession& session, const Header& anchor) {
  Landmarks best;
  const auto reach = [&](const Landmarks& some) {
    return some.marks.empty() ? anchor.version : some.marks.front().version;
  };
  session.pool().AskInPassing([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(const std::string bytes, source.ReadLandmarks(anchor.version, timeout));
    TF_ASSIGN(Landmarks theirs, Landmarks::Decode(bytes));
    if (theirs.anchor == anchor && reach(theirs) < reach(best)) best = std::move(theirs);
    if (reach(best) > Version{0}) return Error(Code::kPruned, "another source may have older ones");
    return bytes.size();
  });
  return best;
}

Status FetchBridges(SyncSession& session, Engine& engine) {
  constexpr std::uint64_t kMostUncommitted = 64;
  const auto fetch = [&](Version last) -> Status {
    const std::vector<VersionSpan> held = engine.held();
    const auto above = std::ranges::lower_bound(held, last, {}, &VersionSpan::last);
    if (above == held.end() || above->first <= last) return {};
    TF_ASSIGN(const Header anchor, engine.HeaderAt(above->first));
    TF_ASSIGN(const AnchoredRecords proof, FetchRecords(session, last, anchor));
    TF_TRY(engine.BridgeSetAside(proof.version.header, anchor, proof.path));
    return engine.JoinSetAside();
  };
  if (engine.statistics().set_aside.empty()) return {};
  // The filler comes next, and must not fetch what is already here.
  Status obstacle = engine.JoinSetAside();
  for (const VersionSpan& range : engine.statistics().set_aside) {
    Status status = fetch(range.last);
    // With its markers lost, a node may have set aside versions that were never committed.
    for (Version last = range.last; status.code() == Code::kMismatch && last > Next(range.first) &&
                                    Number(range.last) - Number(last) < kMostUncommitted;) {
      last = Previous(last);
      status = fetch(last);
    }
    session.pool().Reconsider();
    const Code code = status.code();
    if (!status.ok() && code != Code::kPruned && code != Code::kMismatch) obstacle = status;
  }
  if (Status rest = FetchLandmarks(session, engine); obstacle.ok()) obstacle = std::move(rest);
  return obstacle.During("proving the history that is set aside");
}

}  // namespace tallyfold
