#include <algorithm>
#include <chrono>
#include <optional>

#include "base/check.h"
#include "base/wall_clock.h"
#include "rpc/memory/read_room.h"
#include "rpc/memory/turnstile.h"
#include "rpc/messages.h"
#include "rpc/services/answers.h"
#include "rpc/services/caller.h"
#include "rpc/services/confirmations.h"
#include "rpc/services/entries.h"
#include "rpc/services/leaves.h"
#include "rpc/services/node_status.h"
#include "rpc/services/period_end.h"
#include "rpc/services/scoped_calls.h"
#include "rpc/services/services.h"
#include "rpc/services/state_pages.h"
#include "rpc/services/statement.h"
#include "rpc/services/stream.h"
#include "rpc/submission.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Claim = ReadRoom::Claim;

// How long a read, or a stream that has not begun, waits for room.
constexpr Duration kLongestQueueing = 5s;
// What a transaction, a put or a delete takes in a parsed request, beside its names and value.
constexpr std::size_t kParsedBytesPerItem = 256;

template <typename Request>
CommitPoint VersionOf(const Request& request) {
  return request.has_version() ? CommitPoint(Version{request.version()}) : std::nullopt;
}

CommitPoint VersionOf(const v1::GetTransactionRequest& request) {
  return Version{request.version()};
}

CommitPoint VersionOf(const EncodedBatch& batch) { return batch.version(); }

CommitPoint VersionOf(const v1::GetLeavesRequest& request) { return Version{request.version()}; }

// The time that the ledger's must have passed before a request is answered.
std::optional<std::uint64_t> AwaitedTime(const auto& /*request*/) { return std::nullopt; }

std::optional<std::uint64_t> AwaitedTime(const v1::FindVersionRequest& request) {
  return request.wait() ? std::optional(request.time()) : std::nullopt;
}

std::optional<std::uint64_t> AwaitedTime(const v1::GetEntriesRequest& request) {
  const bool has_ended = request.has_to_time() && request.to_time() <= WallClockMs();
  return has_ended ? std::optional(request.to_time()) : std::nullopt;
}

// The oldest version that a request may read, given the one that it is at.
Version OldestRead(const auto& /*request*/, Version at) { return at; }
Version OldestRead(const v1::GetStatementRequest& /*request*/, Version /*at*/) {
  return Version{0};
}
Version OldestRead(const v1::GetEntriesRequest& request, Version /*at*/) {
  return Version{request.since()};
}

Result<ByteList> CanonicalTransactions(const v1::SubmitRequest& request, const Scope* scope) {
  ByteList transactions;
  for (const v1::Transaction& message : request.transactions()) {
    const Result<Transaction> transaction = FromMessage(message);
    const Status status = transaction.ok() && scope != nullptr ? scope->CheckSubmitted(*transaction)
                                                               : transaction.status();
    if (!status.ok()) return status.During(fmt::format("transaction {}", transactions.size() + 1));
    AppendTransaction(transactions.buffer(), *transaction);
    transactions.EndItem();
  }
  return transactions;
}

// Reads and streams have a room each, so that neither can starve the other.
ReadRoom::Options RoomForReads(std::uint64_t memory_bytes) {
  return {.work = "reads",
          .calls = 256,
          .looks = std::max<std::uint64_t>(memory_bytes / (128 << 20), 2),
          .bytes = memory_bytes / 32,
          .working_bytes = memory_bytes / 32,
          .exempt_bytes = 64 << 10};
}

ReadRoom::Options RoomForStreams(std::uint64_t memory_bytes) {
  return {.work = "streams",
          .calls = 64,
          .looks = std::max<std::uint64_t>(memory_bytes / (256 << 20), 1),
          .bytes = memory_bytes / 16,
          .exempt_bytes = memory_bytes / 2048};
}

// A submission is parsed in a moment, and then kept in a form no larger than it came in.
ReadRoom::Options RoomForParsing(std::uint64_t memory_bytes) {
  return {.work = "parsing", .working_bytes = memory_bytes / 32, .exempt_bytes = 16 << 10};
}

Duration QueueingTime(const ServerCall& context) {
  return std::min(kLongestQueueing, TimeLeft(context));
}

