#include "engine/claims.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

constexpr std::uint32_t kClaimFormat = 1;
constexpr std::size_t kBodyBytes = 4 + 8 + 1 + 3 * 8;
constexpr std::string_view kTokenPrefix = "claim.";

std::string PathIn(const std::string& folder) { return JoinPath(folder, "claim"); }

std::string NameOf(std::uint64_t token) { return fmt::format("{}{:016x}", kTokenPrefix, token); }

bool IsTokenName(std::string_view name) {
  return name.size() == NameOf(0).size() && name.starts_with(kTokenPrefix) &&
         name.find_first_not_of("0123456789abcdef", kTokenPrefix.size()) == std::string_view::npos;
}

// In place and within one sector, so that it needs no free space and is seldom torn.
Status WriteClaim(File& file, const Claim& claim) {
  const Progress progress = claim.progress.value_or(Progress{});
  std::string bytes;
  PutFixed32(bytes, kClaimFormat);
  PutFixed64(bytes, claim.token);
  PutByte(bytes, claim.progress.has_value());
  PutFixed64(bytes, Number(progress.version));
  PutFixed64(bytes, progress.end_position);
  PutFixed64(bytes, progress.checksum);
  PutFixed64(bytes, Checksum(bytes));
  bytes.resize(kPageBytes);
  const AlignedBuffer page(kPageBytes);
  std::memcpy(page.data(), bytes.data(), bytes.size());
  TF_TRY(file.Write(0, page.span()));
  return file.Sync();
}

// The token that every folder bears, if the directory may go on under it with this marker.
Result<std::optional<std::uint64_t>> TokenToKeep(const Site& site,
                                                 std::span<const Claims::Place> places,
                                                 const OverallMarker& next) {
  const std::optional<Claim>& first = places.front().standing;
  for (const Claims::Place& place : places) {
    const std::optional<Claim>& claim = place.standing;
    if (!claim || claim->token != first->token || claim->IsAheadOf(next)) return std::nullopt;
  }
  TF_ASSIGN(const bool held, HoldsToken(site.disk, site.options.directory, *first));
  return held ? std::optional(first->token) : std::nullopt;
}

}  // namespace

Result<std::optional<Claim>> ReadClaim(Disk& disk, const std::string& folder) {
  const Result<std::string> bytes = ReadRawFile(disk, PathIn(folder));
  const Code code = bytes.status().code();
  if (code == Code::kNotFound || code == Code::kCorrupt || code == Code::kIo) return std::nullopt;
  TF_TRY(bytes.status());
  Reader file(*bytes);
  const std::string_view body = file.ReadRaw(kBodyBytes);
  if (file.ReadFixed64() != Checksum(body) || !file.ok()) return std::nullopt;
  Reader reader(body);
  if (const std::uint32_t format = reader.ReadFixed32(); format > kClaimFormat) {
    return Error(Code::kNewerFormat, "{} has format {}, and this release reads {}", PathIn(folder),
                 format, kClaimFormat);
  }
  Claim claim{.token = reader.ReadFixed64()};
  if (reader.ReadBool()) {
    claim.progress = {Version{reader.ReadFixed64()}, reader.ReadFixed64(), reader.ReadFixed64()};
  }
  return claim;
}

Result<bool> HoldsToken(Disk& disk, const std::string& directory, const Claim& claim) {
  const Status there = disk.Stat(JoinPath(directory, NameOf(claim.token))).status();
  if (there.code() == Code::kNotFound) return false;
  TF_TRY(there);
  return true;
}

Status RemoveClaim(Disk& disk, const std::string& folder) {
  return RemoveFile(disk, PathIn(folder));
}

std::optional<Progress> ProgressOf(const OverallMarker& marker, const std::string& store) {
  if (!marker.commit_point()) return std::nullopt;
  return marker.progress[std::ranges::find(StoreNames(), store) - StoreNames().begin()];
}

// The directory holds both tokens until every folder has given up the old one.
Result<Claims> Claims::Stake(const Site& site, std::span<const Place> places,
                             const OverallMarker& next) {
  Claims claims;
  if (places.empty()) return claims;
  Disk& disk = site.disk;
  const std::string& directory = site.options.directory;
  TF_ASSIGN(const std::optional<std::uint64_t> kept, TokenToKeep(site, places, next));
  const std::uint64_t token = kept ? *kept : site.runtime.Random();
  Status named;
  if (!kept) named = disk.Open(JoinPath(directory, NameOf(token)), OpenMode::kCreate).status();
  if (named.ok()) named = disk.SyncDirectory(directory);

  for (const Place& place : places) {
    Held held{.store = place.store, .claim = kept ? *place.standing : Claim{.token = token}};
    // A new token takes nothing from what the folder says of the versions that are kept.
    if (place.standing && !place.standing->IsAheadOf(next)) {
      held.claim.progress = place.standing->progress;
    }
    const auto stake = [&]() -> Status {
      TF_TRY(named);
      TF_ASSIGN(held.file, disk.Open(PathIn(place.folder), OpenMode::kCreate));
      // Even one that is kept may have been read from a cache.
      TF_TRY(WriteClaim(*held.file, held.claim));
      return disk.SyncDirectory(place.folder);
    };
    const Status staked = stake();
    // A full disk must not stop recovery (C6), nor leave a claim that would lock its owner out.
    TF_TRY(staked.code() == Code::kDiskFull ? RemoveClaim(disk, place.folder) : staked);
    if (staked.ok()) claims.held_.push_back(std::move(held));
  }
  TF_TRY(RemoveOwnFiles(disk, directory, [&](std::string_view name) {
    return IsTokenName(name) && name != NameOf(token);
  }));
  return claims;
}

Status Claims::Raise(const Site& site, const OverallMarker& marker) {
  if (held_.empty()) return {};
  return site.writers->TryEach(held_.size(), [&](std::size_t index) -> Status {
    Held& held = held_[index];
    const Claim raised{.token = held.claim.token, .progress = ProgressOf(marker, held.store)};
    if (raised.progress == held.claim.progress) return {};
    const Status written = WriteClaim(*held.file, raised);
    if (written.ok()) held.claim = raised;
    // A claim that lags locks nobody out, and the stores' own writes report a full disk.
    return written.code() == Code::kDiskFull ? Status() : written.During("claiming " + held.store);
  });
}

}  // namespace tallyfold
