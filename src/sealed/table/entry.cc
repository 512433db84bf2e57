#include "sealed/table/entry.h"

#include <algorithm>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/write_set.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::sealed {
namespace {

// Enough to fill the hash's lanes, and little enough to stay in the cache.
constexpr std::size_t kBatchWrites = 192;
// Up to this many writes of a transaction are quicker to compare in pairs than to sort.
constexpr std::size_t kFewWrites = 8;

bool MayRepeatAKey(std::span<const Write> writes) {
  if (writes.size() > kFewWrites) return true;
  for (std::size_t i = 1; i < writes.size(); ++i) {
    if (std::ranges::count(writes.first(i), writes[i].key, &Write::key) > 0) return true;
  }
  return false;
}

// Appends each key's last write.
void AppendLastWrites(std::string_view write_set, std::vector<Write>& writes) {
  const std::size_t before = writes.size();
  for (Reader reader(write_set); !reader.done();) writes.push_back(ReadWrite(reader));
  const std::span own = std::span(writes).subspan(before);
  if (!MayRepeatAKey(own)) return;
  // Each key's last write comes first, since it lies furthest into the write set.
  std::ranges::sort(own, [](const Write& a, const Write& b) {
    return a.key != b.key ? a.key < b.key : a.key.data() > b.key.data();
  });
  writes.resize(writes.size() - std::ranges::unique(own, {}, &Write::key).size());
}

}  // namespace

Status ForEachEntry(Version version, std::uint32_t first_index, const ByteList& write_sets,
                    const std::function<void(const Entry&)>& take) {
  for (std::size_t index = 0; index < write_sets.size(); ++index) {
    Reader reader(write_sets[index]);
    while (!reader.done()) ReadWrite(reader);
    if (!reader.ok()) return reader.Finish("a write set");
  }
  std::vector<Write> writes;
  std::vector<std::uint32_t> indexes;
  std::vector<std::string_view> keys;
  std::vector<Hash> hashes;
  for (std::uint32_t index = 0; index < write_sets.size(); writes.clear(), indexes.clear()) {
    for (; index < write_sets.size() && writes.size() < kBatchWrites; ++index) {
      AppendLastWrites(write_sets[index], writes);
      indexes.resize(writes.size(), first_index + index);
    }
    keys.resize(writes.size());
    hashes.resize(writes.size());
    std::ranges::transform(writes, keys.begin(), &Write::key);
    Sha256Many(keys, hashes);
    for (std::size_t i = 0; i < writes.size(); ++i) {
      take({{hashes[i], version, indexes[i]}, writes[i].key, writes[i].value});
    }
  }
  return {};
}

}  // namespace tallyfold::sealed
