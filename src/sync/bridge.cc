#include "sync/bridge.h"

#include <algorithm>

#include "base/check.h"
#include "sync/snapshot_sync.h"

namespace tallyfold {

Status FetchBridges(SyncSession& session, Engine& engine, const AncestorTest& is_ancestor) {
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
    if (status.code() == Code::kPruned && is_ancestor)
      status = engine.annexes().ServeSetAside(range.last, is_ancestor);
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
  return obstacle.During("proving the history that is set aside");
}

}  // namespace tallyfold
