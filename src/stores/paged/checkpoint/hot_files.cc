#include "stores/paged/checkpoint/hot_files.h"

#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "stores/paged/cache/saved_bucket.h"

namespace tallyfold::paged {
namespace {

// A file may have tens of MiB, and a start reads several at once while its cache is at its fullest.
// So it is made of pieces that are checked one by one. Each ends with the size of the next and a
// seal, whose label is the checksum of the file's checkpoint plus the piece's offset.
constexpr std::size_t kPieceBytes = 1 << 20;
constexpr std::size_t kPieceEndBytes = sizeof(std::uint64_t) + FileFamily::kSealBytes;
constexpr std::size_t kHeadBytes = sizeof(std::uint64_t) + FileSet().size() / 8;
// The checksum of a checked file comes before its contents.
constexpr std::uint64_t kContentsOffset = sizeof(std::uint64_t);

// Takes whole buckets off the front.
std::string_view TakePiece(std::string_view& buckets) {
  Reader reader(buckets);
  if (buckets.size() <= kPieceBytes) return std::exchange(buckets, {});
  while (!reader.done() && buckets.size() - reader.rest().size() < kPieceBytes) {
    ReadSavedBucket(reader);
  }
  const std::string_view piece = buckets.substr(0, buckets.size() - reader.rest().size());
  buckets = reader.rest();
  return piece;
}

class PieceReader {
 public:
  PieceReader(const FileFamily& family, File& file, std::uint64_t checksum)
      : family_(family), file_(file), checksum_(checksum) {}

  bool done() const { return next_bytes_ == 0; }

  // It lasts until the next call.
  Result<std::string_view> Next() {
    const std::uint64_t begin = kContentsOffset + offset_;
    const std::size_t before = begin % file_.sector_bytes();
    const std::size_t length = next_bytes_ + kPieceEndBytes;
    buffer_ = {};
    buffer_ = AlignedBuffer(RoundUp(before + length, file_.sector_bytes()));
    TF_ASSIGN(const std::size_t read, file_.Read(begin - before, buffer_.span()));
    if (read < before + length) return Error(Code::kCorrupt, "a file of hot keys is cut short");
    TF_ASSIGN(const std::string_view sealed,
              family_.Unseal(buffer_.view().substr(before, length), checksum_ + offset_,
                             "a file of hot keys", offset_));
    offset_ += length;
    Reader reader(sealed);
    const std::string_view piece = reader.ReadRaw(next_bytes_);
    next_bytes_ = reader.ReadFixed64();
    return piece;
  }

 private:
  const FileFamily& family_;
  File& file_;
  const std::uint64_t checksum_;
  std::uint64_t offset_ = 0;
  std::size_t next_bytes_ = kHeadBytes;
  AlignedBuffer buffer_;
};

}  // namespace

void HotFiles::Keep(const Stored& file) {
  files_.push_back(file);
  disk_bytes_ += file.size_bytes;
}

Status HotFiles::RemoveLeftovers() {
  TF_TRY(
      family_.RemoveIf([&](std::uint64_t number) { return !newest_ || number > newest_->number; }));
  TF_ASSIGN(const std::vector<std::uint64_t> numbers, family_.List());
  files_.clear();
  disk_bytes_ = 0;
  for (const std::uint64_t number : numbers) {
    const Result<std::uint64_t> size_bytes = family_.SizeOf(number);
    Keep({number, size_bytes.ok() ? *size_bytes : 0});
  }
  return {};
}

Status HotFiles::Write(const Checkpoint& checkpoint, const FileSet& started,
                       std::string_view buckets) {
  if (!newest_) TF_TRY(GiveUp());
  std::string head;
  PutFixed64(head, newest_ ? newest_->checksum : 0);
  for (std::size_t first = 0; first < started.size(); first += 8) {
    PutByte(head, (started >> first & FileSet(UINT8_MAX)).to_ulong());
  }
  std::string contents;
  contents.reserve(head.size() + buckets.size() +
                   (buckets.size() / kPieceBytes + 3) * kPieceEndBytes);
  for (std::string_view piece = head; !piece.empty();) {
    const std::size_t offset = contents.size();
    contents.append(std::exchange(piece, TakePiece(buckets)));
    PutFixed64(contents, piece.size());
    family_.Seal(contents, offset, checkpoint.checksum + offset);
  }
  Keep({checkpoint.number, contents.size()});
  newest_ = checkpoint;
  const Status written = family_.Overwrite(checkpoint.number, std::move(contents));
  return written.code() == Code::kDiskFull ? GiveUp() : written;
}

// The names need no sync: a file that comes back goes again.
Status HotFiles::RemoveBefore(std::uint64_t number) {
  for (; !files_.empty() && files_.front().number < number; files_.pop_front()) {
    const Status removed = family_.disk().Remove(family_.PathOf(files_.front().number));
    if (removed.code() != Code::kNotFound) TF_TRY(removed);
    disk_bytes_ -= files_.front().size_bytes;
  }
  return {};
}

Status HotFiles::GiveUp() {
  newest_.reset();
  return RemoveBefore(UINT64_MAX);
}

void HotFiles::Scan(const Visitor& visit) const {
  FileSet renewed;
  for (std::optional<Checkpoint> next = restored_; next;) {
    const auto file = family_.disk().Open(family_.PathOf(next->number), OpenMode::kRead);
    if (!file.ok()) return;
    PieceReader pieces(family_, **file, next->checksum);
    const Result<std::string_view> head = pieces.Next();
    if (!head.ok()) return;
    Reader reader(*head);
    next = {next->number - 1, reader.ReadFixed64()};
    FileSet started;
    for (std::size_t first = 0; !reader.done(); first += 8) {
      started |= FileSet(reader.ReadByte()) << first;
    }
    while (!pieces.done()) {
      const Result<std::string_view> buckets = pieces.Next();
      if (!buckets.ok() || !visit(*buckets, renewed)) return;
    }
    if (next->checksum == 0) return;
    renewed |= started;
  }
}

}  // namespace tallyfold::paged
