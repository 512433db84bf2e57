#include "sync/backup/probes.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/check.h"
#include "sync/checks.h"
#include "sync/later_start.h"

namespace tallyfold::backup {
namespace {

using Question = std::function<Status(Source&, Duration timeout)>;

Status Probe(SyncSession& session, const Question& question) {
  bool met_damage = false;
  const Duration timeout = 4 * session.pool().first_timeout();
  const auto ask = [&](Source& source, Duration) -> Result<std::size_t> {
    const Status status = question(source, timeout);
    met_damage = met_damage || status.code() == Code::kCorrupt;
    TF_TRY(status);
    return std::size_t{0};
  };
  if (session.pool().AskInPassing(ask)) return {};
  return {met_damage ? Code::kCorrupt : Code::kUnavailable, "no source gave it"};
}

// `more` is asked while the version is leased.
Status ProbeHead(SyncSession& session, const Header& anchor, Version version,
                 const std::function<Status(Source&, Duration, const Header&)>& more = nullptr) {
  return Probe(session, [&](Source& source, Duration timeout) {
    Status status = [&]() -> Status {
      TF_ASSIGN(const SnapshotHead head, source.Lease({version, anchor.version}, timeout));
      TF_TRY(CheckSnapshotHead(head, version, anchor));
      return more ? more(source, timeout, head.header) : Status();
    }();
    std::ignore = source.Release(version, timeout);
    return status;
  });
}

}  // namespace

std::optional<VersionSpan> FindUnreadable(SyncSession& session, const Header& anchor,
                                          VersionSpan span, bool with_records) {
  if (ProbeHead(session, anchor, span.first).code() == Code::kCorrupt)
    return VersionSpan{span.first, span.first};
  // A batch fails as a whole, so each failure halves the next.
  std::uint64_t count = kMaxBatchVersions;
  for (Version after = span.first; after < span.last;) {
    const HistoryRequest request{.after = after,
                                 .last = std::min(span.last, Version{Number(after) + count}),
                                 .anchor = anchor.version,
                                 .limit_bytes = session.piece_bytes(),
                                 .prove_each = true,
                                 .with_records = with_records};
    const Status status = Probe(session, [&](Source& source, Duration timeout) -> Status {
      TF_ASSIGN(const HistoryBatch batch, source.ReadHistory(request, timeout));
      TF_TRY(CheckHistory(batch, request, anchor));
      after = batch.last().header.version;
      return {};
    });
    if (status.ok()) continue;
    if (status.code() != Code::kCorrupt) break;
    count = (Number(request.last) - Number(after)) / 2;
    if (count == 0) return VersionSpan{request.last, request.last};
  }
  return std::nullopt;
}

std::optional<VersionSpan> FindStartless(SyncSession& session, const Header& anchor,
                                         VersionSpan span, std::span<const Prefix> chunks) {
  const auto read_start = [&](Source& source, Duration timeout, const Header& header) -> Status {
    const Version version = header.version;
    TF_ASSIGN(const AnchoredRecords records, source.ReadRecords({version, version}, timeout));
    TF_TRY(CheckRecords(records, version, header));
    for (const Prefix& prefix : chunks) {
      TF_ASSIGN(const Chunk chunk,
                source.ReadChunk({version, prefix, session.piece_bytes()}, timeout));
      TF_TRY(CheckChunk(chunk, prefix, header));
    }
    return {};
  };
  const auto probe = [&](Version version) {
    return ProbeHead(session, anchor, version, read_start);
  };
  if (span.first >= anchor.version || probe(span.first).code() != Code::kCorrupt)
    return std::nullopt;
  const Result<Version> whole =
      FindFirstWhole({span.first, std::min(Next(span.last), anchor.version)}, probe);
  if (!whole.ok()) return std::nullopt;
  return VersionSpan{span.first, Previous(*whole)};
}

}  // namespace tallyfold::backup
