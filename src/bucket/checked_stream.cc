#include "bucket/checked_stream.h"

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold::bucket {

bool CheckedStream::Add(std::string_view bytes, std::uint64_t file_bytes) {
  constexpr std::size_t kPieceBytes = 1 << 20;
  if (!file_bytes_) file_bytes_ = file_bytes;
  added_bytes_ += bytes.size();
  if (added_bytes_ > *file_bytes_) return false;
  piece_ += bytes;
  if (piece_.size() >= kPieceBytes) VisitPiece();
  return true;
}

Status CheckedStream::Finish(std::string_view path) {
  if (added_bytes_ == file_bytes_ && added_bytes_ >= sizeof(std::uint64_t)) {
    VisitPiece();
    if (seal_ == sum_.value()) return {};
  }
  return Error(Code::kCorrupt, "{} fails its checksum", path);
}

void CheckedStream::VisitPiece() {
  Reader reader(piece_);
  if (!seal_) seal_ = reader.ReadFixed64();
  sum_.Add(reader.rest());
  visit_(reader.rest(), *file_bytes_);
  piece_.clear();
}

}  // namespace tallyfold::bucket
