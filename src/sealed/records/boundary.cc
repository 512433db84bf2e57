#include "sealed/records/boundary.h"

#include "base/check.h"
#include "base/coding.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold::sealed {

std::string EncodeShardRoots(const ShardRoots& roots, const OnlyEntries& leaves) {
  std::string out;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const Subtree& root = roots[shard];
    PutByte(out, static_cast<std::uint8_t>(root.shape));
    if (root.shape == Subtree::Shape::kInner) {
      PutHash(out, root.hash);
    } else if (root.shape == Subtree::Shape::kLeaf) {
      PutHash(out, leaves[shard].key_hash);
      PutHash(out, leaves[shard].value_hash);
    }
  }
  return out;
}

Result<std::vector<ShardRoots>> CheckShardRoots(const ByteList& encoded,
                                                std::span<const Header> headers) {
  std::vector<ShardRoots> all(std::min(encoded.size(), headers.size()));
  if (all.empty() || all.size() < encoded.size())
    return Error(Code::kCorrupt, "got other shard roots");
  for (std::size_t i = 0; i < all.size(); ++i) {
    Reader reader(encoded[i]);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const auto shape = static_cast<Subtree::Shape>(reader.ReadByte());
      if (shape == Subtree::Shape::kInner) {
        all[i][shard] = Subtree::Inner(reader.ReadHash());
        if (all[i][shard].hash == Hash{}) reader.Fail();
      } else if (shape == Subtree::Shape::kLeaf) {
        const OnlyEntry entry{reader.ReadHash(), reader.ReadHash()};
        if (ShardOf(entry.key_hash) != shard) reader.Fail();
        all[i][shard] = entry.root();
      } else if (shape != Subtree::Shape::kEmpty) {
        reader.Fail();
      }
    }
    if (JoinLevel(all[i]).hash != headers[i].state_root) reader.Fail();
    TF_TRY(reader.Finish("shard roots"));
  }
  return all;
}

// A version's first leaf is its parent's header.
std::uint64_t Boundary::index() const {
  return is_between_versions() ? 0 : frontier.size() - header.accumulator_size - 1;
}

bool Boundary::MatchesHeader() const {
  return CanStartFile() && JoinLevel(shard_roots).hash == header.state_root;
}

bool Boundary::CanStartFile() const {
  return is_between_versions() && frontier.Root() == header.accumulator_root &&
         (shard_roots == ShardRoots{} || JoinLevel(shard_roots).hash == header.state_root);
}

CompletedNodes Boundary::Pass(const Slice& slice) {
  const std::vector<Hash> leaves = VersionLeafHashes(header, slice.records);
  CompletedNodes nodes = frontier.Append(std::span(leaves).subspan(is_between_versions() ? 0 : 1));
  if (slice.end) EndVersion(*slice.end);
  return nodes;
}

void Boundary::EndVersion(const VersionEnd& end) {
  shard_roots = end.shard_roots;
  header = {.ledger = header.ledger,
            .validators = end.validators.value_or(header.validators),
            .version = version(),
            .parent = HeaderHash(header),
            .block = end.block,
            .state_root = JoinLevel(shard_roots).hash,
            .accumulator_root = frontier.Root(),
            .accumulator_size = frontier.size()};
}

}  // namespace tallyfold::sealed
