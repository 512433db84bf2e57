#include "lab/load/senders.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/cover_signing.h"
#include "rpc/messages.h"
#include "rpc/submission.h"
#include "settlement/opening_state.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold::load {
namespace {

constexpr std::uint64_t kLargestAmount = 100;

// A reply that a change of validators has overtaken is asked for again. A false one ends the load.
Result<v1::GetBatchReply> ReadProved(Client& client, Verifier& verifier,
                                     const v1::GetBatchRequest& request) {
  Status proof;
  const auto check = [&](const v1::GetBatchReply& reply) {
    proof = verifier.Check(request, reply);
    return proof.code() == Code::kUnavailable ? proof : Status();
  };
  TF_ASSIGN(v1::GetBatchReply reply, client.Call(&v1::Ledger::Stub::GetBatch, request, check));
  TF_TRY(proof);
  return reply;
}

}  // namespace

Payer::Payer(ClientOptions options, std::string name, const Accounts& accounts,
             const Signers& signers, std::uint64_t seed)
    : client_(std::move(options)),
      name_(std::move(name)),
      accounts_(accounts),
      signers_(signers),
      random_(seed) {}

Status Payer::Open(std::uint64_t first, std::uint64_t end) {
  request_.Clear();
  for (std::uint64_t account = first; account < end; ++account) {
    v1::Open& open = *request_.add_transactions()->mutable_open();
    open.set_account(accounts_.names(account));
    open.set_balance(OpeningState().generated_balance);
  }
  return Send().status();
}

Status Payer::Pay(std::uint64_t transfers) {
  auto& transactions = *request_.mutable_transactions();
  while (std::cmp_greater(transactions.size(), transfers)) transactions.RemoveLast();
  while (std::cmp_less(transactions.size(), transfers)) transactions.Add();
  for (v1::Transaction& transaction : transactions) {
    const auto [from, to] = accounts_.picker.PickPair(random_);
    v1::Transfer& transfer = *transaction.mutable_transfer();
    transfer.set_from(accounts_.names(from));
    transfer.set_to(accounts_.names(to));
    transfer.set_amount(1 + random_() % kLargestAmount);
  }
  TF_ASSIGN(const std::uint64_t failed, Send());
  failed_transfers_ += failed;
  return {};
}

Result<std::uint64_t> Payer::Send() {
  for (v1::Transaction& transaction : *request_.mutable_transactions()) {
    transaction.set_client(name_);
    transaction.set_sequence(++sequence_);
  }
  if (!signers_.keys.empty()) TF_TRY(Sign());
  TF_ASSIGN(const v1::SubmitReply reply, ReplyOf(Submit(client_, request_)));
  std::uint64_t failed = 0;
  for (const v1::Receipt& receipt : reply.receipts()) {
    if (receipt.outcome() == v1::OUTCOME_UNAUTHORIZED) {
      if (!signers_.keys.empty()) return Error(Code::kDenied, "--sign needs the registrar's keys");
      return Error(Code::kDenied,
                   "a load signs nothing without --sign, so it needs a genesis with generated "
                   "accounts that have no owner");
    }
    if (receipt.outcome() >= v1::OUTCOME_DUPLICATE) {
      return Error(Code::kCorrupt, "a transaction of {} ended as {} in version {}", name_,
                   v1::Outcome_Name(receipt.outcome()), receipt.version());
    }
    if (receipt.outcome() != v1::OUTCOME_OK) ++failed;
  }
  version_ = reply.version();
  return failed;
}

Status Payer::Sign() {
  auto& messages = *request_.mutable_transactions();
  ByteList batch;
  for (const v1::Transaction& message : messages) {
    TF_ASSIGN(const Transaction transaction, FromMessage(message));
    AppendTransaction(batch.buffer(), transaction);
    batch.EndItem();
  }
  const ByteList covered = WithCover(signers_.ledger, batch, UINT64_MAX, signers_.keys);
  TF_ASSIGN(const Transaction cover, DecodeTransaction(covered[0]));
  ToMessage(cover, *messages.Add());
  std::rotate(messages.pointer_begin(), messages.pointer_end() - 1, messages.pointer_end());
  return {};
}

Status Payer::Audit(Verifier& verifier) {
  if (sequence_ == 0) return {};
  v1::GetBatchRequest request;
  request.add_keys()->set_client(name_);
  request.set_prove(true);
  TF_ASSIGN(const v1::GetBatchReply reply, ReadProved(client_, verifier, request));
  if (reply.entries(0).sequence() == sequence_) return {};
  return Error(Code::kCorrupt, "{} had {} transactions acknowledged, but version {} holds {}",
               name_, sequence_, reply.version(), reply.entries(0).sequence());
}

Prover::Prover(const ClientOptions& options, Genesis genesis, const Accounts& accounts,
               std::uint64_t seed)
    : client_(options),
      verifier_(std::move(genesis), options.book),
      accounts_(accounts),
      random_(seed) {}

Status Prover::Read(std::uint64_t count) {
  v1::GetBatchRequest request;
  request.set_prove(true);
  for (std::uint64_t added = 0; added < count; ++added) {
    request.add_keys()->set_account(accounts_.names(accounts_.picker.Pick(random_)));
  }
  TF_ASSIGN(const v1::GetBatchReply reply, ReadProved(client_, verifier_, request));
  for (int index = 0; index < reply.entries_size(); ++index) {
    if (reply.entries(index).found()) continue;
    return Error(Code::kCorrupt, "account {} is absent at version {}",
                 request.keys(index).account(), reply.version());
  }
  return {};
}

}  // namespace tallyfold::load
