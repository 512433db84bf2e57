#include "rpc/links/lane.h"

#include <zstd.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold::links {
namespace {

constexpr std::size_t kHeaderBytes = 17;
// What a record or a piece costs beyond its bytes while it waits, so that tiny ones are bounded
// too.
constexpr std::size_t kOverheadBytes = 128;
constexpr std::size_t kLongMessageBytes = 8 * kMaxPieceBytes;
constexpr std::size_t kLeastCompressedBytes = 512;
// The lowest level that has an entropy coder, which is what halves hex digits.
constexpr int kCompressionLevel = 1;

}  // namespace

std::size_t OutgoingRecord::cost() const { return body->size() + kOverheadBytes; }

PieceCodec::PieceCodec()
    : compressor_(ZSTD_createCCtx()), expander_(ZSTD_createDCtx()), buffer_(kMaxPieceBytes, 0) {}

PieceCodec::~PieceCodec() {
  ZSTD_freeCCtx(compressor_);
  ZSTD_freeDCtx(expander_);
}

std::string_view PieceCodec::Compress(std::string_view bytes) {
  if (bytes.size() < kLeastCompressedBytes) return {};
  const std::size_t size = ZSTD_compressCCtx(compressor_, buffer_.data(), bytes.size(),
                                             bytes.data(), bytes.size(), kCompressionLevel);
  return {buffer_.data(), ZSTD_isError(size) != 0 ? 0 : size};
}

Result<std::string_view> PieceCodec::Expand(std::string_view bytes) {
  const std::size_t size =
      ZSTD_decompressDCtx(expander_, buffer_.data(), buffer_.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) == 0) return std::string_view(buffer_.data(), size);
  return Error(Code::kCorrupt, "a piece cannot be expanded: {}", ZSTD_getErrorName(size));
}

void LaneWriter::Add(OutgoingRecord record) {
  const auto is_same = [&](const OutgoingRecord& queued) { return queued.body == record.body; };
  if (record.header.kind == RecordHeader::Kind::kMessage &&
      record.body->size() > kLongMessageBytes && std::ranges::any_of(queue_, is_same)) {
    return;
  }
  queued_bytes_ += record.cost();
  queue_.push_back(std::move(record));
}

bool LaneWriter::HoldsLargeRecord() const {
  return std::ranges::any_of(queue_, [](const OutgoingRecord& record) {
    return record.body->size() > kLargeMessageBytes;
  });
}

void LaneWriter::PopFront() {
  queued_bytes_ -= queue_.front().cost() - cut_bytes_.value_or(0);
  cut_bytes_.reset();
  queue_.pop_front();
}

std::string LaneWriter::EmptyPiece() {
  std::string piece;
  PutVarint(piece, next_number_++);
  PutByte(piece, 0);
  return piece;
}

bool IsEmptyPiece(std::string_view piece) {
  Reader reader(piece);
  reader.ReadVarint();
  reader.ReadByte();
  return reader.done();
}

std::string LaneWriter::NextPiece(Time now, PieceCodec* codec) {
  std::string piece;
  PutVarint(piece, next_number_);
  PutByte(piece, 0);
  const std::size_t start = piece.size();
  const std::size_t end = start + kMaxPieceBytes;
  while (!queue_.empty() && piece.size() + kHeaderBytes < end) {
    const OutgoingRecord& record = queue_.front();
    if (!cut_bytes_) {
      if (now > record.expiry) {
        PopFront();
        continue;
      }
      PutByte(piece, static_cast<std::uint8_t>(record.header.kind));
      PutFixed64(piece, record.header.call_id);
      PutFixed32(piece, record.header.timeout_ms);
      PutFixed32(piece, static_cast<std::uint32_t>(record.body->size()));
      cut_bytes_ = 0;
    }
    const auto part = std::string_view(*record.body).substr(*cut_bytes_, end - piece.size());
    piece.append(part);
    if (record.is_packed) codec = nullptr;
    *cut_bytes_ += part.size();
    queued_bytes_ -= part.size();
    if (record.body->size() > kLargeMessageBytes) last_large_wait_ = now - record.queued;
    if (*cut_bytes_ == record.body->size()) PopFront();
  }
  if (piece.size() == start) return {};
  ++next_number_;
  if (codec == nullptr) return piece;
  if (const auto packed = codec->Compress(std::string_view(piece).substr(start)); !packed.empty()) {
    piece[start - 1] = 1;
    piece.replace(start, std::string::npos, packed);
  }
  return piece;
}

Result<bool> LaneReader::Add(std::string_view piece, PieceCodec& codec, const Deliver& deliver) {
  Reader reader(piece);
  const std::uint64_t number = reader.ReadVarint();
  if (!reader.ok() || number < next_number_ || early_.contains(number)) {
    return Error(Code::kCorrupt, "a piece has no number, or repeats one");
  }
  last_number_ = number;
  if (number > next_number_) {
    held_bytes_ += reader.rest().size() + kOverheadBytes;
    early_.emplace(number, reader.rest());
    return false;
  }
  TF_TRY(Unpack(reader.rest(), codec, deliver));
  while (!early_.empty() && early_.begin()->first == next_number_) {
    const std::string contents = std::move(early_.extract(early_.begin()).mapped());
    held_bytes_ -= contents.size() + kOverheadBytes;
    TF_TRY(Unpack(contents, codec, deliver));
  }
  return true;
}

void LaneReader::GiveUpRoom() {
  body_.reset();
  room_.reset();
}

bool LaneReader::ClaimRoom(RecordHeader::Kind kind) {
  if (arriving_ == nullptr || kind != RecordHeader::Kind::kMessage ||
      missing_bytes_ <= kLargeMessageBytes) {
    return true;
  }
  if (room_.emplace(*arriving_).Take(missing_bytes_).ok()) return true;
  room_.reset();
  return false;
}

Status LaneReader::Unpack(std::string_view contents, PieceCodec& codec, const Deliver& deliver) {
  ++next_number_;
  Reader reader(contents);
  if (reader.ReadBool()) {
    TF_ASSIGN(const std::string_view expanded, codec.Expand(reader.rest()));
    reader = Reader(expanded);
  }
  while (!reader.done()) {
    if (!header_) {
      const auto kind = static_cast<RecordHeader::Kind>(reader.ReadByte());
      header_ = RecordHeader{kind, reader.ReadFixed64(), reader.ReadFixed32()};
      missing_bytes_ = reader.ReadFixed32();
      if (!reader.ok() || kind > RecordHeader::Kind::kFailure ||
          missing_bytes_ > max_record_bytes_) {
        return Error(Code::kCorrupt, "a record is malformed, or too large");
      }
      const bool wanted = !wants_ || wants_(*header_, missing_bytes_);
      if (wanted && ClaimRoom(kind)) body_.emplace().reserve(missing_bytes_);
    }
    const std::string_view part = reader.ReadRaw(std::min(missing_bytes_, reader.rest().size()));
    if (body_) body_->append(part);
    missing_bytes_ -= part.size();
    if (missing_bytes_ > 0) continue;
    const RecordHeader header = *std::exchange(header_, {});
    room_.reset();
    if (body_) deliver(header, *std::exchange(body_, {}));
  }
  return reader.Finish("a piece");
}

}  // namespace tallyfold::links
