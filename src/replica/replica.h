#pragma once

// A validator or a follower: it takes ordered blocks, executes and stores them, confirms the roots
// with the validators, and answers clients. docs/design/agreement.md has the rules that it keeps.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/transport.h"
#include "base/wall_clock.h"
#include "protocol/block_stage.h"
#include "protocol/certificate.h"
#include "protocol/epoch_host.h"
#include "protocol/genesis.h"
#include "protocol/origins.h"
#include "protocol/status.h"
#include "protocol/timing.h"
#include "replica/custody/drop_request.h"
#include "replica/lifecycle/resync_request.h"
#include "settlement/ledger_view.h"
#include "tallyfold/engine.h"

namespace tallyfold {

namespace replica {
class PinWriter;
}  // namespace replica

struct ReplicaOptions {
  Genesis genesis;
  NodeId self{};
  std::optional<SigningKey> key;  // A validator's, or that of a follower which may become one.
  std::string pin;  // The path of a validator's pin, outside its data directory. See pin.h.
  // A process that keeps this can destroy the replica while a write of the pin hangs.
  std::shared_ptr<replica::PinWriter> pin_writer;
  // The replica sets `ledger`, `validators` and `await_repair`. It keeps its vote log and its halt
  // record in `directory` too, and its own queues within a share of `memory_bytes`.
  EngineOptions engine;
  // If set, a directory of this node's own, outside that one, for a halt that it will not take.
  std::string second_halt_directory;
  // If set, says whether the volumes are there. Any thread may call it, before the stores are
  // opened and before an operator's command is written down.
  std::function<Status()> check_storage;
  Timing timing;
  // A node that is further behind than this fetches a snapshot instead of replaying, if all that it
  // holds has left its retention window.
  std::uint64_t replay_limit_versions = 1'000'000;
  // Submissions that are not yet acknowledged. One of over half this may wait beside them.
  std::size_t pending_submission_bytes = std::size_t{32} << 20;
  // The most memory that one transaction of a peer's older history may take to decode.
  std::uint64_t largest_filling_loan_bytes = 1 << 30;
  // The vote log is trimmed whenever it has grown by about this much. By default that is a
  // sixteenth of the node's memory, up to 256 MiB.
  std::optional<std::uint64_t> vote_log_bytes;
  // The limit on others' blocks (A14), if the genesis's has been lowered to suit this node's
  // memory.
  std::optional<BlockLimit> network_limit;
  // The node halts once this many rollbacks in a row have not led to a commit.
  std::size_t rollback_limit = 10;
  // What a validator reports to the stub, for its ticks. Execution and voting never read it.
  std::function<std::uint64_t()> wall_clock_ms = WallClockMs;
  EpochHost epochs;
  // How long after its start the process may first hear from a member that it does not know of.
  Duration calling_time{};
  StageObserver on_stage;  // It may be empty.
};

struct Submission {
  // Canonical bytes, within the limits of one block. They are ordered together, and after those of
  // every earlier submission to this node. A change of the validators goes alone, and keeps no
  // order with the others.
  ByteList transactions;
  // When set, the transactions become exactly one version, which may be empty. If this request
  // already made a version after this one, that is the answer and nothing is ordered.
  // So a retry with the same value is safe at any node. Give a fresh read's version for a first
  // block, and the previous block's version after that.
  std::optional<Version> whole_block_after;
  // Tells a retry from another sender's identical request. An anonymous whole block that finds
  // another just like it fails with kUnavailable, since it may be either.
  RequestId request = RequestId::kAnonymous;
  // When set, no stub of a later era (A10) orders it, and it fails with kNotFound.
  std::optional<std::uint64_t> era;
};

// What made a transaction run.
enum class Credit : std::uint8_t {
  kThisCall,
  kThisRequest,  // This call, or an earlier one with the same request id.
  kOtherRequest,
  kUntraced,  // An earlier call, whose request is anonymous or no longer known.
  kConflict,  // Nothing did: its number was used for other content.
};

// Whether a submission that fails with this code has surely ordered nothing.
constexpr bool OrderedNothing(Code code) {
  return code == Code::kInvalid || code == Code::kDenied || code == Code::kOverloaded ||
         code == Code::kNotReady;
}

// A quorum holds the marker of `version` durably (A6).
struct Acknowledgement {
  Version version{};
  // One for each transaction. Outside a whole block, a retry gets its original receipt. A conflict
  // keeps its own, which says that it is a duplicate.
  std::vector<Receipt> receipts;
  std::vector<Credit> credits;  // One for each receipt.
};

// A version with its own certificate, against which every earlier version can be proved.
struct CertifiedSnapshot {
  std::shared_ptr<const Snapshot> snapshot;
  std::optional<Certificate> certificate;  // Empty at version 0.
  // Only a stored replica may have a later version's certificate instead, and this path to it.
  std::vector<Hash> path;
};

// Any thread may call it. Calls from clients fail with kHalted on a halted node, and with kNotReady
// in every other state but serving. A callback runs exactly once, on the caller's thread or one of
// the replica's, and must not block.
class Replica : public Receiver {
 public:
  // Checks the options and returns at once, in the state kStarting. The disk, the runtime and the
  // transport must outlive the replica, and the transport must stop delivering before it goes.
  static Result<std::unique_ptr<Replica>> Start(ReplicaOptions options, Disk& disk,
                                                Runtime& runtime, Transport& transport);

