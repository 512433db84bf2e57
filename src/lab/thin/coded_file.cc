//   record   a kind, an offset and a length, and for a write each piece's size and code
//
// A long write takes several records, so that a small read has little to fetch and check.

#include "lab/thin/coded_file.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "disk/forwarding_file.h"

namespace tallyfold::thin {
namespace {

constexpr std::size_t kRecordBytes = 8 << 10;

enum class Kind : std::uint8_t { kPartOfWrite, kEndOfWrite, kTruncation };

struct Head {
  Kind kind = Kind::kTruncation;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

std::string BodyOf(const Head& head, std::string_view pieces = {}) {
  std::string body;
  PutByte(body, static_cast<std::uint8_t>(head.kind));
  PutVarint(body, head.offset);
  PutVarint(body, head.length);
  return body.append(pieces);
}

Head ReadHead(Reader& reader) {
  return {static_cast<Kind>(reader.ReadByte()), reader.ReadVarint(), reader.ReadVarint()};
}

std::vector<std::string> BodiesOfWrite(std::uint64_t offset, std::span<const Piece> pieces) {
  std::vector<std::string> bodies;
  std::string listed;
  std::uint64_t length = 0;
  for (const Piece& piece : pieces) {
    PutVarint(listed, piece.size_bytes);
    PutBytes(listed, piece.code);
    length += piece.size_bytes;
    const bool is_last = &piece == &pieces.back();
    if (!is_last && listed.size() < kRecordBytes) continue;
    const Kind kind = is_last ? Kind::kEndOfWrite : Kind::kPartOfWrite;
    bodies.push_back(BodyOf({kind, offset, length}, std::exchange(listed, {})));
    offset += std::exchange(length, 0);
  }
  return bodies;
}

// Applies records in their order, each write once its last record has come.
class Player {
 public:
  explicit Player(Contents& contents) : contents_(contents) {}

  void Play(RecordPlace place, std::string_view body) {
    Reader reader(body);
    const Head head = ReadHead(reader);
    if (head.kind == Kind::kTruncation) {
      contents_.extents.Truncate(head.offset);
    } else {
      parts_.push_back({head.offset, head.offset + head.length, place});
    }
    if (head.kind == Kind::kPartOfWrite) return;
    for (const Extents::Extent& part : std::exchange(parts_, {})) contents_.extents.Add(part);
    contents_.stored_end = place.end();
  }

 private:
  Contents& contents_;
  std::vector<Extents::Extent> parts_;
};

class CodedFile final : public ForwardingFile {
 public:
  CodedFile(std::unique_ptr<File> stored, std::shared_ptr<Contents> contents, const Codec& codec,
            const KeyIndex& index)
      : ForwardingFile(std::move(stored)),
        contents_(std::move(contents)),
        codec_(codec),
        index_(index) {}

  Status Load() {
    const std::lock_guard lock(contents_->mutex);
    if (contents_->stored_end) return {};
    Contents found;
    Player player(found);
    TF_TRY(ScanRecords(below(), [&](RecordPlace place, std::string_view body) {
      player.Play(place, body);
      return Status();
    }));
    contents_->extents = std::move(found.extents);
    contents_->stored_end = found.stored_end.value_or(0);
    return {};
  }

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    std::shared_lock lock(contents_->mutex);
    const std::uint64_t end =
        std::clamp<std::uint64_t>(contents_->extents.size_bytes(), offset, offset + buffer.size());
    if (end == offset) return 0;
    const std::vector<Extents::Extent> extents = contents_->extents.Within(offset, end);
    // A record that has taken effect never changes.
    lock.unlock();
    std::ranges::fill(buffer.first(end - offset), 0);
    Cursor cursor(index_);
    for (const Extents::Extent& extent : extents) {
      TF_TRY(Fill(extent, cursor, &buffer[extent.begin - offset]));
    }
    return end - offset;
  }

  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    if (bytes.empty()) return {};
    Cursor cursor(index_);
    TF_ASSIGN(const std::vector<Piece> pieces, codec_.encode({bytes.data(), bytes.size()}, cursor));
    return Append(BodiesOfWrite(offset, pieces));
  }

  Status Truncate(std::uint64_t size_bytes) override {
    return Append({BodyOf({Kind::kTruncation, size_bytes})});
  }
  Status Allocate(std::uint64_t size_bytes) override { return Truncate(size_bytes); }
  Status Punch(std::uint64_t /*offset*/, std::uint64_t /*length*/) override { return {}; }
  Result<std::uint64_t> OwnedBytes() override { return Size(); }

  Result<std::uint64_t> Size() override {
    const std::shared_lock lock(contents_->mutex);
    return contents_->extents.size_bytes();
  }

 private:
  // `out` holds zeros, and starts where the extent does.
  Status Fill(const Extents::Extent& extent, Cursor& cursor, char* out) const {
    TF_ASSIGN(const std::string body, ReadRecord(below(), extent.record));
    Reader reader(body);
    for (std::uint64_t next = ReadHead(reader).offset; next < extent.end && !reader.done();) {
      const std::uint64_t begin = next;
      next += reader.ReadVarint();
      const std::string_view code = reader.ReadBytes();
      if (next <= extent.begin) continue;
      const std::uint64_t from = std::max(begin, extent.begin);
      const Wanted wanted{from - begin, std::min(next, extent.end) - begin};
      TF_ASSIGN(const std::string made, codec_.decode(code, wanted, cursor));
      if (from - begin >= made.size()) continue;
      made.copy(out + (from - extent.begin), extent.end - from, from - begin);
    }
    return {};
  }

  Status Append(const std::vector<std::string>& bodies) {
    const std::lock_guard lock(contents_->mutex);
    TF_ASSIGN(const std::vector<RecordPlace> places,
              AppendRecords(below(), *contents_->stored_end, bodies));
    Player player(*contents_);
    for (std::size_t i = 0; i < bodies.size(); ++i) player.Play(places[i], bodies[i]);
    return {};
  }

  const std::shared_ptr<Contents> contents_;
  const Codec& codec_;
  const KeyIndex& index_;
};

}  // namespace

Result<std::unique_ptr<File>> OpenCodedFile(std::unique_ptr<File> stored,
                                            std::shared_ptr<Contents> contents, const Codec& codec,
                                            const KeyIndex& index) {
  auto file = std::make_unique<CodedFile>(std::move(stored), std::move(contents), codec, index);
  TF_TRY(file->Load());
  return file;
}

}  // namespace tallyfold::thin