void DescribeMembers(const CardBook& book, Epoch known, v1::GetMembersReply& out) {
  constexpr std::size_t kMostBytes = 1 << 20;
  const Roll roll = book.CurrentRoll();
  const MemberChain chain = book.chain();
  out.set_epoch(Number(roll.epoch));
  for (const Member& member : roll.present) {
    if (member.role != Role::kValidator) continue;
    v1::GetMembersReply::Validator& added = *out.add_validators();
    added.mutable_public_key()->assign(member.key->view());
    added.set_name(member.endpoint.name);
    added.set_address(member.endpoint.address);
    added.set_certificate(member.endpoint.certificate);
  }
  for (std::size_t bytes = 0; known < roll.epoch && bytes < kMostBytes; known = Next(known)) {
    bytes += (*out.add_handovers() = EncodeHandover(chain.HandoverInto(Next(known)))).size();
  }
}

// A stub answers only these.
class StatusService : public Service {
 public:
  explicit StatusService(const ServiceContext& context) : status_(context.status) {
    AddCall<v1::GetStatusRequest, v1::NodeStatus>(
        {"/tallyfold.v1.Ledger/GetStatus", Right::kRead},
        [this, replica = context.replica](auto& call, auto& request, auto& reply) -> Status {
          if (request.as_submitter()) TF_TRY(call.caller().Require(Right::kSubmit));
          const Result<Turnstile::Pass> pass = questions_.Enter();
          if (!pass.ok()) return pass.status();
          reply = status_();
          if (call.caller().scope() != nullptr) Screen(reply);
          if (request.with_lineage() && replica != nullptr) {
            DescribeLineage(*replica, *reply.mutable_lineage());
          }
          return Status();
        });
    AddCall<v1::GetMembersRequest, v1::GetMembersReply>(
        {"/tallyfold.v1.Ledger/GetMembers", Right::kRead},
        [this, book = context.book](auto& /*call*/, auto& request, auto& reply) -> Status {
          const Result<Turnstile::Pass> pass = questions_.Enter();
          if (pass.ok()) DescribeMembers(*book, Epoch{request.known_epoch()}, reply);
          return pass.status();
        });
  }

 private:
  const std::function<v1::NodeStatus()> status_;
  Turnstile questions_{"status requests", 32};
};

class LedgerService final : public StatusService {
 public:
  explicit LedgerService(const ServiceContext& context)
      : StatusService(context),
        replica_(*context.replica),
        hot_versions_(context.hot_versions),
        orphans_(context.orphans),
        most_submitted_items_(context.block_limit.most_keys() + kMaxBlockTransactions),
        parsing_(RoomForParsing(context.memory_bytes), *context.headroom),
        spill_(context.spill),
        reads_(RoomForReads(context.memory_bytes), *context.headroom),
        streams_(RoomForStreams(context.memory_bytes), *context.headroom) {
    AddCall<std::string, v1::SubmitReply>({.path = "/tallyfold.v1.Ledger/Submit",
                                           .right = Right::kSubmit,
                                           .kind = RequestKind::kSubmission,
                                           .most_bytes = context.block_limit.most_bytes()},
                                          std::bind_front(&LedgerService::Submit, this));
    AddRead("/tallyfold.v1.Ledger/GetAccount", &LedgerService::GetAccount);
    AddRead("/tallyfold.v1.Ledger/GetRecord", &LedgerService::GetRecord);
    AddCall<std::string, OutgoingMessage>(
        {.path = "/tallyfold.v1.Ledger/GetBatch", .most_bytes = SIZE_MAX},
        [this](ServerCall& context, const std::string& request, OutgoingMessage& out) -> Status {
          TF_ASSIGN(const EncodedBatch batch, EncodedBatch::Of(request));
          return Answer(&LedgerService::GetBatch, context, batch, out);
        });
    AddRead("/tallyfold.v1.Ledger/GetStatement", &LedgerService::GetStatement);
    AddRead("/tallyfold.v1.Ledger/GetEntries", &LedgerService::GetEntries);
    AddRead("/tallyfold.v1.Ledger/GetStatePage", &LedgerService::GetStatePage);
    AddRead("/tallyfold.v1.Ledger/FindVersion", &LedgerService::FindVersion);
    AddRead("/tallyfold.v1.Ledger/GetTransaction", &LedgerService::GetTransaction);
    AddRead("/tallyfold.v1.Ledger/GetLeaves", &LedgerService::GetLeaves);
    AddRead("/tallyfold.v1.Ledger/GetReceipt", &LedgerService::GetReceipt);
    AddCall<v1::GetHeaderRequest, OutgoingMessage>(
        {"/tallyfold.v1.Ledger/GetHeader", Right::kNone},
        [this](ServerCall& context, const auto& request, OutgoingMessage& out) {
          Status allowed = context.caller().Require(Right::kRead);
          if (allowed.ok()) return Answer(&LedgerService::GetHeader, context, request, out);
          return VersionOf(request) == Version{0} ? ShowFirstHeader(out) : allowed;
        });
    AddRead("/tallyfold.v1.Ledger/GetConsistency", &LedgerService::GetConsistency);
    AddStream<v1::SubscribeRequest>("/tallyfold.v1.Ledger/Subscribe",
                                    std::bind_front(&LedgerService::Subscribe, this));
  }

