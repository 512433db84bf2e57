#include "base/check.h"
#include "sync/backup/index.h"
#include "sync/backup/layout.h"
#include "sync/checks.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

using namespace tallyfold;

// Whatever decodes must encode to the same bytes, and must be safe to check.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  if (const auto request = wire::DecodeRequest(bytes); request.ok()) {
    TF_CHECK(wire::Encode(*request) == bytes);
  }
  if (const auto offer = wire::DecodeOffer(bytes); offer.ok()) {
    TF_CHECK(wire::Encode(*offer) == bytes);
  }
  if (const auto progress = wire::DecodeReadBackProgress(bytes); progress.ok()) {
    TF_CHECK(wire::Encode(*progress) == bytes);
  }
  if (const auto head = wire::DecodeSnapshotHead(bytes); head.ok()) {
    TF_CHECK(wire::Encode(*head) == bytes);
    std::ignore = CheckSnapshotHead(*head, head->header.version, head->header);
  }
  if (const auto chunk = wire::DecodeChunk(bytes); chunk.ok()) {
    TF_CHECK(wire::Encode(*chunk) == bytes);
    std::ignore = CheckChunk(*chunk, Prefix{}, Header{});
  }
  for (const auto& batch : {wire::DecodeHistoryBatch(bytes), wire::DecodeRecordsBatch(bytes)}) {
    if (!batch.ok()) continue;
    TF_CHECK(wire::Encode(*batch) == bytes);
    // A source answers a request for small versions with none if the next is large.
    const Header& last = batch->versions.empty() ? batch->parent : batch->last().header;
    std::ignore =
        CheckHistory(*batch, {.after = batch->parent.version, .last = last.version}, last);
  }
  if (const auto records = wire::DecodeAnchoredRecords(bytes); records.ok()) {
    const Header& header = records->version.header;
    std::ignore = CheckRecords(*records, header.version, header);
  }
  if (const auto excerpt = wire::DecodeExcerpt(bytes); excerpt.ok()) {
    TF_CHECK(wire::Encode(*excerpt) == bytes);
  }
  if (const auto roots = wire::DecodeShardRoots(bytes); roots.ok()) {
    TF_CHECK(wire::Encode(*roots) == bytes);
    std::ignore = sealed::CheckShardRoots(*roots, std::vector<Header>(2));
  }
  if (const auto manifest = backup::DecodeManifest(bytes); manifest.ok()) {
    TF_CHECK(backup::EncodeManifest(*manifest) == bytes);
  }
  if (const auto index = backup::DecodeIndex(bytes); index.ok()) {
    TF_CHECK(backup::EncodeIndex(*index) == bytes);
  }
  if (const auto prefix = PrefixNamed(bytes)) TF_CHECK(NameOf(*prefix) == bytes);
  return 0;
}
