#include "engine/history/older_range.h"

#include <algorithm>
#include <array>

namespace tallyfold {

std::optional<Hash> OlderRange::BridgeNode(AccumulatorNode node) const {
  const std::uint64_t own = end_leaf >> node.level;
  if (bridge.hashes.empty() || (node.index | 1) != (own | 1) ||
      node.index >= bridge.tree_size >> node.level) {
    return std::nullopt;
  }
  // The path skips the levels at which nothing lies to the right.
  auto sibling = bridge.hashes.begin();
  Hash ancestor = *sibling++;
  for (std::uint32_t level = 0; level < node.level && sibling != bridge.hashes.end(); ++level) {
    const std::uint64_t index = end_leaf >> level;
    if (index % 2 == 1) {
      ancestor = AccumulatorRoot(std::array{*sibling++, ancestor});
    } else if ((index + 1) << level < bridge.tree_size) {
      ancestor = AccumulatorRoot(std::array{ancestor, *sibling++});
    }
  }
  if (node.index == own) return ancestor;
  return sibling == bridge.hashes.end() ? std::nullopt : std::optional(*sibling);
}

void PutRanges(std::string& out, std::span<const OlderRange> ranges) {
  PutVarint(out, ranges.size());
  for (const OlderRange& range : ranges) {
    PutVarint(out, range.id);
    PutVarint(out, Number(range.first));
    PutVarint(out, Number(range.last));
    PutHash(out, range.last_header);
    PutVarint(out, range.end_leaf);
    PutVarint(out, range.bridge.tree_size);
    PutVarint(out, range.bridge.hashes.size());
    for (const Hash& hash : range.bridge.hashes) PutHash(out, hash);
  }
}

std::vector<OlderRange> ReadRanges(Reader& reader) {
  std::vector<OlderRange> ranges(reader.ReadCount(sizeof(Hash)));
  for (OlderRange& range : ranges) {
    range = {.id = reader.ReadVarint(),
             .first = Version{reader.ReadVarint()},
             .last = Version{reader.ReadVarint()},
             .last_header = reader.ReadHash(),
             .end_leaf = reader.ReadVarint(),
             .bridge = {.tree_size = reader.ReadVarint()}};
    range.bridge.hashes.resize(reader.ReadCount(sizeof(Hash)));
    for (Hash& hash : range.bridge.hashes) hash = reader.ReadHash();
    if (range.id == 0 || range.first > range.last) reader.Fail();
  }
  return ranges;
}

std::vector<VersionSpan> JoinRanges(std::span<const OlderRange> ranges, VersionSpan live) {
  std::vector<VersionSpan> spans;
  const auto add = [&](VersionSpan span) {
    if (spans.empty() || spans.back().last != span.first) spans.push_back(span);
    spans.back().last = span.last;
  };
  for (const OlderRange& range : ranges) add({range.first, range.last});
  if (live.first <= live.last) add(live);
  return spans;
}

void TrimRanges(std::vector<OlderRange>& ranges, Version first) {
  std::erase_if(ranges, [&](const OlderRange& range) { return range.last < first; });
  for (OlderRange& range : ranges) range.first = std::max(range.first, first);
}

}  // namespace tallyfold
