#include "sealed/table/entry.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "tallyfold/block.h"

namespace tallyfold::sealed {

Status ForEachEntry(Version version, std::uint32_t first_index, const ByteList& write_sets,
                    const std::function<void(const Entry&)>& take) {
  std::vector<Entry> entries;
  std::vector<std::string_view> keys;
  for (std::uint32_t index = 0; index < write_sets.size(); ++index) {
    TF_ASSIGN(std::vector<Write> writes, DecodeWriteSet(write_sets[index]));
    // Each key's last write comes first, since it lies furthest into the write set.
    std::ranges::sort(writes, [](const Write& a, const Write& b) {
      return a.key != b.key ? a.key < b.key : a.key.data() > b.key.data();
    });
    for (std::size_t i = 0; i < writes.size(); ++i) {
      if (i > 0 && writes[i].key == writes[i - 1].key) continue;
      entries.push_back(
          {{.version = version, .index = first_index + index}, writes[i].key, writes[i].value});
      keys.push_back(writes[i].key);
    }
  }
  std::vector<Hash> hashes(keys.size());
  Sha256Many(keys, hashes);
  for (std::size_t i = 0; i < entries.size(); ++i) {
    entries[i].position.key_hash = hashes[i];
    take(entries[i]);
  }
  return {};
}

}  // namespace tallyfold::sealed
