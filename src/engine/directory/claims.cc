#include "engine/directory/claims.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <limits>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

constexpr std::uint32_t kClaimFormat = 1;
constexpr std::size_t kBodyBytes = 4 + 8 + 1 + 4 * 8;
constexpr std::string_view kTokenPrefix = "claim.";
constexpr std::size_t kMaxRetiredTokens = 64;

std::string PathIn(const std::string& folder) { return JoinPath(folder, "claim"); }

std::string NameOf(std::uint64_t token) { return fmt::format("{}{:016x}", kTokenPrefix, token); }

struct TokenFile {
  std::uint64_t token = 0;
  std::optional<std::uint64_t> retired_at;  // A sequence number of the marker.
  CommitPoint reached;                      // That marker's.

  std::string name() const {
    std::string name = NameOf(token);
    if (retired_at) name += fmt::format(".{:016x}", *retired_at);
    if (reached) name += fmt::format(".{:016x}", Number(*reached));
    return name;
  }
};

std::optional<TokenFile> ParseTokenName(std::string_view name) {
  const auto number_from = [name](std::size_t offset) {
    std::uint64_t number = 0;
    const std::string_view rest = name.substr(offset);
    std::from_chars(rest.data(), rest.data() + rest.size(), number, 16);
    return number;
  };
  if (!name.starts_with(kTokenPrefix)) return std::nullopt;
  TokenFile file{.token = number_from(kTokenPrefix.size())};
  const auto next_number = [&]() -> std::optional<std::uint64_t> {
    const std::size_t parsed = file.name().size();
    return name.size() > parsed ? std::optional(number_from(parsed + 1)) : std::nullopt;
  };
  file.retired_at = next_number();
  if (const std::optional<std::uint64_t> version = next_number()) file.reached = Version{*version};
  return file.name() == name ? std::optional(file) : std::nullopt;
}

Result<std::vector<TokenFile>> ListTokens(Disk& disk, const std::string& directory) {
  std::vector<TokenFile> files;
  const Result<std::vector<std::string>> names = disk.List(directory);
  if (names.status().code() == Code::kNotFound) return files;
  TF_TRY(names.status());
  for (const std::string& name : *names) {
    if (const std::optional<TokenFile> file = ParseTokenName(name)) files.push_back(*file);
  }
  return files;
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
  PutFixed64(bytes, claim.sequence);
  PutFixed64(bytes, Checksum(bytes));
  bytes.resize(kPageBytes);
  const AlignedBuffer page(kPageBytes);
  std::memcpy(page.data(), bytes.data(), bytes.size());
  TF_TRY(file.Write(0, page.span()));
  return file.Sync();
}

// The token that every folder bears, if the directory may go on under it with this marker.
std::optional<std::uint64_t> TokenToKeep(std::span<const TokenFile> tokens,
                                         std::span<const Claims::Place> places,
                                         const OverallMarker& next, std::uint64_t sequence) {
  for (const TokenFile& file : tokens) {
    const auto bears_it = [&](const Claims::Place& place) {
      const std::optional<Claim>& claim = place.standing;
      return claim && claim->token == file.token && !claim->IsAheadOf(next) &&
             claim->sequence <= sequence;
    };
    if (!file.retired_at && std::ranges::all_of(places, bears_it)) return file.token;
  }
  return std::nullopt;
}

Status WriteToken(const Site& site, std::uint64_t token) {
  const std::string path = JoinPath(site.options.directory, NameOf(token));
  if (!site.disk.Stat(path).ok()) TF_TRY(site.disk.Open(path, OpenMode::kCreate).status());
  return site.disk.SyncDirectory(site.options.directory);
}

Status RetireTokens(const Site& site, std::vector<TokenFile> tokens, const MarkerFiles& files) {
  const std::uint64_t sequence = files.sequence();
  const auto path_of = [&](const TokenFile& file) {
    return JoinPath(site.options.directory, file.name());
  };
  bool changed = false;
  for (TokenFile& file : tokens) {
    if (file.retired_at) continue;
    const std::string current = path_of(file);
    // A marker that has lost its count cannot say which claims came after it.
    file.retired_at = sequence > 0 ? sequence : std::numeric_limits<std::uint64_t>::max();
    if (files.found()) file.reached = files.found()->commit_point();
    const Status renamed = site.disk.Rename(current, path_of(file));
    // A full disk must not stop recovery (C6), and the next one retires the rest.
    if (renamed.code() == Code::kDiskFull) return {};
    TF_TRY(renamed);
    changed = true;
  }
  std::ranges::sort(tokens, std::greater(), &TokenFile::retired_at);
  for (; tokens.size() > kMaxRetiredTokens; tokens.pop_back()) {
    TF_TRY(RemoveFile(site.disk, path_of(tokens.back())));
  }
  return changed ? site.disk.SyncDirectory(site.options.directory) : Status();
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
  const bool has_progress = reader.ReadBool();
  const Progress progress{Version{reader.ReadFixed64()}, reader.ReadFixed64(),
                          reader.ReadFixed64()};
  if (has_progress) claim.progress = progress;
  claim.sequence = reader.ReadFixed64();
  return claim;
}