 private:
  struct Read {
    const ServerCall& context;
    const Snapshot& snapshot;
    Claim& claim;
  };

  // What a read keeps until its reply has left.
  struct HeldReply {
    HeldReply(ServerCall& answered, ReadRoom& room)
        : call(answered.shared_from_this()), claim(room, answered) {}

    std::shared_ptr<ServerCall> call;
    Claim claim;
  };

  template <typename Request, typename Reply>
  using Answerer = Status (LedgerService::*)(const Read&, const Request&, Reply&);

  template <typename Request, typename Reply>
  void AddRead(const char* path, Answerer<Request, Reply> answer) {
    AddCall<Request, OutgoingMessage>(
        {path, Right::kRead},
        std::bind_front(&LedgerService::Answer<Request, Reply>, this, answer));
  }

  bool MayBeCold(Version version) const {
    const std::optional<Committed> newest =
        hot_versions_ ? replica_.engine()->committed() : std::nullopt;
    if (!newest || newest->header.version < version) return false;
    return Number(newest->header.version) - Number(version) >= *hot_versions_;
  }

  template <typename Request, typename Reply>
  Status Answer(Answerer<Request, Reply> answer, ServerCall& context, const Request& request,
                OutgoingMessage& out) {
    const Scope* const scope = context.caller().scope();
    if (scope != nullptr) TF_TRY(CheckInScope(*scope, request));
    return Screened(AnswerAtOneVersion(answer, context, request, out), scope);
  }

  // Each read pins one version for the whole of `answer`, and names it in the reply.
  template <typename Request, typename Reply>
  Status AnswerAtOneVersion(Answerer<Request, Reply> answer, ServerCall& context,
                            const Request& request, OutgoingMessage& out) {
    const auto held = std::make_shared<HeldReply>(context, reads_);
    Claim& claim = held->claim;
    TF_TRY(claim.Enter());
    TF_ASSIGN(SnapshotPointer snapshot, ReadFor(context, replica_, VersionOf(request)));
    if (const auto time = AwaitedTime(request); time && !VersionOf(request)) {
      TF_ASSIGN(snapshot, ReadPast(*time, std::move(snapshot), context, replica_));
    }
    if (MayBeCold(OldestRead(request, snapshot->header().version))) claim.ExpectColdVolume();
    claim.SetPatience(QueueingTime(context));
    TF_TRY(claim.Build([&]() -> Status {
      Reply reply;
      reply.set_version(Number(snapshot->header().version));
      TF_TRY((this->*answer)({context, *snapshot, claim}, request, reply));
      out.bytes = reply.SerializeAsString();
      return {};
    }));
    snapshot.reset();
    TF_ASSIGN(out, claim.Deliver(std::move(out.bytes), spill_));
    out.hold = held;
    return {};
  }

  // A client checks its genesis file against version 0's header, at validators that do not know it.
  // A certificate would show it the newest header, and a refusal's own words the floor.
  Status ShowFirstHeader(OutgoingMessage& out) {
    TF_ASSIGN(const Turnstile::Pass pass, strangers_.Enter());
    const Result<SnapshotPointer> first = replica_.ReadAt(Version{0});
    if (!first.ok()) return Error(first.status().code(), "this node cannot show version 0");
    v1::GetHeaderReply reply;
    ToMessage((*first)->header(), *reply.mutable_confirmation()->mutable_header());
    out = ToOutgoing(reply);
    return {};
  }

