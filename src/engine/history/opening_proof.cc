#include "engine/history/opening_proof.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "engine/accumulator_nodes.h"
#include "engine/sealing/sealed_ledger.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold {
namespace {

constexpr std::uint32_t kFormat = 1;

struct Kept {
  Header header;
  std::vector<Hash> nodes;  // By level.
};

std::string PathIn(const Site& site) { return JoinPath(site.options.directory, kOpeningProofName); }

Status NoProof() { return Error(Code::kPruned, "version 0 is gone, and no proof of it was kept"); }

// The levels whose second node is complete in an accumulator of this size.
std::size_t LevelsOf(std::uint64_t size) { return std::bit_width(size >> 1); }

Result<Kept> ReadKept(const Site& site) {
  const Result<std::string> bytes = ReadCheckedFile(site.disk, PathIn(site));
  const Code code = bytes.status().code();
  if (code == Code::kNotFound || code == Code::kCorrupt) return NoProof();
  TF_TRY(bytes.status());
  Reader reader(*bytes);
  if (reader.ReadFixed32() != kFormat) return NoProof();
  const Result<Header> header = DecodeHeader(reader.ReadRaw(kHeaderBytes));
  std::vector<Hash> nodes(reader.ReadCount(sizeof(Hash)));
  for (Hash& node : nodes) node = reader.ReadHash();
  if (!header.ok() || !reader.Finish("the proof of version 0").ok()) return NoProof();
  return Kept{*header, std::move(nodes)};
}

// Takes the nodes that are not kept from the stores.
Result<OpeningProof> ProveWith(const View& view, const Header& anchor, const Kept& kept) {
  OpeningProof proof{.header = kept.header, .anchor = anchor};
  AccumulatorNodes stored(view, anchor);
  TF_TRY(stored.StartAt(anchor.accumulator_size - 1));
  const NodeSource source = [&](AccumulatorNode node) -> Result<Hash> {
    if (node.index == 1 && node.level < kept.nodes.size()) return kept.nodes[node.level];
    return stored.Node(node);
  };
  TF_ASSIGN(proof.path, ProveInclusion(0, anchor.accumulator_size, source));
  const TreeHead tree{anchor.accumulator_size, anchor.accumulator_root};
  if (!VerifyInclusion(tree, 0, HeaderLeafHash(proof.header), proof.path).ok()) return NoProof();
  return proof;
}

}  // namespace

Result<OpeningProof> ProveOpening(const Site& site, const View& view, const Header& anchor) {
  if (anchor.version == Version{0}) return OpeningProof{.header = anchor, .anchor = anchor};
  Result<Kept> kept = ReadKept(site);
  if (kept.ok()) {
    if (Result<OpeningProof> proof = ProveWith(view, anchor, *kept); proof.ok()) return proof;
  }
  if (view.Holds(Version{0})) {
    TF_ASSIGN(const VersionSummary first, SummaryAt(view, Version{0}));
    return ProveWith(view, anchor, {first.header});
  }
  TF_TRY(kept.status());
  TF_ASSIGN(const VersionSummary oldest, SummaryAt(view, view.floor()));
  // Any more may be of a history that the ledger has since gone back on.
  kept->nodes.resize(std::min(kept->nodes.size(), LevelsOf(oldest.header.accumulator_size)));
  return ProveWith(view, anchor, *kept);
}

bool OpeningProofIsDamaged(Disk& disk, const std::string& directory) {
  const Result<std::string> bytes = ReadCheckedFile(disk, JoinPath(directory, kOpeningProofName));
  return bytes.status().code() == Code::kCorrupt;
}

Status KeepOpeningProof(const Site& site, const OpeningProof& proof) {
  const std::size_t levels = std::min(LevelsOf(proof.anchor.accumulator_size), proof.path.size());
  std::string bytes;
  PutFixed32(bytes, kFormat);
  bytes += EncodeHeader(proof.header);
  PutVarint(bytes, levels);
  for (const Hash& node : std::span(proof.path).first(levels)) PutHash(bytes, node);
  const std::lock_guard lock(site.opening_proof_mutex);
  const Result<std::string> kept = ReadCheckedFile(site.disk, PathIn(site));
  // An earlier run may have been killed before the name was durable.
  if (kept.ok() && *kept == bytes) return site.disk.SyncDirectory(site.options.directory);
  Status written = WriteCheckedFile(site.disk, PathIn(site), bytes);
  // Pruning goes on without the file, so no later try may come to reuse the draft.
  if (written.code() == Code::kDiskFull) TF_TRY(RemoveFile(site.disk, DraftOf(PathIn(site))));
  return written;
}

}  // namespace tallyfold
