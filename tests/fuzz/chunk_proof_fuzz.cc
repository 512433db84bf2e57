// Builds chunks from the true pieces of a small tree, since random hashes would never reach its
// root. Only a chunk that holds exactly the entries under its prefix may pass (rule S1).

#include <algorithm>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/verify.h"

namespace tallyfold {
namespace {

// Each key is its own value.
EntryList EntriesUnder(const Prefix& prefix) {
  std::vector<std::string> keys = {"a", "b", "c", "d", "e", "f"};
  std::ranges::sort(keys, {}, Sha256);
  EntryList entries;
  for (const std::string& key : keys) {
    if (prefix.Contains(Sha256(key))) entries.Add(Sha256(key), key, key);
  }
  return entries;
}

Hash RootUnder(const Prefix& prefix) { return RootOf(EntriesUnder(prefix), prefix.length).hash; }

Chunk ChooseChunk(Reader& choices) {
  const EntryList all = EntriesUnder({});
  Hash path;
  path.bytes[0] = choices.ReadByte();
  Chunk chunk{.prefix = Prefix::Of(path, choices.ReadByte() % 10)};
  const std::size_t path_length = choices.ReadByte() % 12;
  for (std::size_t depth = 0; depth < path_length; ++depth) {
    chunk.siblings.push_back(RootUnder(Prefix::Of(path, depth).Child(!path.Bit(depth))));
  }
  if (const std::size_t i = choices.ReadByte() % (2 * all.size()); i < all.size()) {
    chunk.outside_leaf = {all.key_hashes[i], Sha256(all.values[i])};
  }
  while (!choices.done()) {
    const std::size_t i = choices.ReadByte() % all.size();
    chunk.entries.Add(all.key_hashes[i], all.keys[i], all.values[i]);
  }
  return chunk;
}

}  // namespace
}  // namespace tallyfold

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  Reader choices({reinterpret_cast<const char*>(data), size});
  const Chunk chunk = ChooseChunk(choices);
  if (VerifyChunk(RootUnder({}), chunk).ok()) TF_CHECK(chunk.entries == EntriesUnder(chunk.prefix));
  return 0;
}