  Status GetAccount(const Read& read, const v1::GetAccountRequest& request,
                    v1::GetAccountReply& reply) {
    v1::GetBatchRequest batch;
    batch.add_keys()->set_account(request.account());
    batch.set_prove(request.prove());
    return GetOne(read, batch, reply);
  }

  Status GetRecord(const Read& read, const v1::GetRecordRequest& request,
                   v1::GetRecordReply& reply) {
    v1::GetBatchRequest batch;
    batch.add_keys()->set_record(request.key());
    batch.set_prove(request.prove());
    return GetOne(read, batch, reply);
  }

  template <typename Reply>
  Status GetOne(const Read& read, const v1::GetBatchRequest& request, Reply& reply) {
    const std::string encoded = request.SerializeAsString();
    TF_ASSIGN(const EncodedBatch batch, EncodedBatch::Of(encoded));
    v1::GetBatchReply answer;
    TF_TRY(GetBatch(read, batch, answer));
    reply.mutable_entry()->Swap(answer.mutable_entries(0));
    reply.set_allocated_confirmation(answer.release_confirmation());
    return {};
  }

  Status GetBatch(const Read& read, const EncodedBatch& request, v1::GetBatchReply& reply) {
    TF_TRY(AnswerBatch(read.snapshot, request, read.claim, reply));
    if (!request.prove()) return {};
    return Confirm(replica_, read.snapshot.header(), *reply.mutable_confirmation());
  }

  Status GetStatement(const Read& read, const v1::GetStatementRequest& request,
                      v1::GetStatementReply& reply) {
    return AnswerStatement(replica_, read.snapshot, request, read.claim, reply);
  }

  Status GetEntries(const Read& read, const v1::GetEntriesRequest& request,
                    v1::GetEntriesReply& reply) {
    return AnswerEntries(*replica_.engine(), read.snapshot, request, read.claim, reply);
  }

  Status GetStatePage(const Read& read, const v1::GetStatePageRequest& request,
                      v1::GetStatePageReply& reply) {
    TF_TRY(AnswerStatePage(read.snapshot, request, read.claim, reply));
    MarkOrphans(orphans_, reply);
    return Confirm(replica_, read.snapshot.header(), *reply.mutable_confirmation());
  }

  Status FindVersion(const Read& read, const v1::FindVersionRequest& request,
                     v1::FindVersionReply& reply) {
    const Version newest = read.snapshot.header().version;
    Version found{};
    TF_TRY(read.claim.Look(1, [&]() -> Status {
      TF_ASSIGN(found, VersionAtTime(*replica_.engine(), newest, request.time()));
      return {};
    }));
    const auto read_time = [&](Version version, v1::GetBatchReply& out) -> Status {
      const std::string encoded = TimeRequest(version, request.prove()).SerializeAsString();
      TF_ASSIGN(const EncodedBatch batch, EncodedBatch::Of(encoded));
      TF_ASSIGN(const SnapshotPointer snapshot, replica_.ReadAt(version));
      out.set_version(Number(version));
      return GetBatch({read.context, *snapshot, read.claim}, batch, out);
    };
    TF_TRY(read_time(found, *reply.mutable_found()));
    return found == newest ? Status() : read_time(Next(found), *reply.mutable_next());
  }

  Status GetTransaction(const Read& read, const v1::GetTransactionRequest& request,
                        v1::GetTransactionReply& reply) {
    return AnswerTransaction(replica_, read.snapshot, request, read.claim, reply);
  }

  Status GetLeaves(const Read& read, const v1::GetLeavesRequest& request,
                   v1::GetLeavesReply& reply) {
    return AnswerLeaves(replica_, read.snapshot, request, read.claim, reply);
  }

  Status GetReceipt(const Read& read, const v1::GetReceiptRequest& request,
                    v1::GetReceiptReply& reply) {
    TF_TRY(CheckName("client", request.client()));
    const ReceiptFinder finder(*replica_.engine(), read.snapshot.header().version,
                               [&read](std::uint64_t bytes) { return read.claim.Work(bytes); });
    TF_ASSIGN(const auto receipt, finder.Find({request.client(), request.sequence()}));
    if (receipt) ToMessage(*receipt, *reply.mutable_receipt());
    return {};
  }

