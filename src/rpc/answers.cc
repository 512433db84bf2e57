#include "rpc/answers.h"

#include <grpc/slice.h>

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "merkle/ics23.h"
#include "rpc/caller.h"
#include "rpc/confirmations.h"
#include "rpc/messages.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// Keys are read at most this many at a time. In between, the reply's size is checked, and the work
// stops if the caller has left.
constexpr std::size_t kProvedSliceKeys = 32;
constexpr std::size_t kRecordSliceKeys = 128;
constexpr std::size_t kNumberSliceKeys = 2'048;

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

// Whether the entries from `first` on are sure to be small. A record may be megabytes, and so may a
// proof of absence, which holds the values of two neighbours.
Result<bool> AreSmall(const Snapshot& snapshot, const v1::GetBatchRequest& request, int first,
                      std::span<const std::string_view> state_keys) {
  const auto keys = request.keys().begin() + first;
  if (std::any_of(keys, keys + std::ssize(state_keys), std::mem_fn(&v1::Key::has_record)))
    return false;
  if (!request.prove()) return true;
  // One look costs less than a second read.
  if (state_keys.size() == 1) return false;
  TF_ASSIGN(const std::vector<Value> values, snapshot.Get(state_keys));
  return std::ranges::all_of(values, &Value::has_value);
}

// Calls `read` on runs of keys whose values may be large. A look covers one value of unknown size,
// or as many known ones as come to the largest.
Status LookAtValues(const Snapshot& snapshot, std::span<const std::string_view> keys,
                    ReadRoom::Claim& claim,
                    const std::function<Status(std::span<const std::string_view>)>& read) {
  std::vector<Snapshot::EntrySize> sizes(keys.size());
  if (keys.size() > claim.widest_look()) {
    TF_ASSIGN(sizes, snapshot.Sizes(keys));
  }
  for (std::size_t begin = 0, end = 0; begin < keys.size(); begin = end) {
    std::size_t bytes = 0;
    for (; end < keys.size(); ++end) {
      const std::size_t more = std::min(sizes[end].value_or(kMaxValueBytes), kMaxValueBytes);
      if (bytes + more > claim.widest_look() * kMaxValueBytes) break;
      bytes += more;
    }
    TF_TRY(claim.Look((bytes + kMaxValueBytes - 1) / kMaxValueBytes,
                      [&] { return read(keys.subspan(begin, end - begin)); }));
  }
  return {};
}

}  // namespace

Status AnswerBatch(const Snapshot& snapshot, const v1::GetBatchRequest& request,
                   ReadRoom::Claim& claim, v1::GetBatchReply& reply) {
  TF_TRY(claim.Add(request.ByteSizeLong() + request.keys_size() * kEntryOverheadBytes));
  std::vector<std::string> state_keys;
  for (const v1::Key& key : request.keys()) {
    TF_ASSIGN(state_keys.emplace_back(), StateKeyOf(key));
  }
  const std::vector<std::string_view> views(state_keys.begin(), state_keys.end());

  std::size_t reply_bytes = 0;
  const auto read = [&](std::span<const std::string_view> keys) -> Status {
    const int first = reply.entries_size();
    TF_TRY(ReadSlice(snapshot, request, keys, reply));
    std::size_t bytes = 0;
    for (int index = first; index < reply.entries_size(); ++index) {
      bytes += reply.entries(index).ByteSizeLong();
    }
    reply_bytes += bytes;
    if (reply_bytes <= kMaxBatchReplyBytes) return claim.Add(2 * bytes);
    return Error(Code::kInvalid, "the reply would pass {}: ask for fewer keys at a time",
                 FormatSize(kMaxBatchReplyBytes));
  };
  const bool has_records = std::ranges::any_of(request.keys(), &v1::Key::has_record);
  const std::size_t unproved_keys = has_records ? kRecordSliceKeys : kNumberSliceKeys;
  const std::size_t slice_keys = request.prove() ? kProvedSliceKeys : unproved_keys;
  for (std::span rest(views); !rest.empty();) {
    TF_TRY(CheckCaller(claim.call()));
    const auto slice = rest.first(std::min(slice_keys, rest.size()));
    rest = rest.subspan(slice.size());
    TF_ASSIGN(const bool small, AreSmall(snapshot, request, reply.entries_size(), slice));
    TF_TRY(small ? read(slice) : LookAtValues(snapshot, slice, claim, read));
  }
  return {};
}

Status AnswerTransaction(const Replica& replica, const Snapshot& snapshot,
                         const v1::GetTransactionRequest& request, ReadRoom::Claim& claim,
                         v1::GetTransactionReply& reply) {
  StoredTransaction stored;
  TF_TRY(claim.Look(1, [&]() -> Status {
    TF_ASSIGN(stored, snapshot.RecordsOf(request.index()));
    return claim.Add(2 *
                     (stored.transaction.size() + stored.events.size() + stored.write_set.size()));
  }));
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
  TF_ASSIGN(const Header parent, ParentOf(*replica.engine(), snapshot, claim));
  ToMessage(parent, *reply.mutable_parent());
  return Confirm(replica, header, *reply.mutable_confirmation());
}

}  // namespace tallyfold
