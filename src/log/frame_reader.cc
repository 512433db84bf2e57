#include "log/frame_reader.h"

#include <algorithm>

#include "base/check.h"
#include "disk/checked_pieces.h"

namespace tallyfold::logs {
namespace {

constexpr std::uint64_t kLargestReadSectors = 2048;
constexpr std::uint64_t kSearchSectors = 128;
// A header's word is not enough to allocate more than this on.
constexpr std::uint64_t kTrustedPayloadBytes = std::uint64_t{128} << 20;

}  // namespace

Status FrameReader::Fill(std::uint64_t first, std::uint64_t end) {
  const std::uint64_t unit = segments_.unit_sectors();
  first_ = end_ = RoundDown(first, unit);
  const std::size_t length = (RoundUp(end, unit) - first_) * kSectorBytes;
  if (window_.size() < length) window_ = AlignedBuffer(length);

  TF_TRY(segments_.Read(first_, window_.span().first(length)));
  end_ = end;
  return {};
}

void FrameReader::DropLongRead() {
  if (window_.size() <= (read_ahead_ + 2 * segments_.unit_sectors()) * kSectorBytes) return;
  window_ = {};
  end_ = first_;
}

Result<char*> FrameReader::Raw(std::uint64_t number, std::uint64_t wanted) {
  TF_CHECK(number < limit_);
  if (!Holds(number)) {
    const std::uint64_t count = std::max(read_ahead_, std::min(wanted, kLargestReadSectors));
    TF_TRY(Fill(number, std::min(limit_, number + count)));
  }
  return window_.data() + (number - first_) * kSectorBytes;
}

Result<std::optional<Sector>> FrameReader::Checked(std::uint64_t number, std::uint64_t wanted) {
  if (number < segments_.begin() || number >= limit_) return std::nullopt;
  TF_ASSIGN(char* const bytes, Raw(number, wanted));
  return uses_parity_ ? segments_.DecodeOrRebuild(number, bytes)
                      : segments_.format().DecodeSector(number, bytes);
}

Result<FrameInfo> FrameReader::HeaderAround(std::uint64_t number) {
  TF_ASSIGN(std::optional<Sector> sector, Checked(number));
  if (!sector) return segments_.Unreadable(number);
  const std::uint64_t start = sector->frame_start;
  if (start != number) {
    TF_ASSIGN(sector, Checked(start));
  }
  const std::optional<FrameInfo> info =
      sector ? Format::DecodeHeader(start, *sector) : std::nullopt;
  if (!info || EndSector(*info) <= number || EndSector(*info) > limit_) {
    return segments_.Unreadable(start);
  }
  return *info;
}

template <typename Visit>
Status FrameReader::VisitPayload(const FrameInfo& info, const Visit& visit) {
  std::uint64_t left_bytes = info.payload_bytes;
  const std::uint64_t start = FirstSector(info);
  for (std::uint64_t number = start; number < EndSector(info); ++number) {
    TF_ASSIGN(const std::optional<Sector> sector, Checked(number, EndSector(info) - number));
    if (!sector || sector->frame_start != start) return segments_.Unreadable(number);
    const std::string_view piece =
        sector->body.substr(number == start ? kFrameHeaderBytes : 0, left_bytes);
    left_bytes -= piece.size();
    visit(piece);
  }
  return {};
}

Result<FrameInfo> FrameReader::WholeAround(std::uint64_t number) {
  TF_ASSIGN(const FrameInfo info, HeaderAround(number));
  RunningChecksum sum(segments_.format().ChainSeed(info.previous_checksum, info.version()));
  TF_TRY(VisitPayload(info, [&](std::string_view piece) { sum.Add(piece); }));
  if (sum.value() != info.progress.checksum) return segments_.Unreadable(FirstSector(info));
  return info;
}

Result<Frame> FrameReader::WithPayload(const FrameInfo& info) {
  Frame frame{.info = info};
  frame.payload.reserve(std::min(info.payload_bytes, kTrustedPayloadBytes));
  TF_TRY(VisitPayload(info, [&](std::string_view piece) { frame.payload += piece; }));
  if (segments_.format().Chain(info.previous_checksum, info.version(), frame.payload) !=
      info.progress.checksum) {
    return segments_.Unreadable(FirstSector(info));
  }
  return frame;
}

Result<Frame> FrameReader::FrameAround(std::uint64_t number) {
  TF_ASSIGN(const FrameInfo info, HeaderAround(number));
  return WithPayload(info);
}

Result<std::optional<FrameInfo>> FrameReader::NextHeader(std::uint64_t first, std::uint64_t end) {
  for (std::uint64_t number = first; number < end; ++number) {
    TF_ASSIGN(const std::optional<Sector> sector, Checked(number, kSearchSectors));
    const auto info = sector ? Format::DecodeHeader(number, *sector) : std::nullopt;
    if (info && EndSector(*info) <= limit_) return info;
  }
  return std::nullopt;
}

Result<std::optional<Progress>> FrameReader::LastWholeBefore(std::uint64_t end) {
  for (std::uint64_t next = std::min(end, limit_); next > segments_.begin();) {
    if (!Holds(next - 1)) TF_TRY(Fill(next - std::min(next, kSearchSectors), next));
    TF_ASSIGN(const std::optional<Sector> sector, Checked(--next));
    if (!sector) continue;
    next = sector->frame_start;
    const Result<Frame> frame = FrameAround(next);
    if (frame.ok() && EndSector(frame->info) <= end) return frame->info.progress;
    if (!IsDamage(frame.status())) TF_TRY(frame.status());
  }
  return std::nullopt;
}

Result<std::optional<FrameInfo>> FrameReader::FirstWholeFrom(std::uint64_t first) {
  while (true) {
    TF_ASSIGN(const std::optional<FrameInfo> info, NextHeader(first, limit_));
    if (!info) return info;
    Status read = WithPayload(*info).status();
    if (read.ok()) return info;
    if (!IsDamage(read)) return read;
    first = EndSector(*info);
  }
}

}  // namespace tallyfold::logs
