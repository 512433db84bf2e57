#pragma once

// A node that takes snapshots of a whole ledger, and sets aside what it held before.

#include <gmock/gmock.h>

#include "base/check.h"
#include "disk/files.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "support/sweep.h"
#include "support/writes_checks.h"
#include "sync/bridge.h"
#include "sync/filler.h"
#include "sync/fixture.h"
#include "sync/peer_repair.h"
#include "tallyfold/directory.h"

namespace tallyfold {

inline void PrintTo(const VersionSpan& span, std::ostream* out) {
  *out << Number(span.first) << " to " << Number(span.last);
}

using Spans = std::vector<VersionSpan>;

inline VersionSpan Span(std::uint64_t first, std::uint64_t last) {
  return {Version{first}, Version{last}};
}

class RangeRig {
 public:
  RangeRig(Runtime& runtime, ServingLedger& whole, std::uint64_t seed = 1)
      : ledger(&whole), node(runtime, seed) {
    EXPECT_OK(node.Open());
  }

  Engine& engine() { return node.engine(); }
  EngineStatistics statistics() { return engine().statistics(); }
  bool Await(const std::function<bool()>& done) { return Eventually(node.runtime(), done); }

  Status WithPeer(const std::function<Status(SyncSession&)>& work) {
    SyncSession session(node.runtime(), ledger->Peers(1), {});
    return work(session);
  }
  // Takes a snapshot, and commits from there.
  Status Hold(std::uint64_t first, std::uint64_t last) {
    TF_TRY(WithPeer([&](SyncSession& session) {
      return RestoreSnapshot(session, engine(), ledger->TargetAt(Version{first}));
    }));
    return ledger->Feed(engine(), Version{last});
  }
  Status Rejoin(std::uint64_t first, std::uint64_t last) {
    TF_TRY(engine().Discard(Keeping::kEveryVersion));
    return Hold(first, last);
  }
  Status Bridge() {
    return WithPeer([&](SyncSession& session) { return FetchBridges(session, engine()); });
  }
  Status Fill() {
    return WithPeer([&](SyncSession& session) { return FillHistory(session, engine()); });
  }
  Status FetchLost() {
    return WithPeer([&](SyncSession& session) {
      PeerRepair peers(session, engine().committed()->header);
      return engine().FetchLostHistory(peers);
    });
  }
  bool Mend() {
    for (int round = 0; round < 100; ++round) {
      node.runtime().Sleep(std::chrono::seconds(3));
      if (statistics().is_whole()) return true;
      std::ignore = FetchLost();
    }
    return false;
  }

  sealed::Catalog Catalog() {
    const Hash hash = MarkerFiles::Read(node.disk(), directory())->found()->catalog;
    return *ReadCatalog(node.disk(), directory(), hash);
  }
  std::vector<std::string> PathsWith(std::string_view part) {
    std::vector<std::string> paths = *ListFiles(node.disk(), directory());
    std::erase_if(paths, [&](const std::string& path) { return path.find(part) == path.npos; });
    return paths;
  }
  void Remove(std::string_view part) {
    ASSERT_THAT(PathsWith(part), testing::Not(testing::IsEmpty()));
    for (const std::string& path : PathsWith(part)) ASSERT_OK(RemoveFile(node.disk(), path));
  }

  void ExpectHolds(const Spans& spans) {
    ASSERT_EQ(engine().held(), spans);
    EXPECT_EQ(engine().floor(), spans.back().first);
    Version version{0};
    for (const VersionSpan& span : spans) {
      for (; version < span.first; version = Next(version)) {
        EXPECT_TRUE(HasCode(engine().ReadAt(version), Code::kPruned));
      }
      for (; version <= span.last && !testing::Test::HasFailure(); version = Next(version)) {
        CompareAt(version, span.first);
      }
    }
    ExpectVerifies();
  }

