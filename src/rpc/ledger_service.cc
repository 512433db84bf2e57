#include <algorithm>
#include <chrono>
#include <deque>
#include <optional>

#include "base/check.h"
#include "rpc/answers.h"
#include "rpc/errors.h"
#include "rpc/messages.h"
#include "rpc/services.h"
#include "rpc/turnstile.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using grpc::ServerContext;
using SnapshotPointer = std::shared_ptr<const Snapshot>;

// A stream that is behind reads this much of its versions at a time.
constexpr std::size_t kStreamRunBytes = 128 << 10;
constexpr Duration kLongestWait = 30s;
// A quorum may acknowledge a version a moment before this node commits it.
constexpr Duration kLagAllowance = 500ms;
// How often an idle stream looks whether its reader is still there.
constexpr Duration kStreamStep = 250ms;

// A little less than the caller will wait, so that it hears the node's reason for giving up.
Duration TimeLeft(const ServerContext& context) {
  const auto now = std::chrono::system_clock::now();
  return std::max<Duration>(std::min(context.deadline(), now + kLongestWait) - now, 0s) * 9 / 10;
}

template <typename Request>
CommitPoint VersionOf(const Request& request) {
  return request.has_version() ? CommitPoint(Version{request.version()}) : std::nullopt;
}

Result<ByteList> CanonicalTransactions(const v1::SubmitRequest& request) {
  ByteList transactions;
  for (const v1::Transaction& message : request.transactions()) {
    const Result<Transaction> transaction = FromMessage(message);
    if (!transaction.ok()) {
      return transaction.status().During(fmt::format("transaction {}", transactions.size() + 1));
    }
    AppendTransaction(transactions.buffer(), *transaction);
    transactions.EndItem();
  }
  return transactions;
}

Status CheckKeys(const v1::GetBatchRequest& request) {
  if (request.keys_size() > kMaxBatchKeys) {
    return Error(Code::kInvalid, "a batch holds at most {} keys", kMaxBatchKeys);
  }
  return {};
}

// A stub answers only this.
class StatusService : public v1::Ledger::Service {
 public:
  explicit StatusService(const ServiceContext& context) : status_(context.status) {}

  grpc::Status GetStatus(ServerContext* /*context*/, const v1::GetStatusRequest* /*request*/,
                         v1::NodeStatus* reply) override {
    const Result<Turnstile::Pass> pass = questions_.Enter();
    if (pass.ok()) *reply = status_();
    return ToGrpc(pass.status());
  }

 private:
  const std::function<v1::NodeStatus()> status_;
  Turnstile questions_{"status requests", 32};
};

class LedgerService final : public StatusService {
 public:
  explicit LedgerService(const ServiceContext& context)
      : StatusService(context),
        access_(*context.access),
        replica_(*context.replica),
        reply_bytes_("bytes of replies", context.reply_bytes) {}

  grpc::Status Submit(ServerContext* context, const v1::SubmitRequest* request,
                      v1::SubmitReply* reply) override {
    return ToGrpc(Order(*context, *request, *reply));
  }

  grpc::Status GetAccount(ServerContext* context, const v1::GetAccountRequest* request,
                          v1::GetAccountReply* reply) override {
    v1::Key key;
    key.set_account(request->account());
    return ReadOne(context, key, *request, *reply);
  }

  grpc::Status GetRecord(ServerContext* context, const v1::GetRecordRequest* request,
                         v1::GetRecordReply* reply) override {
    v1::Key key;
    key.set_record(request->key());
    return ReadOne(context, key, *request, *reply);
  }

  grpc::Status GetBatch(ServerContext* context, const v1::GetBatchRequest* request,
                        v1::GetBatchReply* reply) override {
    return Read(*context, VersionOf(*request), *reply, [&](const Snapshot& snapshot) -> Status {
      TF_TRY(CheckKeys(*request));
      Turnstile::Pass memory(reply_bytes_);
      TF_TRY(AnswerBatch(snapshot, *request, memory, *reply));
      if (!request->prove()) return {};
      return Confirm(replica_, snapshot.header(), *reply->mutable_confirmation());
    });
  }

