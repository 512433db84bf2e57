#include "upgrade/backup_source.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "sync/engine_source.h"
#include "upgrade/archives.h"

namespace tallyfold {
namespace {

// The seam is a header that both have. It stands for all the versions before it, so the archive
// proves those up to the seam, and the newer source proves the rest of the way.
class JoinedSource final : public Source {
 public:
  JoinedSource(std::unique_ptr<Source> newer, std::unique_ptr<Engine> archive, const Header& seam,
               std::optional<ReplyRoom> room)
      : newer_(std::move(newer)),
        archive_(std::move(archive)),
        older_(newer_->name(), *archive_, room),
        seam_(seam) {}

  std::string name() const override { return newer_->name(); }
  Status Release(Version /*version*/, Duration /*timeout*/) override { return {}; }

  Result<Offer> Describe(Duration timeout) override {
    TF_ASSIGN(Offer offer, newer_->Describe(timeout));
    TF_ASSIGN(const Offer archived, older_.Describe(timeout));
    const HistoryMap own = offer.map();
    const HistoryMap other = archived.map();
    const VersionSpan above{Next(seam_.version), Version{UINT64_MAX}};
    offer.holes.clear();
    const auto add = [&](const Hole& hole, const std::vector<VersionSpan>& given) {
      std::vector<VersionSpan> left{hole.versions};
      for (const VersionSpan& span : given) left = Without(left, span);
      for (const VersionSpan& span : left) offer.holes.push_back({span, hole.kind, hole.may_close});
    };
    for (const Hole& hole : own.holes) {
      // Only the archive can tell of what lies below all that the newer source holds.
      if (hole.versions.last >= own.held.front().first) add(hole, Without(other.Readable(), above));
    }
    std::vector<VersionSpan> given = own.Readable();
    given.push_back(above);
    for (const Hole& hole : other.holes) add(hole, given);
    std::vector<VersionSpan> spans = own.held;
    for (const auto& [first, last] : other.held) {
      if (first < seam_.version) spans.push_back({first, std::min(last, seam_.version)});
    }
    std::ranges::sort(spans, {}, &VersionSpan::first);
    offer.older.clear();
    for (const VersionSpan& span : spans) {
      if (offer.older.empty() || offer.older.back().last < span.first) offer.older.push_back(span);
      offer.older.back().last = std::max(offer.older.back().last, span.last);
    }
    offer.floor = offer.older.back().first;
    offer.older.pop_back();
    return offer;
  }

  Result<SnapshotHead> Lease(const VersionRequest& request, Duration timeout) override {
    if (auto own = newer_->Lease(request, timeout); Stands(own, request.version)) return own;
    TF_ASSIGN(SnapshotHead head, older_.Lease({request.version, Near(request.anchor)}, timeout));
    TF_TRY(Extend(head.header, head.path, request.anchor, timeout));
    return head;
  }

  Result<Chunk> ReadChunk(const ChunkRequest& request, Duration timeout) override {
    if (auto own = newer_->ReadChunk(request, timeout); Stands(own, request.version)) return own;
    return older_.ReadChunk(request, timeout);
  }

  Result<HistoryBatch> ReadHistory(const HistoryRequest& request, Duration timeout) override {
    if (auto own = newer_->ReadHistory(request, timeout); Stands(own, Next(request.after)))
      return own;
    HistoryRequest near = request;
    near.last = Near(request.last);
    near.anchor = Near(request.anchor);
    TF_ASSIGN(HistoryBatch batch, older_.ReadHistory(near, timeout));
    for (HistoryVersion& version : batch.versions) {
      if (request.prove_each || &version == &batch.last())
        TF_TRY(Extend(version.header, version.path, request.anchor, timeout));
    }
    return batch;
  }

  Result<AnchoredRecords> ReadRecords(const VersionRequest& request, Duration timeout) override {
    if (auto own = newer_->ReadRecords(request, timeout); Stands(own, request.version)) return own;
    TF_ASSIGN(AnchoredRecords records,
              older_.ReadRecords({request.version, Near(request.anchor)}, timeout));
    TF_TRY(Extend(records.version.header, records.path, request.anchor, timeout));
    return records;
  }

  Result<std::string> ReadLandmarks(Version anchor, Duration timeout) override {
    return newer_->ReadLandmarks(anchor, timeout);
  }

 private:
  // Whether the newer source's answer about this version is the last word.
  template <typename Answer>
  bool Stands(const Result<Answer>& answer, Version version) const {
    const Code code = answer.status().code();
    return version > seam_.version || (code != Code::kPruned && code != Code::kUnavailable);
  }

  Version Near(Version version) const { return std::min(version, seam_.version); }

  // Turns a header's path under Near(anchor) into its path under the anchor.
  Status Extend(const Header& header, AnchorPath& path, Version anchor, Duration timeout) {
    if (anchor <= seam_.version) return {};
    TF_ASSIGN(const SnapshotHead seam, newer_->Lease({seam_.version, anchor}, timeout));
    if (header == seam_) {
      path = seam.path;
      return {};
    }
    TF_ASSIGN(const SnapshotHead end, newer_->Lease({anchor, anchor}, timeout));
    const NextLeaf next{seam_.accumulator_size, HeaderLeafHash(seam_), seam.path};
    TF_ASSIGN(path,
              ExtendInclusion(header.accumulator_size, path, next, end.header.accumulator_size));
    return {};
  }

  const std::unique_ptr<Source> newer_;
  const std::unique_ptr<Engine> archive_;
  EngineSource older_;
  const Header seam_;
};

Result<Header> FindSeam(Source& newer, const Engine& archive) {
  TF_ASSIGN(const Offer offer, newer.Describe({}));
  for (const std::vector<VersionSpan> spans = offer.spans();
       const VersionSpan& span : spans | std::views::reverse) {
    const Result<Header> archived = archive.HeaderAt(span.first);
    if (!archived.ok()) continue;
    TF_ASSIGN(const SnapshotHead own, newer.Lease({span.first, span.first}, {}));
    if (own.header == *archived) return own.header;
  }
  return Error(Code::kMismatch, "they have no header in common");
}

}  // namespace

std::unique_ptr<Source> WithArchives(std::unique_ptr<Source> own, const EngineOptions& options,
                                     Disk& disk, Runtime& runtime, std::optional<ReplyRoom> room) {
  const auto archives = FindArchives(disk, options.directory);
  if (options.set_aside_through || !archives.ok()) return own;
  EngineOptions level = ArchiveOptions(options);
  for (const FoundArchive& archive : *archives) {
    level.directory = archive.directory;
    Result<std::unique_ptr<Engine>> reader = Engine::OpenReadOnly(level, disk, runtime);
    const Result<Header> seam = reader.ok() ? FindSeam(*own, **reader) : reader.status();
    if (seam.ok()) {
      own = std::make_unique<JoinedSource>(std::move(own), *std::move(reader), *seam, room);
    } else {
      runtime.Log(Severity::kWarning,
                  seam.status().During("backup: doing without " + archive.directory).message());
    }
  }
  return own;
}

}  // namespace tallyfold
