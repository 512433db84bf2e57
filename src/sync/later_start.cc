#include "sync/later_start.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "base/check.h"
#include "sync/checks.h"

namespace tallyfold {
namespace {

// Whole versions may lie between damaged ones, which halving alone would pass over.
constexpr std::uint64_t kStrides = 16;

Status Probe(Source& source, const FailedStart& failed, Version version) {
  if (failed.given_up()) return Error(Code::kCancelled, "the search was cancelled");
  Status status = [&]() -> Status {
    TF_ASSIGN(const SnapshotHead head,
              source.Lease({version, failed.anchor.version}, failed.timeout));
    TF_TRY(CheckSnapshotHead(head, version, failed.anchor));
    TF_ASSIGN(const ByteList roots, source.ReadShardRoots({version, 1}, failed.timeout));
    TF_TRY(sealed::CheckShardRoots(roots, {&head.header, 1}).status());
    for (const Prefix& prefix : failed.prefixes) {
      TF_ASSIGN(const Chunk chunk,
                source.ReadChunk({version, prefix, failed.chunk_bytes}, failed.timeout));
      TF_TRY(CheckChunk(chunk, prefix, head.header));
    }
    return {};
  }();
  std::ignore = source.Release(version, failed.timeout);
  return status;
}

}  // namespace

Result<Version> FindFirstWhole(VersionSpan span, const std::function<Status(Version)>& probe) {
  const std::uint64_t longest_stride = (Number(span.last) - Number(span.first)) / kStrides + 1;
  std::uint64_t stride = 1;
  CommitPoint whole;
  for (Version damaged = span.first; Next(damaged) < whole.value_or(span.last);) {
    const Version next{whole ? std::midpoint(Number(damaged), Number(*whole))
                             : std::min(Number(damaged) + stride, Number(span.last) - 1)};
    stride = std::min(2 * stride, longest_stride);
    const Status status = probe(next);
    if (status.ok()) {
      whole = next;
    } else if (status.code() == Code::kCorrupt) {
      damaged = next;
    } else {
      return status;
    }
  }
  return whole.value_or(span.last);
}

CommitPoint FindLaterStart(Source& source, const FailedStart& failed) {
  const auto probe = [&](Version version) { return Probe(source, failed, version); };
  if (probe(failed.span.first).code() != Code::kCorrupt) return std::nullopt;
  const Result<Version> whole = FindFirstWhole(failed.span, probe);
  return whole.ok() && *whole < failed.span.last ? CommitPoint(*whole) : std::nullopt;
}

}  // namespace tallyfold
