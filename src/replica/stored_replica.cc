#include "replica/stored_replica.h"

#include <utility>

#include "base/check.h"
#include "protocol/certificate.h"

namespace tallyfold {
namespace {

using SnapshotPointer = std::shared_ptr<const Snapshot>;

class StoredReplica final : public Replica {
 public:
  StoredReplica(std::unique_ptr<Engine> engine, MemberChain members, CertifiedSnapshot newest)
      : engine_(std::move(engine)), members_(std::move(members)), newest_(std::move(newest)) {}

  ReplicaStatus status() const override { return {}; }
  MemberChain members() const override { return members_; }
  const Engine* engine() const override { return engine_.get(); }

  void FreshVersion(Duration /*timeout*/, VersionCallback done) override { done(pinned()); }
  Result<SnapshotPointer> ReadFresh(Duration /*timeout*/) override { return newest_.snapshot; }
  Version pinned() const override { return newest_.snapshot->header().version; }
  Result<SnapshotPointer> ReadAt(Version version) const override {
    return engine_->ReadAt(version);
  }
  Result<CertifiedSnapshot> ReadCertified() const override { return newest_; }

  void WaitForVersion(Version version, Duration timeout, VersionCallback done) override {
    done(WaitForVersion(version, timeout));
  }
  Result<Version> WaitForVersion(Version version, Duration /*timeout*/) override {
    if (version <= pinned()) return pinned();
    return Error(Code::kUnavailable, "the directory ends at version {}", Number(pinned()));
  }

  Status WaitUntilOpen() override { return {}; }
  void Stop() override {}
  void LearnMembers(MemberChain /*chain*/) override {}
  void AskForTick(std::uint64_t /*after_ms*/) override {}
  void OnMessage(NodeId /*from*/, std::shared_ptr<const std::string> /*message*/) override {}

  Result<std::string> OnCall(NodeId /*from*/, std::string_view) override { return Refusal(); }
  Status MakeRoom(std::uint64_t /*bytes*/) override { return Refusal(); }
  void Submit(Submission, Duration /*timeout*/, SubmitCallback done) override { done(Refusal()); }
  Result<Acknowledgement> Submit(Submission, Duration /*timeout*/) override { return Refusal(); }
  Status ClearHalt() override { return Refusal(); }
  Status Resync(ResyncRequest /*request*/) override { return Refusal(); }
  Result<std::string> DropHistory(DropRequest /*request*/) override { return Refusal(); }

 private:
  static Status Refusal() { return Error(Code::kDenied, "the directory is only being read"); }

  const std::unique_ptr<Engine> engine_;
  const MemberChain members_;
  const CertifiedSnapshot newest_;
};

}  // namespace

Result<std::unique_ptr<Replica>> NewStoredReplica(std::unique_ptr<Engine> engine,
                                                  MemberChain members) {
  const std::optional<Committed> committed = engine->committed();
  if (!committed) return Error(Code::kNotFound, "it holds no version");
  const Version version = committed->header.version;
  CertifiedSnapshot newest;
  TF_ASSIGN(newest.snapshot, engine->ReadAt(version));
  if (version > Version{0}) {
    if (committed->certificate.empty())
      return Error(Code::kNotFound, "it has no certificate of version {}", Number(version));
    TF_ASSIGN(Confirmation confirmation, DecodeConfirmation(committed->certificate));
    newest.certificate = std::move(confirmation.certificate);
    newest.path = std::move(confirmation.path);
  }
  return std::make_unique<StoredReplica>(std::move(engine), std::move(members), std::move(newest));
}

}  // namespace tallyfold
