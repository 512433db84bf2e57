#pragma once

// A lane is an ordered stream of records, cut into numbered pieces. The pieces may travel over
// several connections at once, and the reader puts them back in order.
//
//   record = kind (1 byte), call id (8), timeout in ms (4), length (4), body
//   piece  = number (varint), compressed (1 byte), up to kMaxPieceBytes of the stream

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "rpc/memory/turnstile.h"
#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace tallyfold::links {

inline constexpr std::size_t kMaxPieceBytes = 32 << 10;
// Above the blocks that a stub joins from submissions.
inline constexpr std::size_t kLargeMessageBytes = 4 << 20;

struct RecordHeader {
  enum class Kind : std::uint8_t { kMessage, kRequest, kReply, kFailure };

  Kind kind = Kind::kMessage;
  std::uint64_t call_id = 0;
  std::uint32_t timeout_ms = 0;  // Of a request.
};

struct OutgoingRecord {
  // The memory that it takes while it waits.
  std::size_t cost() const;

  RecordHeader header;
  std::shared_ptr<const std::string> body;
  Time queued;
  Time expiry = Time::max();  // It is dropped if it has not begun to leave by then.
  bool is_packed = false;     // No piece that holds any of it is compressed again.
};

// Each piece is compressed by itself, so all of a thread's lanes can share one of these.
class PieceCodec {
 public:
  PieceCodec();
  PieceCodec(const PieceCodec&) = delete;
  ~PieceCodec();

  // The bytes that these give last until the next call. Empty means that it would not shrink.
  std::string_view Compress(std::string_view bytes);
  Result<std::string_view> Expand(std::string_view bytes);

 private:
  ZSTD_CCtx_s* const compressor_;
  ZSTD_DCtx_s* const expander_;
  std::string buffer_;
};

bool IsEmptyPiece(std::string_view piece);

// One thread at a time may use it.
class LaneWriter {
 public:
  // It drops a long message that is still queued, which a peer on a thin link keeps asking for.
  void Add(OutgoingRecord record);
  // Empty if nothing is left to send. With a null codec the piece is not compressed.
  std::string NextPiece(Time now, PieceCodec* codec);

  // One that carries nothing, and only shows that its sender is there.
  std::string EmptyPiece();

  bool empty() const { return queue_.empty(); }
  std::uint64_t pieces() const { return next_number_; }
  std::size_t queued_bytes() const { return queued_bytes_; }
  bool HoldsLargeRecord() const;
  // When the record that is next to leave was queued.
  Time oldest() const { return queue_.front().queued; }
  // How long the last large record took, from being queued to its last piece.
  Duration last_large_wait() const { return last_large_wait_; }

 private:
  void PopFront();

  std::deque<OutgoingRecord> queue_;
  std::size_t queued_bytes_ = 0;
  std::optional<std::size_t> cut_bytes_;  // Of the first record's body, once its header has left.
  std::uint64_t next_number_ = 0;
  Duration last_large_wait_{};
};

// One thread at a time may use it. After an error it must not be used again.
class LaneReader {
 public:
  using Deliver = std::function<void(const RecordHeader&, std::string body)>;
  // Judges a record by its header and its length, before any memory is taken for it.
  using Wants = std::function<bool(const RecordHeader&, std::size_t bytes)>;

  // A large message that finds no room in `arriving`, which lanes may share, is thrown away as it
  // comes. Like any lost message, it is then sent or asked for again. So is a record
  // that is not wanted.
  explicit LaneReader(std::size_t max_record_bytes, Turnstile* arriving = nullptr, Wants wants = {})
      : max_record_bytes_(max_record_bytes), arriving_(arriving), wants_(std::move(wants)) {}

  // Delivers the records that this piece completes. Gives false if it came early, and is held.
  Result<bool> Add(std::string_view piece, PieceCodec& codec, const Deliver& deliver);

  std::size_t held_bytes() const { return held_bytes_; }
  // The numbers of the piece that was added last, and of the first that is missing.
  std::uint64_t last_number() const { return last_number_; }
  std::uint64_t next_number() const { return next_number_; }
  std::uint64_t arrivals() const { return next_number_ + early_.size(); }
  // The record that has arrived in part, if any, and how much of it is still to come.
  const std::optional<RecordHeader>& partial() const { return header_; }
  std::size_t missing_bytes() const { return missing_bytes_; }
  // Whether a large message is arriving.
  bool holds_room() const { return room_.has_value(); }
  // Throws that message away, with whatever of it is still to come.
  void GiveUpRoom();

 private:
  Status Unpack(std::string_view contents, PieceCodec& codec, const Deliver& deliver);
  bool ClaimRoom(RecordHeader::Kind kind);

  const std::size_t max_record_bytes_;
  Turnstile* const arriving_;
  const Wants wants_;
  std::uint64_t next_number_ = 0;
  std::uint64_t last_number_ = 0;
  std::map<std::uint64_t, std::string> early_;
  std::size_t held_bytes_ = 0;
  // The record that is arriving. A header never spans two pieces.
  std::optional<RecordHeader> header_;
  std::size_t missing_bytes_ = 0;
  std::optional<std::string> body_;  // Empty if the record is being thrown away.
  std::optional<Turnstile::Pass> room_;
};

}  // namespace tallyfold::links
