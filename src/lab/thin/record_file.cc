#include "lab/thin/record_file.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold::thin {
namespace {

constexpr std::size_t kHeadBytes = 8;
constexpr std::size_t kChecksumBytes = 8;
constexpr std::size_t kScanBytes = 1 << 20;

// Reads ranges of any alignment. What lies past the end of the file reads as zeros.
class Window {
 public:
  Window(File& file, std::size_t least_read_bytes)
      : file_(file), least_read_bytes_(least_read_bytes) {}

  // The result lasts until the next call.
  Result<std::string_view> At(std::uint64_t position, std::size_t length) {
    if (length == 0) return std::string_view();
    if (position < begin_ || position + length > begin_ + buffer_.size()) {
      begin_ = RoundDown(position, file_.sector_bytes());
      const std::uint64_t end = position + std::max(length, least_read_bytes_);
      buffer_ = AlignedBuffer(RoundUp(end, file_.sector_bytes()) - begin_);
      TF_TRY(ReadPadded(file_, begin_, buffer_.span()));
    }
    return buffer_.view().substr(position - begin_, length);
  }

 private:
  File& file_;
  const std::size_t least_read_bytes_;
  std::uint64_t begin_ = 0;
  AlignedBuffer buffer_;
};

Status Damaged(const File& file, std::uint64_t position) {
  return Error(Code::kCorrupt, "the thin disk's record at byte {} of {} is damaged", position,
               file.path())
      .At({.file = file.path()});
}

Result<std::string_view> BodyAt(const File& file, Window& window, RecordPlace place) {
  TF_ASSIGN(const std::string_view bytes, window.At(place.position, place.end() - place.position));
  Reader reader(bytes.substr(kHeadBytes));
  const std::string_view body = reader.ReadRaw(place.body_bytes);
  if (reader.ReadFixed64() == Checksum(body, place.position)) return body;
  return Damaged(file, place.position);
}

}  // namespace

std::uint64_t RecordPlace::end() const {
  return position + kHeadBytes + body_bytes + kChecksumBytes;
}

Status ScanRecords(File& file, const std::function<Status(RecordPlace, std::string_view)>& visit) {
  TF_ASSIGN(const std::uint64_t size_bytes, file.Size());
  Window window(file, std::min<std::uint64_t>(size_bytes, kScanBytes));
  for (std::uint64_t position = 0; position + kHeadBytes <= size_bytes;) {
    TF_ASSIGN(const std::string_view head, window.At(position, kHeadBytes));
    Reader reader(head);
    const RecordPlace place{position, reader.ReadFixed32()};
    const std::uint32_t complement = reader.ReadFixed32();
    const bool is_padding =
        place.body_bytes == 0 && complement == 0 && size_bytes - position < kPageBytes;
    if (is_padding) break;
    if (complement != ~place.body_bytes) return Damaged(file, position);
    if (place.end() > size_bytes) break;
    TF_ASSIGN(const std::string_view body, BodyAt(file, window, place));
    TF_TRY(visit(place, body));
    position = place.end();
  }
  return {};
}

Result<std::string> ReadRecord(File& file, RecordPlace place) {
  Window window(file, 0);
  TF_ASSIGN(const std::string_view body, BodyAt(file, window, place));
  return std::string(body);
}

Result<std::vector<RecordPlace>> AppendRecords(File& file, std::uint64_t end,
                                               std::span<const std::string> bodies) {
  const std::uint64_t begin = RoundDown(end, file.sector_bytes());
  Window window(file, 0);
  TF_ASSIGN(const std::string_view kept, window.At(begin, end - begin));
  std::string bytes(kept);
  std::vector<RecordPlace> places;
  for (const std::string& body : bodies) {
    const RecordPlace& place =
        places.emplace_back(begin + bytes.size(), static_cast<std::uint32_t>(body.size()));
    PutFixed32(bytes, place.body_bytes);
    PutFixed32(bytes, ~place.body_bytes);
    bytes += body;
    PutFixed64(bytes, Checksum(body, place.position));
  }
  const AlignedBuffer buffer(RoundUp(bytes.size(), file.sector_bytes()));
  std::ranges::fill(buffer.span().subspan(bytes.copy(buffer.data(), bytes.size())), 0);
  TF_TRY(file.Truncate(end));
  TF_TRY(file.Write(begin, buffer.span()));
  return places;
}

}  // namespace tallyfold::thin
