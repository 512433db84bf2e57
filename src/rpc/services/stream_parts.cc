// Encoded messages that are joined parse as one, with their repeated fields in order. So a part is
// built as slices: some runs of transactions or one piece, its head, and its ending.

#include "rpc/services/stream_parts.h"

#include <algorithm>

#include "base/check.h"
#include "rpc/messages.h"
#include "rpc/services/answers.h"
#include "rpc/services/scoped_calls.h"

namespace tallyfold {
namespace {

// What a transaction takes beyond its records' bytes, in the lists or encoded.
constexpr std::size_t kTransactionOverheadBytes = 32;
// A field's tag and length.
constexpr std::size_t kFieldOverheadBytes = 4;
// Small transactions take many times their bytes as messages, so this much is encoded at a time.
constexpr std::size_t kSliceBytes = 16 << 10;
// A run that is left out has two subtrees of each size at most.
constexpr std::size_t kMostSkippedBytes = 2 << 10;

std::size_t BytesOf(const TransactionRecords& one) {
  return one.transaction.size() + one.events.size() + one.write_set.size();
}

}  // namespace

PartEncoder::PartEncoder(const VersionRecords& version, const v1::VersionPart& ending,
                         const Options& options)
    : version_(version),
      ending_(ending),
      options_(options),
      next_(std::min(options.first_index, version.records.transactions.size())) {}

std::size_t PartEncoder::MemoryToSend(std::span<const VersionRecords> run) {
  std::size_t all = 0;
  std::size_t largest_part = 0;
  for (const VersionRecords& version : run) {
    std::size_t bytes = 0;
    std::size_t largest = 0;
    for (std::size_t index = 0; index < version.records.transactions.size(); ++index) {
      const std::size_t one = BytesOf(RecordsAt(version.records, index));
      bytes += one + kTransactionOverheadBytes;
      largest = std::max(largest, one);
    }
    all += sizeof(version) + bytes;
    largest_part = std::max(largest_part, std::min(bytes, kPartBytes + largest) + largest);
  }
  return all + largest_part;
}

Result<std::string> PartEncoder::Next() {
  v1::VersionPart head;
  head.set_version(Number(version_.header.version));
  ToMessage(version_.header, *head.mutable_header());
  head.set_transaction_count(static_cast<std::uint32_t>(options_.transaction_count));
  head.set_first_index(static_cast<std::uint32_t>(next_));

  std::string part;
  if (in_pieces_.empty()) TF_TRY(AddTransactions(part));
  if (!in_pieces_.empty()) AddPiece(part);
  done_ = next_ == version_.records.transactions.size();
  head.set_last(done_);
  TF_CHECK(head.AppendToString(&part));
  if (done_) TF_CHECK(ending_.AppendToString(&part));
  part.shrink_to_fit();
  return part;
}

// Adds those that fit. If not even the first does, it becomes `in_pieces_`.
Status PartEncoder::AddTransactions(std::string& part) {
  google::protobuf::Arena arena;
  auto* slice = google::protobuf::Arena::Create<v1::VersionPart>(&arena);
  const BlockRecords& records = version_.records;
  for (std::size_t bytes = 0, encoded = 0; next_ < records.transactions.size(); ++next_) {
    if (!options_.filter.passes_all()) {
      if (bytes + kMostSkippedBytes > kPartBytes) break;
      TF_ASSIGN(const std::size_t skipped_bytes, SkipUnwanted(*slice));
      bytes += skipped_bytes;
      if (next_ == records.transactions.size()) break;
    }
    const TransactionRecords one = RecordsAt(records, next_);
    // A message is hardly ever smaller than its records, so this spares decoding one twice.
    if (bytes > 0 && bytes + BytesOf(one) > kPartBytes) break;
    if (bytes - encoded >= kSliceBytes) {
      TF_CHECK(slice->AppendToString(&part));
      arena.Reset();
      slice = google::protobuf::Arena::Create<v1::VersionPart>(&arena);
      encoded = bytes;
    }
    v1::ExecutedTransaction& added = *slice->add_transactions();
    TF_ASSIGN(const ShownTransaction shown, ShownTransaction::Of(one, options_.filter.scope));
    TF_TRY(shown.Describe(added));
    const std::size_t more = added.ByteSizeLong() + kFieldOverheadBytes;
    if (bytes + more > kPartBytes && (bytes > 0 || !options_.whole_transactions)) {
      if (bytes == 0) in_pieces_ = added.SerializeAsString();
      slice->mutable_transactions()->RemoveLast();
      break;
    }
    bytes += more;
  }
  TF_CHECK(slice->AppendToString(&part));
  return {};
}

// Returns the bytes that it added.
Result<std::size_t> PartEncoder::SkipUnwanted(v1::VersionPart& slice) {
  const std::size_t first = next_;
  TF_ASSIGN(next_, NextWanted(version_.records, first, options_.filter));
  if (next_ == first) return std::size_t{0};
  v1::ExecutedTransaction& added = *slice.add_transactions();
  added.mutable_skipped()->set_count(static_cast<std::uint32_t>(next_ - first));
  if (options_.prove_skipped) ProveSkipped(version_, first, next_, *added.mutable_skipped());
  return added.ByteSizeLong() + kFieldOverheadBytes;
}

void PartEncoder::AddPiece(std::string& part) {
  const std::size_t bytes = std::min(in_pieces_.size() - sent_bytes_, kPartBytes);
  v1::VersionPart slice;
  v1::ExecutedTransaction::Piece& piece = *slice.add_transactions()->mutable_piece();
  piece.set_bytes(in_pieces_.data() + sent_bytes_, bytes);
  sent_bytes_ += bytes;
  piece.set_last(sent_bytes_ == in_pieces_.size());
  TF_CHECK(slice.AppendToString(&part));
  if (!piece.last()) return;
  std::string().swap(in_pieces_);
  sent_bytes_ = 0;
  ++next_;
}

}  // namespace tallyfold
