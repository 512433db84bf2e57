#include "rpc/answers.h"

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "merkle/ics23.h"
#include "rpc/messages.h"

namespace tallyfold {
namespace {

// A value or a proof may be megabytes, so keys are read a slice at a time, with the reply's size
// checked in between. Balances alone are small, and go in one slice.
constexpr std::size_t kSliceKeys = 32;
constexpr std::uint32_t kDefaultStatementLimit = 100;
// Pages and stream parts end once they pass this.
constexpr std::size_t kPartBytes = 1 << 20;

Status ReadSlice(const Snapshot& snapshot, const v1::GetBatchRequest& request,
                 std::span<const std::string_view> state_keys, v1::GetBatchReply& reply) {
  const auto add_entry = [&](const Value& stored) {
    const v1::Key& key = request.keys(reply.entries_size());
    return ToEntry(key, stored, *reply.add_entries());
  };
  if (!request.prove()) {
    TF_ASSIGN(const std::vector<Value> values, snapshot.Get(state_keys));
    for (const Value& value : values) TF_TRY(add_entry(value));
    return {};
  }
  TF_ASSIGN(const std::vector<StateProof> proofs, snapshot.Prove(state_keys));
  for (std::size_t index = 0; index < proofs.size(); ++index) {
    const StateProof& proof = proofs[index];
    TF_TRY(add_entry(proof.leaf ? Value(proof.leaf->value) : std::nullopt));
    reply.mutable_entries()->rbegin()->set_proof(EncodeIcs23(state_keys[index], proof));
  }
  return {};
}

TransactionRecords RecordsAt(const BlockRecords& records, std::size_t index) {
  return {records.transactions[index], records.outcomes[index], records.events[index],
          records.write_sets[index]};
}

}  // namespace

Status Confirm(const Replica& replica, const Header& header, v1::Confirmation& out) {
  TF_ASSIGN(const CertifiedSnapshot certified, replica.ReadCertified());
  const Version anchor = certified.snapshot->header().version;
  if (anchor < header.version) {
    return Error(Code::kNotReady, "no certificate covers version {} yet", Number(header.version));
  }
  ToMessage(header, *out.mutable_header());
  if (certified.certificate) ToMessage(*certified.certificate, *out.mutable_certificate());
  if (anchor == header.version) return {};
  TF_ASSIGN(const auto path, certified.snapshot->ProveInclusion(header.accumulator_size));
  ToMessage(path, *out.mutable_path());
  return {};
}

Status AnswerBatch(const Snapshot& snapshot, const v1::GetBatchRequest& request,
                   Turnstile::Pass& memory, v1::GetBatchReply& reply) {
  ByteList state_keys;
  bool small = !request.prove();
  for (const v1::Key& key : request.keys()) {
    TF_ASSIGN(const std::string state_key, StateKeyOf(key));
    state_keys.Add(state_key);
    small = small && !key.has_record();
  }

  std::size_t reply_bytes = 0;
  std::vector<std::string_view> slice;
  for (std::size_t next = 0; next < state_keys.size();) {
    const int first = reply.entries_size();
    slice.clear();
    while (next < state_keys.size() && (small || slice.size() < kSliceKeys)) {
      slice.push_back(state_keys[next++]);
    }
    TF_TRY(ReadSlice(snapshot, request, slice, reply));
    std::size_t slice_bytes = 0;
    for (int index = first; index < reply.entries_size(); ++index) {
      slice_bytes += reply.entries(index).ByteSizeLong();
    }
    TF_TRY(memory.Take(slice_bytes));
    reply_bytes += slice_bytes;
    if (reply_bytes > kMaxBatchReplyBytes) {
      return Error(Code::kInvalid, "the reply would pass {}: ask for fewer keys at a time",
                   FormatSize(kMaxBatchReplyBytes));
    }
  }
  return {};
}

Status AnswerStatement(const Replica& replica, const Snapshot& snapshot,
                       const v1::GetStatementRequest& request, v1::GetStatementReply& reply) {
  TF_ASSIGN(const std::string state_key, StateKeyOf(request.key()));
  if (request.limit() > kMaxStatementLimit) {
    return Error(Code::kInvalid, "a page holds at most {} changes", kMaxStatementLimit);
  }
  std::size_t limit = request.limit() == 0 ? kDefaultStatementLimit : request.limit();
  if (request.key().has_record()) limit = std::min(limit, kSliceKeys);

  // One change more than the page holds shows where the next page starts.
  TF_ASSIGN(const std::vector<Snapshot::Change> changes, snapshot.Changes(state_key, limit + 1));
  std::size_t page_bytes = 0;
  for (const Snapshot::Change& change : changes) {
    if (std::cmp_equal(reply.changes_size(), limit) || page_bytes > kPartBytes) {
      reply.set_next_version(Number(change.version));
      break;
    }
    v1::GetStatementReply::Change& added = *reply.add_changes();
    added.set_version(Number(change.version));
    TF_TRY(ToEntry(request.key(), change.value, *added.mutable_entry()));
    page_bytes += added.entry().value().size();
  }
  reply.set_floor(Number(replica.engine()->floor().value_or(Version{})));
  return {};
}

Status AnswerTransaction(const Replica& replica, const Snapshot& snapshot,
                         const v1::GetTransactionRequest& request, v1::GetTransactionReply& reply) {
  TF_ASSIGN(const StoredTransaction stored, snapshot.RecordsOf(request.index()));
  const TransactionRecords records{stored.transaction, stored.outcome, stored.events,
                                   stored.write_set};
  reply.set_index(request.index());
  reply.set_transaction_count(static_cast<std::uint32_t>(snapshot.transaction_count()));
  TF_TRY(ToMessage(records, *reply.mutable_executed()));
  if (!request.prove()) return {};

  const Header& header = snapshot.header();
  reply.set_leaf(TransactionLeaf(records));
  reply.set_leaf_index(header.accumulator_size - snapshot.transaction_count() + request.index());
  TF_ASSIGN(const std::vector<Hash> path, snapshot.ProveInclusion(reply.leaf_index()));
  ToMessage(path, *reply.mutable_path());
  TF_ASSIGN(const Header parent, replica.engine()->HeaderAt(Previous(header.version)));
  ToMessage(parent, *reply.mutable_parent());
  return Confirm(replica, header, *reply.mutable_confirmation());
}

Status StreamVersion(const Replica& replica, const StreamedVersion& version,
                     const v1::SubscribeRequest& request, std::size_t first_index,
                     const std::function<Status(const v1::VersionPart&)>& send) {
  const auto& [header, transaction_count, records] = version;
  const std::size_t count = records.transactions.size();
  std::size_t next = std::min(first_index, count);
  do {
    google::protobuf::Arena arena;
    auto& part = *google::protobuf::Arena::CreateMessage<v1::VersionPart>(&arena);
    part.set_version(Number(header.version));
    ToMessage(header, *part.mutable_header());
    part.set_transaction_count(static_cast<std::uint32_t>(transaction_count));
    part.set_first_index(static_cast<std::uint32_t>(next));
    for (std::size_t bytes = 0; next < count && bytes < kPartBytes; ++next) {
      const TransactionRecords one = RecordsAt(records, next);
      TF_TRY(ToMessage(one, *part.add_transactions()));
      bytes += one.transaction.size() + one.events.size() + one.write_set.size();
    }
    part.set_last(next == count);
    if (part.last() && request.prove()) {
      TF_TRY(Confirm(replica, header, *part.mutable_confirmation()));
    }
    TF_TRY(send(part));
  } while (next < count);
  return {};
}

}  // namespace tallyfold