Result<bool> HoldsToken(Disk& disk, const std::string& directory, const Claim& claim) {
  TF_ASSIGN(const std::vector<TokenFile> tokens, ListTokens(disk, directory));
  return std::ranges::any_of(tokens, [&](const TokenFile& file) {
    return file.token == claim.token && (!file.retired_at || claim.sequence <= *file.retired_at);
  });
}

Result<bool> HadReached(Disk& disk, const std::string& directory, const Claim& claim) {
  TF_ASSIGN(const std::vector<TokenFile> tokens, ListTokens(disk, directory));
  return std::ranges::any_of(tokens, [&](const TokenFile& file) {
    return file.token == claim.token && claim.progress && file.reached >= claim.progress->version;
  });
}

Status RemoveClaim(Disk& disk, const std::string& folder) {
  return RemoveFile(disk, PathIn(folder));
}

std::optional<Progress> ProgressOf(const OverallMarker& marker, const std::string& store) {
  if (!marker.commit_point()) return std::nullopt;
  return marker.progress[std::ranges::find(StoreNames(), store) - StoreNames().begin()];
}

// The old token is retired only when every folder that is here has given it up.
Result<Claims> Claims::Stake(const Site& site, std::span<const Place> places,
                             const OverallMarker& next, const MarkerFiles& files) {
  const std::uint64_t sequence = files.sequence();
  Claims claims;
  TF_ASSIGN(std::vector<TokenFile> tokens, ListTokens(site.disk, site.options.directory));
  if (places.empty()) {
    TF_TRY(RetireTokens(site, std::move(tokens), files));
    return claims;
  }
  const std::optional<std::uint64_t> kept = TokenToKeep(tokens, places, next, sequence);
  const std::uint64_t token = kept ? *kept : site.runtime.Random();
  const Status named = WriteToken(site, token);

  for (const Place& place : places) {
    Held held{.store = place.store, .folder = place.folder, .claim = {.token = token}};
    // A new token takes nothing from what the folder says of the versions that are kept.
    if (place.standing && !place.standing->IsAheadOf(next)) {
      held.claim.progress = place.standing->progress;
      held.claim.sequence = std::min(place.standing->sequence, sequence);
    }
    // Even one that is kept may have been read from a cache.
    const Status staked = named.ok() ? held.Create(site.disk) : named;
    // A full disk must not stop recovery (C6), nor leave a claim that would lock its owner out.
    TF_TRY(staked.code() == Code::kDiskFull ? RemoveClaim(site.disk, place.folder) : staked);
    claims.held_.push_back(std::move(held));
  }
  std::erase_if(tokens, [&](const TokenFile& file) { return file.name() == NameOf(token); });
  TF_TRY(RetireTokens(site, std::move(tokens), files));
  return claims;
}

Status Claims::Held::Create(Disk& disk) {
  TF_ASSIGN(std::unique_ptr<File> created, disk.Open(PathIn(folder), OpenMode::kCreate));
  TF_TRY(WriteClaim(*created, claim));
  TF_TRY(disk.SyncDirectory(folder));
  file = std::move(created);
  return {};
}

// A failure leaves a folder as it was, and the next marker tries again.
void Claims::RetryWhatFoundNoRoom(const Site& site) {
  for (Held& held : held_) {
    if (!held.file && WriteToken(site, held.claim.token).ok()) std::ignore = held.Create(site.disk);
  }
  std::erase_if(unsigned_, [&](const Signing& sign) { return sign(site).ok(); });
}

Status Claims::Raise(const Site& site, const OverallMarker& marker, std::uint64_t sequence) {
  RetryWhatFoundNoRoom(site);
  if (held_.empty()) return {};
  return site.writers->TryEach(held_.size(), [&](std::size_t index) -> Status {
    Held& held = held_[index];
    // The number is that of the copy that was written first, since the other may be lost.
    const Claim raised{.token = held.claim.token,
                       .progress = ProgressOf(marker, held.store),
                       .sequence = sequence - 1};
    if (!held.file || raised.progress == held.claim.progress) return {};
    const Status written = WriteClaim(*held.file, raised);
    if (written.ok()) held.claim = raised;
    // A claim that lags locks nobody out, and the stores' own writes report a full disk.
    return written.code() == Code::kDiskFull ? Status() : written.During("claiming " + held.store);
  });
}

}  // namespace tallyfold
