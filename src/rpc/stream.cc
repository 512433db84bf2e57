#include "rpc/stream.h"

#include <algorithm>
#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "rpc/answers.h"
#include "rpc/messages.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// A stream that is behind reads this much of its versions at a time.
constexpr std::size_t kRunBytes = 128 << 10;
// How often an idle stream looks whether its reader is still there.
constexpr Duration kIdleStep = 250ms;
// What a transaction takes beyond its records' bytes, in the lists or encoded.
constexpr std::size_t kTransactionOverheadBytes = 32;
constexpr std::size_t kPieceBytes = 16 << 10;

TransactionRecords RecordsAt(const BlockRecords& records, std::size_t index) {
  return {records.transactions[index], records.outcomes[index], records.events[index],
          records.write_sets[index]};
}

std::size_t BytesOf(const TransactionRecords& one) {
  return one.transaction.size() + one.events.size() + one.write_set.size();
}

// The memory for a run of versions: their records, and one part as a message and encoded.
std::size_t MemoryToSend(const std::vector<VersionRecords>& run) {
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

class Stream {
 public:
  Stream(Replica& replica, const v1::SubscribeRequest& request, const Subscriber& subscriber)
      : replica_(replica), request_(request), subscriber_(subscriber), claim_(subscriber.claim) {}

  Status Run(Version next) {
    std::size_t first_index = request_.from_index();
    while (next <= last_) {
      if (subscriber_.call.IsCancelled()) {
        return Error(Code::kCancelled, "the stream was cancelled");
      }
      const Result<std::shared_ptr<const Snapshot>> snapshot = replica_.ReadAt(next);
      if (snapshot.status().code() == Code::kNotYetCommitted) {
        claim_.SetPatience(std::nullopt);
        const Status waited = replica_.WaitForVersion(next, kIdleStep).status();
        if (waited.code() != Code::kNotYetCommitted) TF_TRY(waited);
        continue;
      }
      TF_TRY(snapshot.status());
      TF_TRY(SendVersion(**snapshot, std::exchange(first_index, 0)));
      next = Next(next);
    }
    return {};
  }

 private:
  Status ReadAhead(const Snapshot& snapshot) {
    return claim_.Look(1, [&]() -> Status {
      TF_ASSIGN(std::vector<VersionRecords> run, snapshot.RecordsOnward(last_, kRunBytes));
      TF_TRY(claim_.Add(MemoryToSend(run)));
      for (VersionRecords& version : run) read_ahead_.push_back(std::move(version.records));
      return {};
    });
  }

  Status SendVersion(const Snapshot& snapshot, std::size_t next) {
    if (request_.headers_only()) {
      read_ahead_.emplace_back();
    } else if (read_ahead_.empty()) {
      TF_TRY(claim_.Build([&] { return ReadAhead(snapshot); }));
    }
    const std::size_t count = read_ahead_.front().transactions.size();
    next = std::min(next, count);
    do {
      TF_ASSIGN(const grpc::ByteBuffer part, EncodePart(snapshot, read_ahead_.front(), next));
      if (next == count) read_ahead_.pop_front();
      if (read_ahead_.empty()) claim_.Keep(part.Length());
      claim_.Sending(part.Length());
      if (!subscriber_.write(part)) return Error(Code::kCancelled, "the reader has gone");
      claim_.Sent();
    } while (next < count);
    if (read_ahead_.empty()) claim_.Keep(0);
    // A stream that has begun waits for its turn however long that takes.
    claim_.SetPatience(std::nullopt);
    return {};
  }

  // Encodes the part that starts at `next`, and moves `next` past it. Small transactions take many
  // times their bytes as messages, so it encodes a piece at a time: joined, they parse as one.
  Result<grpc::ByteBuffer> EncodePart(const Snapshot& snapshot, const BlockRecords& records,
                                      std::size_t& next) const {
    const std::size_t count = records.transactions.size();
    std::vector<grpc::Slice> pieces;
    google::protobuf::Arena arena;
    const auto new_piece = [&] {
      arena.Reset();
      return google::protobuf::Arena::CreateMessage<v1::VersionPart>(&arena);
    };
    v1::VersionPart* piece = new_piece();
    piece->set_version(Number(snapshot.header().version));
    ToMessage(snapshot.header(), *piece->mutable_header());
    piece->set_transaction_count(static_cast<std::uint32_t>(snapshot.transaction_count()));
    piece->set_first_index(static_cast<std::uint32_t>(next));
    for (std::size_t bytes = 0, encoded = 0; next < count && bytes < kPartBytes; ++next) {
      if (bytes - encoded >= kPieceBytes) {
        pieces.push_back(Encode(*piece));
        piece = new_piece();
        encoded = bytes;
      }
      const TransactionRecords one = RecordsAt(records, next);
      TF_TRY(ToMessage(one, *piece->add_transactions()));
      bytes += BytesOf(one);
    }
    piece->set_last(next == count);
    if (piece->last() && request_.prove()) {
      TF_TRY(Confirm(replica_, snapshot.header(), *piece->mutable_confirmation()));
    }
    pieces.push_back(Encode(*piece));
    return grpc::ByteBuffer(pieces.data(), pieces.size());
  }

  Replica& replica_;
  const v1::SubscribeRequest& request_;
  const Subscriber& subscriber_;
  ReadRoom::Claim& claim_;
  const Version last_{request_.has_to_version() ? request_.to_version() : UINT64_MAX};
  std::deque<BlockRecords> read_ahead_;  // The first is the version that is being sent.
};

}  // namespace

Status StreamVersions(Replica& replica, const v1::SubscribeRequest& request, Version first,
                      const Subscriber& subscriber) {
  return Stream(replica, request, subscriber).Run(first);
}

}  // namespace tallyfold
