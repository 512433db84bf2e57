#include "rpc/services/answers.h"

#include <grpc/slice.h>

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "merkle/ics23.h"
#include "merkle/sha256.h"
#include "rpc/messages.h"
#include "rpc/services/caller.h"
#include "rpc/services/confirmations.h"
#include "rpc/services/scoped_calls.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// Keys are read at most this many at a time. In between, the reply's size is checked, and the work
// stops if the caller has left.
constexpr std::size_t kProvedSliceKeys = 32;
constexpr std::size_t kPlainSliceKeys = 128;

// Reads the keys of `slice` from `first` on.
Status ReadKeys(const Snapshot& snapshot, const v1::GetBatchRequest& slice, int first,
                std::span<const std::string_view> state_keys, const Caller& caller,
                v1::GetBatchReply& reply) {
  const auto add_entry = [&](const Value& stored) {
    return ToEntry(slice.keys(first++), stored, *reply.add_entries());
  };
  if (!slice.prove()) {
    TF_ASSIGN(const std::vector<Value> values, snapshot.Get(state_keys));
    for (const Value& value : values) TF_TRY(add_entry(value));
    return {};
  }
  TF_ASSIGN(const std::vector<StateProof> proofs, snapshot.Prove(state_keys));
  const auto encode = caller.scope() != nullptr ? EncodeIcs23HidingNeighbours : EncodeIcs23;
  for (std::size_t index = 0; index < proofs.size(); ++index) {
    const StateProof& proof = proofs[index];
    TF_TRY(add_entry(proof.leaf ? Value(proof.leaf->value) : std::nullopt));
    reply.mutable_entries()->rbegin()->set_proof(encode(state_keys[index], proof));
  }
  return {};
}

// Whether the entries are sure to be small. A record may be megabytes, and so may a proof of
// absence, which holds the values of two neighbours.
Result<bool> AreSmall(const Snapshot& snapshot, const v1::GetBatchRequest& slice,
                      std::span<const std::string_view> state_keys) {
  if (std::ranges::any_of(slice.keys(), &v1::Key::has_record)) return false;
  if (!slice.prove()) return true;
  // One look costs less than a second read.
  if (state_keys.size() == 1) return false;
  TF_ASSIGN(const std::vector<Value> values, snapshot.Peek(state_keys));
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

// `reply_bytes` is the size of the entries so far.
Status AnswerSlice(const Snapshot& snapshot, const v1::GetBatchRequest& slice,
                   ReadRoom::Claim& claim, v1::GetBatchReply& reply, std::size_t& reply_bytes) {
  std::vector<std::string> state_keys;
  for (const v1::Key& key : slice.keys()) {
    TF_ASSIGN(state_keys.emplace_back(), StateKeyOf(key));
  }
  const std::vector<std::string_view> views(state_keys.begin(), state_keys.end());
  const int earlier = reply.entries_size();
  const auto read = [&](std::span<const std::string_view> keys) -> Status {
    const int first = reply.entries_size();
    TF_TRY(ReadKeys(snapshot, slice, first - earlier, keys, claim.call().caller(), reply));
    std::size_t bytes = 0;
    for (int index = first; index < reply.entries_size(); ++index) {
      bytes += reply.entries(index).ByteSizeLong();
    }
    reply_bytes += bytes;
    if (reply_bytes <= kMaxBatchReplyBytes) return claim.Add(2 * bytes);
    return Error(Code::kInvalid, "the reply would pass {}: ask for fewer keys at a time",
                 FormatSize(kMaxBatchReplyBytes));
  };
  TF_ASSIGN(const bool small, AreSmall(snapshot, slice, views));
  if (!small) return LookAtValues(snapshot, views, claim, read);
  // A read at an earlier version reads what the keys near its own held then, whatever its size.
  return slice.prove() || slice.has_version() ? claim.Look(1, [&] { return read(views); })
                                              : read(views);
}

// Checking an old value reads the keys near it in the tree, so neighbours go into one slice.
Status AnswerByNeighbours(const Snapshot& snapshot, EncodedBatch batch, ReadRoom::Claim& claim,
                          v1::GetBatchReply& reply) {
  std::vector<v1::Key> keys;
  std::vector<std::pair<Hash, int>> order;  // Each key's hash, and its place in the request.
  while (batch.keys_left() > 0) {
    TF_ASSIGN(v1::GetBatchRequest slice, batch.TakeKeys(kProvedSliceKeys));
    TF_TRY(claim.Add(slice.SpaceUsedLong()));
    for (v1::Key& key : *slice.mutable_keys()) {
      TF_ASSIGN(const std::string state_key, StateKeyOf(key));
      order.emplace_back(Sha256(state_key), static_cast<int>(keys.size()));
      keys.push_back(std::move(key));
    }
  }
  std::ranges::sort(order);

  std::size_t reply_bytes = 0;
  for (std::span rest(order); !rest.empty();) {
    const auto part = rest.first(std::min(kProvedSliceKeys, rest.size()));
    rest = rest.subspan(part.size());
    v1::GetBatchRequest slice;
    slice.set_version(Number(*batch.version()));
    for (const auto& [hash, place] : part) *slice.add_keys() = std::move(keys[place]);
    TF_TRY(CheckCaller(claim.call()));
    TF_TRY(claim.Browse(part.size(),
                        [&] { return AnswerSlice(snapshot, slice, claim, reply, reply_bytes); }));
  }
  for (int index = 0; index < reply.entries_size(); ++index) {
    while (order[index].second != index) {
      const int place = order[index].second;
      reply.mutable_entries()->SwapElements(index, place);
      std::swap(order[index], order[place]);
    }
  }
  return {};
}

}  // namespace

