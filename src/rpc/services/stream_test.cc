#include "rpc/services/stream.h"

#include "merkle/ledger_leaves.h"
#include "rpc/messages.h"
#include "support/crash_rig.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

// A node that has none of the engine's versions until it is asked for a fresh one.
class LaggingReplica final : public Replica {
 public:
  explicit LaggingReplica(const Engine& engine) : engine_(engine) {}

  // As if another history took this one's place just before that version was read.
  void ReplaceFrom(Version fork, const Engine& successor) {
    fork_ = fork;
    successor_ = &successor;
  }

  void FreshVersion(Duration /*timeout*/, VersionCallback done) override {
    caught_up_ = true;
    done(engine_.committed()->header.version);
  }
  Result<std::shared_ptr<const Snapshot>> ReadAt(Version version) const override {
    if (!caught_up_) return Error(Code::kNotYetCommitted, "the node is behind");
    return (successor_ != nullptr && version >= fork_ ? *successor_ : engine_).ReadAt(version);
  }
  Version pinned() const override { return engine_.committed()->header.version; }
  const Engine* engine() const override { return &engine_; }
  MemberChain members() const override { return MemberChain(ValidatorSet{}); }
  void LearnMembers(MemberChain /*chain*/) override {}
  ReplicaStatus status() const override { return {}; }

  void OnMessage(NodeId /*from*/, std::shared_ptr<const std::string> /*message*/) override {}
  Result<std::string> OnCall(NodeId /*from*/, std::string_view /*request*/) override {
    return Unused();
  }
  Status WaitUntilOpen() override { return Unused(); }
  void Stop() override {}
  Status MakeRoom(std::uint64_t /*bytes*/) override { return Unused(); }
  void Submit(Submission /*submission*/, Duration /*timeout*/, SubmitCallback done) override {
    done(Unused());
  }
  Result<Acknowledgement> Submit(Submission /*submission*/, Duration /*timeout*/) override {
    return Unused();
  }
  Result<std::shared_ptr<const Snapshot>> ReadFresh(Duration /*timeout*/) override {
    return Unused();
  }
  Result<CertifiedSnapshot> ReadCertified() const override { return Unused(); }
  void WaitForVersion(Version /*version*/, Duration /*timeout*/, VersionCallback done) override {
    done(Unused());
  }
  Result<Version> WaitForVersion(Version /*version*/, Duration /*timeout*/) override {
    return Unused();
  }
  void AskForTick(std::uint64_t /*after_ms*/) override {}
  Status ClearHalt() override { return Unused(); }
  Status Resync(ResyncRequest /*request*/) override { return Unused(); }
  Result<std::string> DropHistory(DropRequest /*request*/) override { return Unused(); }

 private:
  static Status Unused() { return Error(Code::kInternal, "the stream should not call this"); }

  const Engine& engine_;
  const Engine* successor_ = nullptr;
  Version fork_{};
  bool caught_up_ = false;
};

Status StreamFrom(Replica& replica, const v1::SubscribeRequest& request) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  IoLoop loop("test", *runtime);
  const auto call = std::make_shared<ServerCall>(loop, std::weak_ptr<CallConnection>(), 1, Caller(),
                                                 Right::kNone, ServerCall::Deadline::max());
  Headroom headroom(256 << 20, *runtime);
  ReadRoom room({.work = "streams", .looks = 1, .bytes = 8 << 20}, headroom);
  ReadRoom::Claim claim(room, *call);
  return StreamVersions(replica, request, claim);
}

// Streams the one version after `seen`.
Status ResumeAfter(const Engine& engine, const Header& seen) {
  v1::SubscribeRequest request;
  ToMessage(seen, *request.mutable_after());
  request.set_to_version(Number(Next(seen.version)));
  request.set_headers_only(true);
  LaggingReplica replica(engine);
  return StreamFrom(replica, request);
}

TEST(Stream, ResumesAtAFloorThatTheNodeReachedWhileCatchingUp) {
  CrashRig::Run({.retained_versions = 4}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot());
    std::vector<Header> headers = {rig.engine().committed()->header};
    while (headers.size() <= 40) {
      ASSERT_OK(rig.CommitBlocks(1));
      headers.push_back(rig.engine().committed()->header);
    }
    rig.Settle();
    const std::uint64_t floor = Number(*rig.engine().floor());
    ASSERT_GE(floor, 2U);

    EXPECT_OK(ResumeAfter(rig.engine(), headers[floor - 1]));
    EXPECT_TRUE(HasCode(ResumeAfter(rig.engine(), headers[floor - 2]), Code::kPruned));
    Header foreign = headers[floor - 1];
    foreign.parent = HeaderHash(foreign);
    EXPECT_TRUE(HasCode(ResumeAfter(rig.engine(), foreign), Code::kMismatch));
  });
}

TEST(Stream, SendsNothingThatItReadAheadOfAHistoryThatWasGivenUp) {
  CrashRig::Run({}, [](CrashRig& rig) {
    CrashRig other(rig.runtime(), rig.options());
    for (CrashRig* each : {&rig, &other}) {
      ASSERT_OK(each->Boot());
      ASSERT_OK(each->Commit(TestBlock()));
    }
    ASSERT_OK(rig.Commit(TestBlock()));
    ASSERT_OK(other.CommitBlocks(1));
    ASSERT_EQ(*rig.engine().HeaderAt(Version{1}), *other.engine().HeaderAt(Version{1}));
    ASSERT_NE(*rig.engine().HeaderAt(Version{2}), *other.engine().HeaderAt(Version{2}));

    v1::SubscribeRequest request;
    request.set_from_version(1);
    request.set_to_version(2);
    LaggingReplica replica(rig.engine());
    EXPECT_OK(StreamFrom(replica, request));
    replica.ReplaceFrom(Version{2}, other.engine());
    EXPECT_TRUE(HasCode(StreamFrom(replica, request), Code::kUnavailable));
  });
}

}  // namespace
}  // namespace tallyfold