  void ExpectVerifies() {
    node.Close();
    const auto verified = VerifyDirectory(node.options(), node.disk(), node.runtime());
    ASSERT_OK(node.Open());
    ASSERT_OK(verified);
    EXPECT_EQ(verified->damaged_sealed_files, 0);
  }

  ServingLedger* ledger;
  TestNode node;

 private:
  const std::string& directory() { return node.options().directory; }

  void CompareAt(Version version, Version floor) {
    SCOPED_TRACE(Number(version));
    const Model& model = ledger->model();
    ASSERT_TRUE(MatchesAt(engine(), model, version));
    EXPECT_EQ(engine().FloorAt(version), floor);
    const auto ours = *engine().ReadAt(version);
    const auto theirs = *ledger->node().engine().ReadAt(version);
    const auto same = [&](std::string_view what, const auto& read, bool may_lack = false) {
      const auto answer = read(*ours);
      if (may_lack && answer.status().code() == Code::kPruned) return;
      ASSERT_TRUE(HasCode(answer, Code::kOk)) << what;
      EXPECT_TRUE(*answer == *read(*theirs)) << what;
    };
    same("records", [](const Snapshot& at) { return at.ExportRecords(); });
    same("transactions", [](const Snapshot& at) { return at.Transactions(); });
    same("frontier", [](const Snapshot& at) { return at.Frontier(); });
    same("chunk", [](const Snapshot& at) { return at.Export({}, 1 << 20); });
    const auto run = ours->RecordsOnward(model.tip(), 1 << 20);
    ASSERT_OK(run);
    EXPECT_TRUE(run->at(0) == *theirs->ExportRecords());
    EXPECT_OK(engine().ReadAt(run->back().header.version));
    for (Version older{1}; older <= version; older = Next(older)) {
      const bool may_lack = !engine().ReadAt(older).ok();
      for (const std::uint64_t leaf : {model.header(Previous(older)).accumulator_size,
                                       model.header(older).accumulator_size - 1}) {
        SCOPED_TRACE(leaf);
        same("inclusion", [&](const Snapshot& at) { return at.ProveInclusion(leaf); }, may_lack);
        same(
            "consistency", [&](const Snapshot& at) { return at.ProveConsistency(leaf + 1); },
            may_lack);
      }
    }
    // Version 0 has no transactions. A gap of no versions ends a page, but not the next.
    if (floor <= Version{1} || !engine().ReadAt(Previous(floor)).ok())
      ExpectWritesMatch(*ours, model, {.limit = 5}, floor == Version{1} ? Version{0} : floor);
    for (const std::string& key : model.Keys()) CompareChanges(*ours, *theirs, key, floor);
  }

  // A change at the floor stands for all that came before.
  static void CompareChanges(const Snapshot& ours, const Snapshot& theirs, const std::string& key,
                             Version floor) {
    std::vector<Snapshot::Change> wanted;
    const auto all = theirs.History(key, 1000);
    for (const auto& [version, value] : *all) {
      if (version > floor || value) wanted.push_back({std::max(version, floor), value});
      if (version <= floor) break;
    }
    const auto changes = ours.History(key, 1000);
    ASSERT_OK(changes);
    EXPECT_TRUE(*changes == wanted) << key;
    const auto real = ours.Changes(key, 1000);
    ASSERT_OK(real);
    EXPECT_GE(real->size() + 1, wanted.size()) << key;
    EXPECT_TRUE(std::ranges::mismatch(*real, *all).in1 == real->end()) << key;
  }
};

inline void WithRig(const std::function<void(RangeRig&)>& body,
                    LedgerShape shape = {.accounts = 10, .versions = 14}) {
  shape.seed += ExtraSeed();
  Simulate(1 + ExtraSeed(), [&](Runtime& runtime) {
    ServingLedger ledger(runtime, shape);
    RangeRig rig(runtime, ledger);
    body(rig);
  });
}

}  // namespace tallyfold