  Status GetHeader(const Read& read, const v1::GetHeaderRequest& /*request*/,
                   v1::GetHeaderReply& reply) {
    return Confirm(replica_, read.snapshot.header(), *reply.mutable_confirmation());
  }

  Status GetConsistency(const Read& read, const v1::GetConsistencyRequest& request,
                        v1::GetConsistencyReply& reply) {
    const Snapshot& newer = read.snapshot;
    TF_ASSIGN(const SnapshotPointer older,
              ReadFor(read.context, replica_, Version{request.older_version()}));
    if (older->header().version > newer.header().version) {
      return Error(Code::kInvalid, "older_version is above version {}", reply.version());
    }
    TF_ASSIGN(const auto path, newer.ProveConsistency(older->header().accumulator_size));
    ToMessage(path, *reply.mutable_path());
    TF_TRY(Confirm(replica_, older->header(), *reply.mutable_older()));
    return Confirm(replica_, newer.header(), *reply.mutable_newer());
  }

  Status Subscribe(ServerCall& context, const v1::SubscribeRequest& request) {
    Claim claim(streams_, context);
    TF_TRY(claim.Enter());
    claim.SetPatience(QueueingTime(context));
    return Screened(StreamVersions(replica_, request, claim), context.caller().scope());
  }

  Status Submit(ServerCall& context, std::string& request, v1::SubmitReply& reply) {
    TF_ASSIGN(const Turnstile::Pass pass, submissions_.Enter());
    TF_ASSIGN(Submission submission, Parse(context, request));
    const Result<Acknowledgement> done = replica_.Submit(std::move(submission), TimeLeft(context));
    if (done.ok()) ToMessage(*done, reply);
    return Screened(done.status(), context.caller().scope());
  }

  Result<Submission> Parse(ServerCall& context, std::string& encoded) {
    TF_ASSIGN(const std::size_t items,
              CountItems(encoded, *v1::SubmitRequest::descriptor(), most_submitted_items_));
    Claim claim(parsing_, context);
    claim.SetPatience(QueueingTime(context));
    // The message is held beside the bytes, and then beside the list that grows out of it.
    Submission submission;
    TF_TRY(claim.Build([&]() -> Status {
      TF_TRY(claim.Work(2 * encoded.size() + items * kParsedBytesPerItem));
      v1::SubmitRequest request;
      TF_TRY(ParseRequest(encoded, request));
      TF_ASSIGN(submission, ToSubmission(request, context.caller().scope()));
      return {};
    }));
    return submission;
  }

  Result<Submission> ToSubmission(const v1::SubmitRequest& request, const Scope* scope) {
    Submission submission{.request = RequestId{request.request_id()}};
    if (request.has_era()) submission.era = request.era();
    TF_ASSIGN(submission.transactions, CanonicalTransactions(request, scope));
    if (!request.as_block()) {
      if (request.has_after_version()) return Error(Code::kInvalid, "after_version needs as_block");
      if (submission.transactions.empty()) return Error(Code::kInvalid, "nothing was submitted");
    } else if (request.has_after_version()) {
      submission.whole_block_after = Version{request.after_version()};
    } else {
      // It is no retry, so any committed version will do. While it waited for a fresh read, later
      // submissions would pass it.
      const Engine* const engine = replica_.engine();
      const std::optional<Committed> own = engine != nullptr ? engine->committed() : std::nullopt;
      submission.whole_block_after = own ? own->header.version : Version{0};
      if (submission.request == RequestId::kAnonymous) submission.request = NewRequestId();
    }
    return submission;
  }

  Replica& replica_;
  const std::optional<std::uint64_t> hot_versions_;
  const OrphanHolds orphans_;
  Turnstile submissions_{"submissions", 512};
  Turnstile strangers_{"reads of version 0 by strangers", 32};
  const std::size_t most_submitted_items_;
  ReadRoom parsing_;
  const Spill spill_;
  ReadRoom reads_;
  ReadRoom streams_;
};

}  // namespace

std::unique_ptr<Service> NewLedgerService(const ServiceContext& context) {
  if (context.replica == nullptr) return std::make_unique<StatusService>(context);
  return std::make_unique<LedgerService>(context);
}

}  // namespace tallyfold
