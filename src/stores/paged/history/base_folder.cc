#include "stores/paged/history/base_folder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold::paged {
namespace {

using Kind = BaseFolder::Kind;

// Each file stays open, so a shard has more than eight only if they would be large.
constexpr std::size_t kDeepestSmallFile = kShardBits + 3;
constexpr std::uint64_t kLargeFileBytes = std::uint64_t{1} << 30;

std::string_view StemOf(Kind kind) { return kind == Kind::kData ? kBaseStem : kBaseIndexStem; }

std::string TextOf(Kind kind, const BaseName& name) {
  std::string text = fmt::format("{}{:06}", StemOf(kind), Number(name.version));
  if (name.is_of_earlier_format()) return text;
  const std::uint64_t count = std::uint64_t{1} << (name.place.depth - kShardBits);
  return fmt::format("{}-{}-{}", text, count + (name.place.bits >> (64 - name.place.depth)) % count,
                     name.serial);
}

// A name that merely starts like one is someone else's (H6).
std::optional<BaseName> Parse(Kind kind, const Place& shard, std::string_view text) {
  if (!text.starts_with(StemOf(kind))) return std::nullopt;
  std::array<std::uint64_t, 3> numbers{0, 1, 0};
  std::string_view rest = text.substr(StemOf(kind).size());
  for (std::uint64_t& number : numbers) {
    const char* const end = std::from_chars(rest.data(), rest.data() + rest.size(), number).ptr;
    rest.remove_prefix(std::min<std::size_t>(end - rest.data() + 1, rest.size()));
  }
  const auto [version, node, serial] = numbers;
  const std::size_t depth = kShardBits - 1 + std::bit_width(node);
  if (node == 0 || depth > kDeepestBaseFile) return std::nullopt;
  const BaseName name{Version{version},
                      Place::Of(shard.bits | (node - std::bit_floor(node)) << (64 - depth), depth),
                      serial};
  return text == TextOf(kind, name) ? std::optional(name) : std::nullopt;
}

bool Never(const BaseName& /*name*/) { return false; }

}  // namespace

bool IsBaseFileName(std::string_view name) {
  name = WithoutDraftSuffix(name);
  return Parse(Kind::kData, {}, name) || Parse(Kind::kIndex, {}, name);
}

std::string BaseFolder::PathOf(Kind kind, const BaseName& name) const {
  return JoinPath(options_.directory, TextOf(kind, name));
}

parity::RunIdentity BaseFolder::IdentityOf(Kind kind, const BaseName& name,
                                           std::uint64_t offset) const {
  return {Checksum(TextOf(kind, name), Checksum(options_.owner)), offset};
}

FileFamily BaseFolder::EarlierFamily(Kind kind) const {
  return {disk(), options_.directory, std::string(StemOf(kind)), options_.owner};
}

Result<std::vector<std::string>> BaseFolder::Names() const {
  Result<std::vector<std::string>> listed = disk().List(options_.directory);
  if (listed.status().code() == Code::kNotFound) return std::vector<std::string>();
  return listed;
}

Result<std::vector<BaseName>> BaseFolder::List(Kind kind) const {
  TF_ASSIGN(const std::vector<std::string> texts, Names());
  std::vector<BaseName> names;
  for (const std::string& text : texts) {
    if (const auto name = Parse(kind, options_.shard, text)) names.push_back(*name);
  }
  std::ranges::stable_sort(names, std::greater(), [](const BaseName& name) {
    return std::pair(name.serial, name.version);
  });
  return names;
}

Result<std::uint64_t> BaseFolder::NextSerial() const {
  TF_ASSIGN(const std::vector<std::string> texts, Names());
  std::uint64_t highest = 0;
  for (const std::string& text : texts) {
    for (const Kind kind : {Kind::kData, Kind::kIndex}) {
      const auto name = Parse(kind, options_.shard, text);
      if (name) highest = std::max(highest, name->serial);
    }
  }
  return highest + 1;
}

std::size_t BaseFolder::DepthFor(std::uint64_t bytes, double tops) const {
  std::size_t depth = kShardBits;
  for (; depth < kDeepestBaseFile; ++depth) {
    const std::uint64_t most_bytes =
        depth < kDeepestSmallFile ? options_.file_bytes : kLargeFileBytes;
    if (std::ldexp(bytes / tops, 64 - static_cast<int>(depth)) <= most_bytes) break;
  }
  return depth;
}

std::vector<std::string> BaseFolder::Doomed(std::span<const std::string> names, Kind kind,
                                            const NameTest& stays) const {
  std::vector<std::string> paths;
  for (const std::string& text : names) {
    const std::string_view final_text = WithoutDraftSuffix(text);
    const auto name = Parse(kind, options_.shard, final_text);
    if (name && (final_text != text || !stays(*name)))
      paths.push_back(JoinPath(options_.directory, text));
  }
  return paths;
}

Status BaseFolder::Remove(std::span<const std::string> paths) const {
  for (const std::string& path : paths) TF_TRY(disk().Remove(path));
  return paths.empty() ? Status() : SyncNames();
}

Status BaseFolder::RemoveIndexes() const {
  TF_ASSIGN(const std::vector<std::string> names, Names());
  return Remove(Doomed(names, Kind::kIndex, Never));
}

Status BaseFolder::RemoveAllBut(const NameTest& stays) const {
  TF_ASSIGN(const std::vector<std::string> names, Names());
  const std::vector<std::string> indexes = Doomed(names, Kind::kIndex, stays);
  const std::vector<std::string> data = Doomed(names, Kind::kData, stays);
  // After a kill, the name of what stays and the removal of an index may both be only in cache. An
  // index goes durably before its data, so that no crash leaves it without.
  if (!indexes.empty() || !data.empty()) TF_TRY(SyncNames());
  TF_TRY(Remove(indexes));
  return Remove(data);
}

Status BaseFolder::RemoveAll() const { return RemoveAllBut(Never); }

}  // namespace tallyfold::paged