Status AnswerBatch(const Snapshot& snapshot, EncodedBatch batch, ReadRoom::Claim& claim,
                   v1::GetBatchReply& reply) {
  TF_TRY(claim.Add(batch.keys_left() * kEntryOverheadBytes));
  if (batch.version() && !batch.prove() && batch.keys_left() > kProvedSliceKeys) {
    return AnswerByNeighbours(snapshot, batch, claim, reply);
  }
  const std::size_t slice_keys =
      batch.prove() || batch.version() ? kProvedSliceKeys : kPlainSliceKeys;
  for (std::size_t reply_bytes = 0; batch.keys_left() > 0;) {
    TF_TRY(CheckCaller(claim.call()));
    TF_TRY(claim.Browse(std::min(slice_keys, batch.keys_left()), [&]() -> Status {
      TF_ASSIGN(v1::GetBatchRequest slice, batch.TakeKeys(slice_keys));
      if (batch.version()) slice.set_version(Number(*batch.version()));
      return AnswerSlice(snapshot, slice, claim, reply, reply_bytes);
    }));
  }
  return {};
}

Status AnswerTransaction(const Replica& replica, const Snapshot& snapshot,
                         const v1::GetTransactionRequest& request, ReadRoom::Claim& claim,
                         v1::GetTransactionReply& reply) {
  StoredTransaction stored;
  TF_ASSIGN(const Snapshot::ReadingBytes reading, snapshot.BytesToRead());
  TF_TRY(claim.AddWhile(reading.one_transaction, [&]() -> Status {
    TF_ASSIGN(stored, snapshot.RecordsOf(request.index()));
    return {};
  }));
  // They are held as they were read, as a message, as a leaf, and encoded.
  TF_TRY(
      claim.Add(4 * (stored.transaction.size() + stored.events.size() + stored.write_set.size())));
  TF_ASSIGN(const ShownTransaction shown,
            ShownTransaction::Of(RecordsIn(stored), claim.call().caller().scope()));
  reply.set_index(request.index());
  reply.set_transaction_count(static_cast<std::uint32_t>(snapshot.transaction_count()));
  TF_TRY(shown.Describe(*reply.mutable_executed()));
  if (!request.prove()) return {};

  const Header& header = snapshot.header();
  reply.set_leaf(shown.Leaf());
  reply.set_leaf_index(header.accumulator_size - snapshot.transaction_count() + request.index());
  TF_ASSIGN(const std::vector<Hash> path, snapshot.ProveInclusion(reply.leaf_index()));
  ToMessage(path, *reply.mutable_path());
  TF_ASSIGN(const Header parent, ParentOf(*replica.engine(), snapshot, claim));
  ToMessage(parent, *reply.mutable_parent());
  return Confirm(replica, header, *reply.mutable_confirmation());
}

}  // namespace tallyfold
