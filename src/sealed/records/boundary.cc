#include "sealed/records/boundary.h"

#include "base/check.h"
#include "base/coding.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold::sealed {

std::string EncodeShardRoots(const ShardRoots& roots) {
  std::string out;
  for (const Subtree& root : roots) {
    PutByte(out, static_cast<std::uint8_t>(root.shape));
    if (!root.empty()) PutHash(out, root.hash);
  }
  return out;
}

Result<std::vector<ShardRoots>> CheckShardRoots(const ByteList& encoded,
                                                std::span<const Header> headers) {
  if (encoded.size() != headers.size()) return Error(Code::kCorrupt, "got other shard roots");
  std::vector<ShardRoots> all(headers.size());
  for (std::size_t i = 0; i < all.size(); ++i) {
    Reader reader(encoded[i]);
    for (Subtree& root : all[i]) {
      root.shape = static_cast<Subtree::Shape>(reader.ReadByte());
      if (root.shape > Subtree::Shape::kInner) reader.Fail();
      if (!root.empty()) root.hash = reader.ReadHash();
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
