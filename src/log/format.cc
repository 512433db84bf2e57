#include "log/format.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold::logs {
namespace {

constexpr std::string_view kMagic = "tallylog";
constexpr std::size_t kCheckedBytes = kSectorBytes - sizeof(std::uint64_t);
// Odd, so that no two sector numbers give the same multiple.
constexpr std::uint64_t kNumberScatter = 0x9e3779b97f4a7c15;

}  // namespace

Format::Format(const Hash& ledger, std::string store)
    : ledger_(ledger),
      store_(std::move(store)),
      identity_(Checksum(store_, Checksum(ledger.view()))) {}

std::uint64_t Format::ChainSeed(std::uint64_t previous, Version version) const {
  std::string link;
  PutFixed64(link, Number(version));
  return Checksum(link, identity_ ^ previous);
}

std::uint64_t Format::Chain(std::uint64_t previous, Version version,
                            std::string_view payload) const {
  return Checksum(payload, ChainSeed(previous, version));
}

FrameInfo Format::Place(const std::optional<Progress>& before, Version version,
                        std::string_view payload, std::uint64_t unit_sectors) const {
  TF_CHECK(!before || version == Next(before->version));
  TF_CHECK(payload.size() <= std::numeric_limits<std::uint32_t>::max());
  FrameInfo frame;
  frame.position = before ? before->end_position : 0;
  frame.payload_bytes = payload.size();
  frame.previous_checksum = before ? before->checksum : 0;
  frame.progress = {
      .version = version,
      .end_position = RoundUp(frame.payload_position() + payload.size(), PositionOf(unit_sectors)),
      .checksum = Chain(frame.previous_checksum, version, payload)};
  return frame;
}

std::uint64_t Format::SectorChecksum(std::uint64_t number, const char* bytes) const {
  return Checksum({bytes, kCheckedBytes}) ^ (identity_ + number * kNumberScatter);
}

void Format::EncodeSector(const FrameInfo& frame, std::string_view payload, std::uint64_t number,
                          char* out) const {
  const std::uint64_t ordinal = number - FirstSector(frame);
  std::string fields;
  if (ordinal == 0) {
    PutFixed32(fields, static_cast<std::uint32_t>(frame.payload_bytes));
    PutFixed32(fields, static_cast<std::uint32_t>(EndSector(frame) - FirstSector(frame)));
    PutFixed64(fields, Number(frame.version()));
    PutFixed64(fields, frame.previous_checksum);
    PutFixed64(fields, frame.progress.checksum);
  } else {
    payload.remove_prefix(std::min(payload.size(), PositionOf(ordinal) - kFrameHeaderBytes));
  }
  std::size_t filled = fields.copy(out, fields.size());
  filled += payload.copy(out + filled, kBodyBytes - filled);
  std::memset(out + filled, 0, kBodyBytes - filled);

  fields.clear();
  PutFixed32(fields, static_cast<std::uint32_t>(ordinal));
  fields.copy(out + kBodyBytes, fields.size());
  fields.clear();
  PutFixed64(fields, SectorChecksum(number, out));
  fields.copy(out + kCheckedBytes, fields.size());
}

std::optional<Sector> Format::DecodeSector(std::uint64_t number, const char* bytes) const {
  Reader reader({bytes, kSectorBytes});
  const std::string_view body = reader.ReadRaw(kBodyBytes);
  const std::uint32_t ordinal = reader.ReadFixed32();
  if (reader.ReadFixed64() != SectorChecksum(number, bytes) || ordinal > number) {
    return std::nullopt;
  }
  return Sector{.frame_start = number - ordinal, .body = body};
}

std::optional<FrameInfo> Format::DecodeHeader(std::uint64_t number, const Sector& sector) {
  if (sector.frame_start != number) return std::nullopt;
  Reader reader(sector.body);
  FrameInfo frame;
  frame.position = PositionOf(number);
  frame.payload_bytes = reader.ReadFixed32();
  frame.progress.end_position = PositionOf(number + reader.ReadFixed32());
  frame.progress.version = Version{reader.ReadFixed64()};
  frame.previous_checksum = reader.ReadFixed64();
  frame.progress.checksum = reader.ReadFixed64();
  if (frame.payload_position() + frame.payload_bytes > frame.progress.end_position) {
    return std::nullopt;
  }
  return frame;
}

// Every format keeps the magic, the format number and the checksum where they are here.
std::string Format::EncodeLabel(std::uint64_t first_sector) const {
  std::string label(kMagic);
  PutFixed32(label, kFormat);
  PutHash(label, ledger_);
  PutBytes(label, store_);
  PutFixed64(label, first_sector);
  TF_CHECK(label.size() <= kCheckedBytes);
  label.resize(kCheckedBytes);
  PutFixed64(label, Checksum(label));
  label.resize(kLabelBytes);
  return label;
}

Format::Label Format::JudgeLabel(std::string_view label) const {
  Reader outer(label);
  const std::string_view checked = outer.ReadRaw(kCheckedBytes);
  if (outer.ReadFixed64() != Checksum(checked) || !outer.ok()) return Label::kUnreadable;
  Reader reader(checked);
  if (reader.ReadRaw(kMagic.size()) != kMagic) return Label::kUnreadable;
  if (reader.ReadFixed32() > kFormat) return Label::kNewer;
  const bool same_ledger = reader.ReadHash() == ledger_;
  return same_ledger && reader.ReadBytes() == store_ ? Label::kOurs : Label::kForeign;
}

}  // namespace tallyfold::logs
