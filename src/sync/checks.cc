#include "sync/checks.h"

#include "base/check.h"
#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "merkle/verify.h"

namespace tallyfold {
namespace {

Status CheckContents(const HistoryVersion& version) {
  if (version.records && version.records->header == version.header) {
    return CheckVersionRecords(*version.records);
  }
  if (!version.records && version.block->hash == version.header.block) return {};
  return Error(Code::kCorrupt, "the block of version {} is not its header's",
               Number(version.header.version));
}

}  // namespace

Status CheckAnchored(const Header& header, Version version, const AnchorPath& path,
                     const Header& anchor) {
  if (header.version != version) {
    return Error(Code::kCorrupt, "got version {} in place of {}", Number(header.version),
                 Number(version));
  }
  if (header == anchor && path.empty()) return {};
  const TreeHead tree{.size = anchor.accumulator_size, .root = anchor.accumulator_root};
  if (VerifyInclusion(tree, header.accumulator_size, HeaderLeafHash(header), path).ok()) return {};
  return Error(Code::kCorrupt, "version {} is not in the history of certified version {}",
               Number(version), Number(anchor.version));
}

Status CheckSnapshotHead(const SnapshotHead& head, Version version, const Header& anchor) {
  TF_TRY(CheckAnchored(head.header, version, head.path, anchor));
  TF_ASSIGN(const Frontier frontier,
            Frontier::FromPeaks(head.header.accumulator_size, head.frontier));
  if (frontier.Root() != head.header.accumulator_root) {
    return Error(Code::kCorrupt, "the frontier of version {} does not give its accumulator root",
                 Number(version));
  }
  return {};
}

Status CheckRecords(const AnchoredRecords& records, Version version, const Header& anchor) {
  TF_TRY(CheckAnchored(records.version.header, version, records.path, anchor));
  return CheckVersionRecords(records.version);
}

// The last header is proved by its path, and each earlier one by the hash that the next one holds.
Status CheckHistory(const HistoryBatch& batch, const HistoryRequest& request,
                    const Header& anchor) {
  if (batch.versions.empty() || batch.parent.version != request.after ||
      batch.last().header.version > request.last) {
    return Error(Code::kCorrupt, "got other history than versions {} to {}",
                 Number(Next(request.after)), Number(request.last));
  }
  const Header* parent = &batch.parent;
  for (const HistoryVersion& version : batch.versions) {
    const Version expected = Next(parent->version);
    if (version.header.parent != HeaderHash(*parent)) {
      return Error(Code::kCorrupt, "version {} does not follow its parent", Number(expected));
    }
    TF_TRY(CheckContents(version));
    if (request.prove_each || &version == &batch.last()) {
      TF_TRY(CheckAnchored(version.header, expected, version.path, anchor));
    }
    parent = &version.header;
  }
  return {};
}

Status CheckChunk(const Chunk& chunk, const Prefix& asked, const Header& header) {
  if (!Covers(chunk.prefix, asked)) {
    if (chunk.prefix.bits != asked.bits) return Error(Code::kCorrupt, "got another chunk");
    // Otherwise a source could turn one request into hundreds for empty subtrees.
    if (chunk.siblings.size() < chunk.prefix.length) {
      return Error(Code::kCorrupt, "got part of a subtree that has nothing to divide");
    }
  }
  return VerifyChunk(header.state_root, chunk).status();
}

}  // namespace tallyfold