  grpc::Status GetStatement(ServerContext* context, const v1::GetStatementRequest* request,
                            v1::GetStatementReply* reply) override {
    return Read(*context, VersionOf(*request), *reply, [&](const Snapshot& snapshot) {
      return AnswerStatement(replica_, snapshot, *request, *reply);
    });
  }

  grpc::Status GetTransaction(ServerContext* context, const v1::GetTransactionRequest* request,
                              v1::GetTransactionReply* reply) override {
    return Read(*context, Version{request->version()}, *reply, [&](const Snapshot& snapshot) {
      return AnswerTransaction(replica_, snapshot, *request, *reply);
    });
  }

  grpc::Status GetReceipt(ServerContext* context, const v1::GetReceiptRequest* request,
                          v1::GetReceiptReply* reply) override {
    return Read(*context, VersionOf(*request), *reply, [&](const Snapshot& snapshot) -> Status {
      TF_TRY(CheckName("client", request->client()));
      ReceiptFinder finder(*replica_.engine(), snapshot.header().version);
      TF_ASSIGN(const auto receipt, finder.Find({request->client(), request->sequence()}));
      if (receipt) ToMessage(*receipt, *reply->mutable_receipt());
      return {};
    });
  }

  grpc::Status GetHeader(ServerContext* context, const v1::GetHeaderRequest* request,
                         v1::GetHeaderReply* reply) override {
    return Read(*context, VersionOf(*request), *reply, [&](const Snapshot& snapshot) {
      return Confirm(replica_, snapshot.header(), *reply->mutable_confirmation());
    });
  }

  grpc::Status GetConsistency(ServerContext* context, const v1::GetConsistencyRequest* request,
                              v1::GetConsistencyReply* reply) override {
    return Read(*context, VersionOf(*request), *reply, [&](const Snapshot& newer) -> Status {
      TF_ASSIGN(const SnapshotPointer older, Choose(*context, Version{request->older_version()}));
      if (older->header().version > newer.header().version) {
        return Error(Code::kInvalid, "older_version is above version {}", reply->version());
      }
      TF_ASSIGN(const auto path, newer.ProveConsistency(older->header().accumulator_size));
      ToMessage(path, *reply->mutable_path());
      TF_TRY(Confirm(replica_, older->header(), *reply->mutable_older()));
      return Confirm(replica_, newer.header(), *reply->mutable_newer());
    });
  }

  grpc::Status Subscribe(ServerContext* context, const v1::SubscribeRequest* request,
                         grpc::ServerWriter<v1::VersionPart>* writer) override {
    return ToGrpc(Stream(*context, *request, [writer](const v1::VersionPart& part) {
      return writer->Write(part) ? Status() : Error(Code::kCancelled, "the reader has gone");
    }));
  }

 private:
  Status Order(const ServerContext& context, const v1::SubmitRequest& request,
               v1::SubmitReply& reply) {
    TF_TRY(access_.RequireSubmitter(context));
    TF_ASSIGN(const Turnstile::Pass pass, submissions_.Enter());
    Submission submission;
    TF_ASSIGN(submission.transactions, CanonicalTransactions(request));
    if (!request.as_block()) {
      if (request.has_after_version()) return Error(Code::kInvalid, "after_version needs as_block");
      if (submission.transactions.empty()) return Error(Code::kInvalid, "nothing was submitted");
    } else if (request.has_after_version()) {
      submission.whole_block_after = Version{request.after_version()};
    } else {
      TF_ASSIGN(const SnapshotPointer newest, replica_.ReadFresh(TimeLeft(context)));
      submission.whole_block_after = newest->header().version;
    }
    TF_ASSIGN(const Acknowledgement done,
              replica_.Submit(std::move(submission), TimeLeft(context)));
    reply.set_version(Number(done.version));
    reply.mutable_receipts()->Reserve(static_cast<int>(done.receipts.size()));
    for (const Receipt& receipt : done.receipts) ToMessage(receipt, *reply.add_receipts());
    return {};
  }

