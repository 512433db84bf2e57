#include "rpc/answers.h"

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
#include "rpc/messages.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// Proofs and records are read at most this many at a time, with the reply's size checked in
// between.
constexpr std::size_t kSliceKeys = 32;
constexpr std::size_t kUnprovedSliceKeys = 128;
constexpr std::uint32_t kDefaultStatementLimit = 100;
// What a key or a change takes on its way through the stores and into a reply, beside its value.
constexpr std::size_t kEntryOverheadBytes = 384;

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

// Fills one page of a statement from changes that come newest first.
class StatementPage {
 public:
  StatementPage(const v1::Key& key, std::size_t limit, ReadRoom::Claim& claim,
                v1::GetStatementReply& reply)
      : key_(key), limit_(limit), claim_(claim), reply_(reply) {}

  // One change more than the page holds shows where the next page starts.
  std::size_t wanted() const {
    if (reply_.has_next_version()) return 0;
    return bytes_ > kPartBytes ? 1 : limit_ - reply_.changes_size() + 1;
  }

  Status Add(std::span<const Snapshot::Change> changes) {
    for (const Snapshot::Change& change : changes) {
      if (wanted() == 1) {
        reply_.set_next_version(Number(change.version));
        break;
      }
      v1::GetStatementReply::Change& added = *reply_.add_changes();
      added.set_version(Number(change.version));
      TF_TRY(ToEntry(key_, change.value, *added.mutable_entry()));
      bytes_ += added.entry().value().size();
      TF_TRY(claim_.Add(2 * added.entry().value().size()));
    }
    return {};
  }

 private:
  const v1::Key& key_;
  const std::size_t limit_;
  ReadRoom::Claim& claim_;
  v1::GetStatementReply& reply_;
  std::size_t bytes_ = 0;
};

}  // namespace

grpc::Slice Encode(const google::protobuf::MessageLite& message) {
  grpc_slice bytes = grpc_slice_malloc(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(GRPC_SLICE_START_PTR(bytes));
  return {bytes, grpc::Slice::STEAL_REF};
}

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
  // Balances alone go in one slice.
  const bool all_small =
      !request.prove() && std::ranges::none_of(request.keys(), &v1::Key::has_record);
  const std::size_t slice_keys = request.prove() ? kSliceKeys : kUnprovedSliceKeys;
  for (std::span rest(views); !rest.empty();) {
    const auto slice = rest.first(all_small ? rest.size() : std::min(slice_keys, rest.size()));
    rest = rest.subspan(slice.size());
    TF_ASSIGN(const bool small, AreSmall(snapshot, request, reply.entries_size(), slice));
    TF_TRY(small ? read(slice) : LookAtValues(snapshot, slice, claim, read));
  }
  return {};
}

Status AnswerStatement(const Replica& replica, const Snapshot& snapshot,
                       const v1::GetStatementRequest& request, ReadRoom::Claim& claim,
                       v1::GetStatementReply& reply) {
  TF_ASSIGN(const std::string state_key, StateKeyOf(request.key()));
  if (request.limit() > kMaxStatementLimit) {
    return Error(Code::kInvalid, "a page holds at most {} changes", kMaxStatementLimit);
  }
  std::size_t limit = request.limit() == 0 ? kDefaultStatementLimit : request.limit();
  const bool large = request.key().has_record();
  if (large) limit = std::min(limit, kSliceKeys);
  TF_TRY(claim.Add(limit * kEntryOverheadBytes));

  const auto floor = [&] { return replica.engine()->floor().value_or(Version{}); };
  const Version first_floor = floor();
  StatementPage page(request.key(), limit, claim, reply);
  // Values that may be large are read a few at a time, each lot from just below the one before.
  for (CommitPoint from = snapshot.header().version; from && page.wanted() > 0;) {
    const Version version = *std::exchange(from, std::nullopt);
    const std::size_t count = large ? std::min(page.wanted(), claim.widest_look()) : page.wanted();
    const auto read = [&]() -> Status {
      TF_ASSIGN(const auto source, replica.ReadAt(version));
      TF_ASSIGN(const std::vector<Snapshot::Change> changes, source->Changes(state_key, count));
      if (changes.size() == count && changes.back().version > first_floor) {
        from = Previous(changes.back().version);
      }
      return page.Add(changes);
    };
    const Status status = large ? claim.Look(count, read) : read();
    // If retention has overtaken the page, it ends at the new floor.
    if (status.code() != Code::kPruned || reply.changes().empty()) TF_TRY(status);
  }
  reply.set_floor(Number(std::max(first_floor, floor())));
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
  TF_ASSIGN(const Header parent, replica.engine()->HeaderAt(Previous(header.version)));
  ToMessage(parent, *reply.mutable_parent());
  return Confirm(replica, header, *reply.mutable_confirmation());
}

}  // namespace tallyfold
