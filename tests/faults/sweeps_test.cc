// Every kind of interruption at every disk operation of every phase.

#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using Kind = Fault::Kind;

// Enough new keys in one block to split buckets several levels deep, then their deletion, with the
// checkpoints that follow each.
Status SplitAndMerge(CrashRig& rig) {
  TF_TRY(rig.Commit(WideBlock(std::string(400, 's'), 200)));
  TF_TRY(Commits(1)(rig));
  TestBlock deletes{.hash = ModelSha256("deletes")};
  for (std::size_t i = 10; i < 200; ++i) deletes.AddTransaction({{RandomHistory::Key(i), {}}});
  TF_TRY(rig.Commit(deletes));
  return Commits(1)(rig);
}

// Fails unless the steps write to the shards' other files as well as to the logs.
Step WithCheckpoints(Step step) {
  return [step = std::move(step)](CrashRig& rig) -> Status {
    bool checkpointed = false;
    rig.observe = [&](Operations operation, const std::string& path) {
      checkpointed |= operation == Operations::kWrite && path.starts_with(PathOf("state_")) &&
                      !path.ends_with(".log");
    };
    const Status outcome = step(rig);
    rig.observe = nullptr;
    TF_TRY(outcome);
    return checkpointed ? Status() : Error(Code::kInternal, "the scenario took no checkpoint");
  };
}

Status FailOneStore(CrashRig& rig) {
  TF_TRY(Booted(3)(rig));
  TF_TRY(RunAhead(rig, 2));
  Inject(rig, "fail store=events op=sync");
  EXPECT_FALSE(rig.Commit(WideBlock("failed")).ok());
  rig.Settle();
  return {};
}

Sweep FirstBoot() { return {.during = Booted(0)}; }
Sweep SeparateVolumes() {
  const auto mount = [](CrashRig& rig) -> Status {
    rig.engine_options().store_directories = {
        {"events", "/a"}, {"merkle", "/a"}, {"state_07", "/b"}};
    TF_TRY(rig.files().CreateDirectory("/a"));
    return rig.files().CreateDirectory("/b");
  };
  return {.rig = {.seed = 4}, .before = mount, .during = Booted(1)};
}
Sweep Commit() {
  return {.rig = {.sector_bytes = 4096}, .before = Booted(1), .during = Commits(2)};
}
Sweep PipelinedCommit() {
  return {.rig = {.seed = 2}, .before = Booted(1), .during = PipelinedCommits(6)};
}
Sweep Checkpoint() {
  return {.rig = {.seed = 3}, .before = Booted(4), .during = WithCheckpoints(PipelinedCommits(6))};
}
Sweep PageSplit() { return {.before = Booted(0), .during = WithCheckpoints(SplitAndMerge)}; }
// Rewriting the same keys soon makes each shard's log outweigh its base, which is then replaced.
Sweep Pruning() {
  const auto rewrite = [](CrashRig& rig) -> Status {
    for (int i = 0; i < 2; ++i) {
      const auto fill = static_cast<char>('a' + Number(rig.model().tip()));
      TF_TRY(rig.Commit(WideBlock(std::string(3000, fill), 6)));
      rig.Settle();
    }
    return {};
  };
  return {.rig = {.history = {.key_count = 6, .genesis_keys = 6}, .retained_versions = 1},
          .before = [=](CrashRig& rig) -> Status {
            TF_TRY(rig.Boot());
            return rewrite(rig);
          },
          .during = WithCheckpoints(rewrite)};
}
Sweep Rollback() { return {.before = FailOneStore, .during = &CrashRig::Recover}; }
Sweep Recovery() { return {.before = Crashed(8), .during = &CrashRig::Recover}; }

struct Interrupted : SweepTest {
  static void Run(Sweep sweep, Kind kind, Operations operations = Operations::kChanges) {
    sweep.fault = {.kind = kind, .operations = operations};
    RunSweep(std::move(sweep));
  }
};

struct PowerCut : Interrupted {};
INSTANTIATE_TEST_SUITE_P(Sweep, PowerCut, AllSlices());
TEST_P(PowerCut, FirstBoot) { Run(FirstBoot(), Kind::kPowerCut); }
TEST_P(PowerCut, SeparateVolumes) { Run(SeparateVolumes(), Kind::kPowerCut); }
TEST_P(PowerCut, Commit) { Run(Commit(), Kind::kPowerCut); }
TEST_P(PowerCut, PipelinedCommit) { Run(PipelinedCommit(), Kind::kPowerCut); }
TEST_P(PowerCut, Checkpoint) { Run(Checkpoint(), Kind::kPowerCut); }
TEST_P(PowerCut, PageSplit) { Run(PageSplit(), Kind::kPowerCut); }
TEST_P(PowerCut, Pruning) { Run(Pruning(), Kind::kPowerCut); }
TEST_P(PowerCut, Rollback) { Run(Rollback(), Kind::kPowerCut); }
TEST_P(PowerCut, Recovery) { Run(Recovery(), Kind::kPowerCut); }

struct Kill : Interrupted {};
INSTANTIATE_TEST_SUITE_P(Sweep, Kill, AllSlices());
TEST_P(Kill, FirstBoot) { Run(FirstBoot(), Kind::kKill); }
TEST_P(Kill, Commit) { Run(Commit(), Kind::kKill); }
TEST_P(Kill, PipelinedCommit) { Run(PipelinedCommit(), Kind::kKill); }
TEST_P(Kill, Checkpoint) { Run(Checkpoint(), Kind::kKill); }
TEST_P(Kill, PageSplit) { Run(PageSplit(), Kind::kKill); }
TEST_P(Kill, Pruning) { Run(Pruning(), Kind::kKill); }
TEST_P(Kill, Rollback) { Run(Rollback(), Kind::kKill); }
TEST_P(Kill, Recovery) { Run(Recovery(), Kind::kKill); }

struct Failure : Interrupted {};
INSTANTIATE_TEST_SUITE_P(Sweep, Failure, AllSlices());
TEST_P(Failure, FirstBoot) { Run(FirstBoot(), Kind::kFail); }
TEST_P(Failure, Commit) { Run(Commit(), Kind::kFail); }
TEST_P(Failure, PipelinedCommit) { Run(PipelinedCommit(), Kind::kFail); }
TEST_P(Failure, Checkpoint) { Run(Checkpoint(), Kind::kFail); }
TEST_P(Failure, PageSplit) { Run(PageSplit(), Kind::kFail); }
TEST_P(Failure, Pruning) { Run(Pruning(), Kind::kFail); }
TEST_P(Failure, Rollback) { Run(Rollback(), Kind::kFail); }
TEST_P(Failure, Recovery) { Run(Recovery(), Kind::kFail); }

struct ReadError : Interrupted {};
INSTANTIATE_TEST_SUITE_P(Sweep, ReadError, AllSlices());
TEST_P(ReadError, Recovery) { Run(Recovery(), Kind::kFail, Operations::kRead); }
TEST_P(ReadError, ColdCommit) {
  const auto reopened = [](CrashRig& rig) -> Status {
    TF_TRY(Crashed(8)(rig));
    return rig.Recover();
  };
  Run({.rig = {.history = {.key_count = 400, .genesis_keys = 400}},
       .before = reopened,
       .during = SplitAndMerge},
      Kind::kFail, Operations::kRead);
}

}  // namespace
}  // namespace tallyfold
