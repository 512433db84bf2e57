#include "stores/paged/format/record.h"

#include <utility>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

// A record's tag holds its kind in two bits, then this flag, then the number of links.
constexpr std::uint8_t kReplacesFlag = 1 << 2;
constexpr int kLinkCountShift = 3;

void ReadLinks(Reader& reader, std::size_t count, std::uint64_t position, Links& links) {
  if (count > kChainLevels) return reader.Fail();
  while (links.size < count) {
    const std::uint64_t distance = reader.ReadVarint();
    if (distance == 0 || distance >= position) return reader.Fail();
    position -= distance;
    links.Add(position);
  }
}

}  // namespace

void PutPlace(std::string& out, const Place& place) {
  PutByte(out, place.depth);
  PutVarint(out, place.bits >> (64 - place.depth));
}

Place ReadPlace(Reader& reader) {
  const std::uint8_t depth = reader.ReadByte();
  const std::uint64_t index = reader.ReadVarint();
  if (depth >= kShardBits && depth <= kMaxBucketDepth && index >> depth == 0) {
    return {index << (64 - depth), depth};
  }
  reader.Fail();
  return {};
}

void PutSubtree(std::string& out, const Subtree& subtree) {
  PutByte(out, static_cast<std::uint8_t>(subtree.shape));
  PutHash(out, subtree.hash);
}

Subtree ReadSubtree(Reader& reader) {
  const auto shape = static_cast<Subtree::Shape>(reader.ReadByte());
  const Hash hash = reader.ReadHash();
  if (shape <= Subtree::Shape::kInner) return {hash, shape};
  reader.Fail();
  return {};
}

Result<Record> DecodeRecord(std::string_view bytes, std::uint64_t position) {
  Reader outer(bytes);
  const std::uint64_t length = outer.ReadVarint();
  const bool whole = length <= outer.rest().size();
  Reader reader(outer.rest().substr(0, length));
  if (length > UINT32_MAX) reader.Fail();

  Record record;
  record.position = position;
  record.size_bytes = bytes.size() - outer.rest().size() + length;
  const std::uint8_t tag = reader.ReadByte();
  record.kind = static_cast<Record::Kind>(tag % kReplacesFlag);
  ReadLinks(reader, tag >> kLinkCountShift, position, record.links);
  if (record.is_change()) {
    record.version = Version{reader.ReadVarint()};
    if ((tag & kReplacesFlag) != 0) record.replaced = reader.ReadFixed32();
    if (whole) {
      record.key = reader.ReadBytes();
      record.value = reader.rest();
    }
  } else {
    record.place = ReadPlace(reader);
    if (record.kind == Record::Kind::kTier) {
      record.before = ReadSubtree(reader);
    } else if (whole) {
      record.outline = reader.ReadBytes();
      record.image = reader.rest();
    }
  }
  if (!reader.ok()) return Error(Code::kCorrupt, "malformed change record at {}", position);
  return record;
}

Result<Subtree> DecodeFrame(const Frame& frame, const std::function<void(const Record&)>& visit) {
  Reader reader(frame.payload);
  const Subtree root = ReadSubtree(reader);
  while (!reader.done()) {
    const std::size_t offset = frame.payload.size() - reader.rest().size();
    TF_ASSIGN(Record record, DecodeRecord(reader.rest(), frame.info.payload_position() + offset));
    reader.ReadRaw(record.size_bytes);
    if (record.is_change() && record.version != frame.info.version()) reader.Fail();
    if (reader.ok()) visit(record);
  }
  TF_TRY(reader.Finish("a frame of changes"));
  return root;
}

FrameWriter::FrameWriter(Version version, std::uint64_t payload_position, std::uint64_t horizon)
    : version_(version),
      payload_position_(payload_position),
      horizon_(horizon),
      payload_(kSubtreeBytes, '\0') {}

void FrameWriter::AddChange(const Hash& key_hash, std::string_view key,
                            std::optional<std::string_view> value, std::optional<Digest> replaced,
                            std::string& chain) {
  BeginRecord(value ? Record::Kind::kPut : Record::Kind::kDelete, replaced.has_value(),
              ExtendChain(chain, position(), LevelOf(key_hash.top(), version_), horizon_));
  PutVarint(payload_, Number(version_));
  if (replaced) PutFixed32(payload_, *replaced);
  PutBytes(payload_, key);
  EndRecord(value.value_or(std::string_view()));
}

void FrameWriter::AddTier(const Place& place, const Subtree& before, std::string& chain) {
  BeginRecord(Record::Kind::kTier, false,
              ExtendChain(chain, position(), LevelOf(OwnerOf(place), version_), horizon_));
  PutPlace(payload_, place);
  PutSubtree(payload_, before);
  EndRecord({});
}

std::uint64_t FrameWriter::AddSplit(const Place& place, std::string_view outline,
                                    std::string_view image) {
  const std::uint64_t start = position();
  BeginRecord(Record::Kind::kSplit, false, {});
  PutPlace(payload_, place);
  PutBytes(payload_, outline);
  EndRecord(image);
  return start;
}

std::string FrameWriter::Finish(const Subtree& root) && {
  std::string head;
  PutSubtree(head, root);
  payload_.replace(0, kSubtreeBytes, head);
  return std::move(payload_);
}

void FrameWriter::BeginRecord(Record::Kind kind, bool replaces, const Links& links) {
  std::uint64_t newer = position();
  record_offset_ = payload_.size();
  PutByte(payload_, 0);  // Room for the length, which seldom needs more.
  PutByte(payload_, static_cast<std::uint8_t>(kind) | (replaces ? kReplacesFlag : 0) |
                        links.size << kLinkCountShift);
  for (std::size_t i = 0; i < links.size; ++i) {
    PutVarint(payload_, newer - links.positions[i]);
    newer = links.positions[i];
  }
}

void FrameWriter::EndRecord(std::string_view last_field) {
  const std::size_t length = payload_.size() - record_offset_ - 1 + last_field.size();
  if (length < 0x80) {
    payload_[record_offset_] = static_cast<char>(length);
  } else {
    std::string varint;
    PutVarint(varint, length);
    payload_.replace(record_offset_, 1, varint);
  }
  payload_.append(last_field);
}

}  // namespace tallyfold::paged
