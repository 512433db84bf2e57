#include "sealed/records/boundary.h"

#include "merkle/ledger_leaves.h"

namespace tallyfold::sealed {

// A version's first leaf is its parent's header.
std::uint64_t Boundary::index() const {
  return is_between_versions() ? 0 : frontier.size() - header.accumulator_size - 1;
}

bool Boundary::MatchesHeader() const {
  return is_between_versions() && frontier.Root() == header.accumulator_root &&
         JoinLevel(shard_roots).hash == header.state_root;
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
