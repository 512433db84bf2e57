// Reads of whole sealed files report no damage, and no error that the manual does not name.

#include "sync/engine_source.h"
#include "sync/range_rig.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

TEST(WholeFiles, AKeyOfACopiedGenesisIsExportedByItsWholeHash) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(10, 12));
    ASSERT_OK(rig.Fill());
    for (const auto& [key, value] : rig.ledger->model().StateAt(Version{0})) {
      const auto chunk = (*rig.engine().ReadAt(Version{0}))
                             ->Export(Prefix::Of(ModelSha256(key), kMaxTreeDepth), SIZE_MAX);
      ASSERT_OK(chunk);
      EXPECT_EQ((*chunk)->entries.size(), 1);
    }
  });
}

TEST(WholeFiles, AProofThatARollbackCutsShortIsNotReady) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(10, 12));
    ASSERT_OK(rig.Fill());
    Runtime& runtime = rig.node.runtime();
    runtime.Sleep(10s);
    const auto snapshot = *rig.engine().ReadAt(Version{5});
    const std::string key = rig.ledger->model().StateAt(Version{5}).begin()->first;
    rig.node.disk().Inject(
        {.kind = Fault::Kind::kHold, .operations = Operations::kRead, .path = ".sealed"});
    const auto reader = runtime.Spawn("reader", [&] {
      EXPECT_TRUE(HasCode(snapshot->Prove(std::array{std::string_view(key)}), Code::kNotReady));
    });
    runtime.Sleep(10ms);
    const auto writer = runtime.Spawn("writer", [&] { EXPECT_OK(rig.engine().Abort()); });
    runtime.Sleep(1s);
    rig.node.disk().Release();
  });
}

TEST(WholeFiles, TheScrubDoesNotMissThoseThatARestoreGaveUp) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(2, 6));
    ASSERT_OK(rig.engine().Compact());
    ASSERT_OK(rig.Rejoin(8, 10));
    ASSERT_OK(rig.engine().Compact());
    ASSERT_OK(rig.engine().Discard());
    // The sealer has yet to take them out of the catalog.
    rig.node.disk().Inject(
        {.kind = Fault::Kind::kHold, .operations = Operations::kSync, .path = "catalog-"});
    ASSERT_OK(rig.Hold(12, 13));
    ASSERT_OK(rig.engine().ReadBack(0));
    rig.node.runtime().Sleep(10s);
    EXPECT_EQ(rig.node.disk().tally().held, 1);
    EXPECT_THAT(rig.statistics().lost_history, testing::IsEmpty());
    rig.node.disk().Release();
  });
}

TEST(WholeFiles, APeerCopiesOnFromRecordsThatStartWithoutRoots) {
  WithRig([](RangeRig& rig) {
    Runtime& runtime = rig.node.runtime();
    ServingLedger& whole = *rig.ledger;
    rig.node.options().tuning.logged_versions = 0;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(12, 14));
    ASSERT_OK(rig.Fill());
    RangeRig pruned(runtime, whole, 2);
    ASSERT_OK(pruned.Hold(5, 14));
    const auto with = [&](RangeRig& peer, const std::function<Status(SyncSession&)>& work) {
      SyncSession session(runtime, OneSource(std::make_unique<EngineSource>("peer", peer.engine())),
                          {});
      return work(session);
    };
    rig.node.Close();
    rig.Remove(".sealed");
    ASSERT_OK(rig.node.Open());
    runtime.Sleep(10s);
    std::ignore = with(pruned, [&](SyncSession& session) {
      PeerRepair peers(session, rig.engine().committed()->header);
      return rig.engine().FetchLostHistory(peers);
    });
    ASSERT_TRUE(rig.Await([&] { return rig.engine().ReadAt(Version{5}).ok(); }));
    ASSERT_TRUE(rig.Mend());

    RangeRig other(runtime, whole, 3);
    ASSERT_OK(other.Hold(14, 14));
    ASSERT_OK(other.WithPeer(
        [&](SyncSession& session) { return FillSpan(session, other.engine(), Span(0, 4)); }));
    ASSERT_OK(
        with(rig, [&](SyncSession& session) { return FillHistory(session, other.engine()); }));
    other.ExpectHolds({Span(0, 14)});
    rig.ExpectHolds({Span(0, 14)});
  });
}

}  // namespace
}  // namespace tallyfold