  Result<SnapshotPointer> Choose(const ServerContext& context, CommitPoint version) {
    if (!version) return replica_.ReadFresh(TimeLeft(context));
    Result<SnapshotPointer> snapshot = replica_.ReadAt(*version);
    if (snapshot.status().code() != Code::kNotYetCommitted) return snapshot;
    if (*version > replica_.status().ordered) return snapshot;
    TF_TRY(replica_.WaitForVersion(*version, std::min(kLagAllowance, TimeLeft(context))).status());
    return replica_.ReadAt(*version);
  }

  // Pins one version for the whole of `answer`, and names it in the reply.
  template <typename Reply, typename Answer>
  grpc::Status Read(const ServerContext& context, CommitPoint version, Reply& reply,
                    const Answer& answer) {
    const auto read = [&]() -> Status {
      TF_ASSIGN(const Turnstile::Pass pass, reads_.Enter());
      TF_ASSIGN(const SnapshotPointer snapshot, Choose(context, version));
      reply.set_version(Number(snapshot->header().version));
      return answer(*snapshot);
    };
    return ToGrpc(read());
  }

  template <typename Request, typename Reply>
  grpc::Status ReadOne(ServerContext* context, const v1::Key& key, const Request& request,
                       Reply& reply) {
    v1::GetBatchRequest batch;
    *batch.add_keys() = key;
    if (request.has_version()) batch.set_version(request.version());
    batch.set_prove(request.prove());
    v1::GetBatchReply answer;
    grpc::Status status = GetBatch(context, &batch, &answer);
    if (!status.ok()) return status;
    reply.set_version(answer.version());
    reply.mutable_entry()->Swap(answer.mutable_entries(0));
    reply.set_allocated_confirmation(answer.release_confirmation());
    return status;
  }

  // The stream reads committed versions from the stores like any other reader. So nothing is queued
  // for it, and a slow reader holds up only itself.
  Status Stream(const ServerContext& context, const v1::SubscribeRequest& request,
                const std::function<Status(const v1::VersionPart&)>& send) {
    TF_ASSIGN(const Turnstile::Pass pass, streams_.Enter());
    Version next{request.from_version()};
    if (!request.has_from_version()) {
      TF_ASSIGN(const SnapshotPointer newest, replica_.ReadFresh(TimeLeft(context)));
      next = Next(newest->header().version);
    }
    std::size_t first_index = request.from_index();
    const Version last{request.has_to_version() ? request.to_version() : UINT64_MAX};
    std::deque<VersionRecords> read_ahead;
    while (next <= last) {
      if (context.IsCancelled()) return Error(Code::kCancelled, "the stream was cancelled");
      Result<SnapshotPointer> snapshot = replica_.ReadAt(next);
      if (snapshot.status().code() == Code::kNotYetCommitted) {
        const Status waited = replica_.WaitForVersion(next, kStreamStep).status();
        if (waited.code() != Code::kNotYetCommitted) TF_TRY(waited);
        continue;
      }
      TF_TRY(snapshot.status());
      StreamedVersion version{(*snapshot)->header(), (*snapshot)->transaction_count()};
      if (!request.headers_only()) {
        if (read_ahead.empty()) {
          TF_ASSIGN(auto run, (*snapshot)->RecordsOnward(last, kStreamRunBytes));
          std::ranges::move(run, std::back_inserter(read_ahead));
        }
        version.records = std::move(read_ahead.front().records);
        read_ahead.pop_front();
      }
      TF_TRY(StreamVersion(replica_, version, request, std::exchange(first_index, 0), send));
      next = Next(next);
    }
    return {};
  }

  const AccessList& access_;
  Replica& replica_;
  Turnstile reply_bytes_;
  Turnstile submissions_{"submissions", 512};
  Turnstile reads_{"reads", 256};
  Turnstile streams_{"streams", 64};
};

}  // namespace

std::unique_ptr<grpc::Service> NewLedgerService(const ServiceContext& context) {
  if (context.replica == nullptr) return std::make_unique<StatusService>(context);
  return std::make_unique<LedgerService>(context);
}

}  // namespace tallyfold