  // Waits for local recovery. An error means that the process should exit: the directory is locked,
  // missing, of a newer format or of another ledger. Damage halts the node instead.
  virtual Status WaitUntilOpen() = 0;
  // Fails every waiting call with kCancelled and ends the threads. The destructor calls it.
  virtual void Stop() = 0;

  virtual ReplicaStatus status() const = 0;
  // The handovers into the epoch that it is in.
  virtual MemberChain members() const = 0;
  // Offers handovers that the process has verified. It never blocks.
  virtual void LearnMembers(MemberChain chain) = 0;
  // For statistics and reports, not for answering clients. Null until it is open.
  virtual const Engine* engine() const = 0;

  // As Engine::MakeRoom, for a submission that is about to be built. It may wait for the disk.
  virtual Status MakeRoom(std::uint64_t bytes) = 0;

  // After an error that OrderedNothing does not list, the transactions may yet commit, and only
  // numbered ones and whole blocks are safe to send again.
  // kPruned means that this node's history no longer shows what became of an earlier attempt.
  using SubmitCallback = std::function<void(Result<Acknowledgement>)>;
  virtual void Submit(Submission submission, Duration timeout, SubmitCallback done) = 0;
  virtual Result<Acknowledgement> Submit(Submission submission, Duration timeout) = 0;

  // A committed version that is no older than any acknowledged before the call (A7). Fails with
  // kUnavailable if no quorum answers, or the node has not caught up, in time.
  using VersionCallback = std::function<void(Result<Version>)>;
  virtual void FreshVersion(Duration timeout, VersionCallback done) = 0;
  virtual Result<std::shared_ptr<const Snapshot>> ReadFresh(Duration timeout) = 0;

  // The newest version that it knows a quorum's pins to hold. No client is shown a later one.
  virtual Version pinned() const = 0;
  // These ask nobody else.
  virtual Result<std::shared_ptr<const Snapshot>> ReadAt(Version version) const = 0;
  virtual Result<CertifiedSnapshot> ReadCertified() const = 0;

  // Gives the newest version that is committed and pinned, once that has reached `version`, or
  // kNotYetCommitted after the timeout.
  virtual void WaitForVersion(Version version, Duration timeout, VersionCallback done) = 0;
  virtual Result<Version> WaitForVersion(Version version, Duration timeout) = 0;

  // Asks the stub, once, for a version with a later ledger time than this. It never blocks.
  virtual void AskForTick(std::uint64_t after_ms) = 0;

  // These start the node afresh, as ClearHaltRecord and RequestResync do for a stopped one. They
  // return once the request is durable. A resync first asks the peers, and fails with kDenied,
  // having changed nothing, unless one of them keeps all that it would delete (H1).
  virtual Status ClearHalt() = 0;
  virtual Status Resync(ResyncRequest request) = 0;
  Status Resync() { return Resync({}); }
  // Says what it has deleted. It is refused as a resync is.
  virtual Result<std::string> DropHistory(DropRequest request) = 0;
};

}  // namespace tallyfold
