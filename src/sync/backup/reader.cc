#include "sync/backup/reader.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "sync/checks.h"
#include "sync/chunk_fetch.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

constexpr Duration kShowEvery = std::chrono::milliseconds(250);

template <typename T>
Result<T> ReadFile(Disk& disk, const std::string& path, Result<T> (*decode)(std::string_view)) {
  const Result<std::string> bytes = ReadCheckedFile(disk, path);
  if (bytes.status().code() == Code::kNotFound) return Error(Code::kCorrupt, "{} is missing", path);
  TF_TRY(bytes.status());
  Result<T> decoded = decode(*bytes);
  TF_TRY(decoded.status().During(path));
  return decoded;
}

// Serves a backup's snapshot as a peer would.
class FolderSource final : public Source {
 public:
  FolderSource(Disk& disk, const Folder& folder) : disk_(disk), folder_(folder) {}

  std::string name() const override { return folder_.name; }

  Result<Chunk> ReadChunk(const ChunkRequest& request, Duration) override {
    const auto after =
        std::ranges::upper_bound(folder_.chunks, request.prefix.bits, {}, &Prefix::bits);
    TF_CHECK(after != folder_.chunks.begin());
    return ReadFile(disk_, folder_.PathOf(NameOf(*std::prev(after))), wire::DecodeChunk);
  }

  // The snapshot's head has its path, so its records are their own anchor.
  Result<AnchoredRecords> ReadRecords(const VersionRequest&, Duration) override {
    return ReadFile(disk_, folder_.PathOf(kRecordsFile), wire::DecodeAnchoredRecords);
  }

  // Files need no lease, and the rest is read from the manifest or by ReadHistory.
  Result<SnapshotHead> Lease(const VersionRequest&, Duration) override { return NotServed(); }
  Status Release(Version, Duration) override { return {}; }
  Result<Offer> Describe(Duration) override { return NotServed(); }
  Result<HistoryBatch> ReadHistory(const HistoryRequest&, Duration) override { return NotServed(); }

 private:
  static Status NotServed() { return Error(Code::kInvalid, "a backup serves only its snapshot"); }

  Disk& disk_;
  const Folder& folder_;
};

SyncOptions WithErrorsPassed(SyncOptions options) {
  options.pool.pass_errors = true;
  return options;
}

Result<std::uint64_t> BytesOf(Disk& disk, const Folder& folder) {
  TF_ASSIGN(const std::vector<std::string> files, disk.List(folder.path));
  std::uint64_t total = 0;
  for (const std::string& name : files) {
    const Result<std::unique_ptr<File>> file = disk.Open(folder.PathOf(name), OpenMode::kRead);
    // A backup that is being written renames its files.
    if (file.status().code() == Code::kNotFound) continue;
    TF_TRY(file.status());
    TF_ASSIGN(const std::uint64_t bytes, (*file)->Size());
    total += bytes;
  }
  return total;
}

}  // namespace

BackupSession::BackupSession(const BackupContext& context, Sources sources, SyncOptions options)
    : session_(*context.runtime, std::move(sources), WithErrorsPassed(options)),
      ended_(context.runtime->NewCondition()) {
  if (!context.show_progress) return;
  reporter_ = context.runtime->Spawn("progress", [this, &context] {
    std::unique_lock lock(mutex_);
    while (!ended_->WaitUntil(lock, context.runtime->Now() + kShowEvery, [&] { return ending_; })) {
      lock.unlock();
      context.show_progress(session_.progress());
      lock.lock();
    }
  });
}

BackupSession::~BackupSession() {
  const std::lock_guard lock(mutex_);
  ending_ = true;
  ended_->NotifyAll();
}

BackupSession ReadingSession(const BackupContext& context, const Folder& folder) {
  SyncOptions options = context.sync;
  options.requests = RequestsThatFit(options, folder.manifest.piece_bytes);
  // A file that cannot be read now will be no better in a moment.
  options.pool.patience = {};
  return {context, OneSource(std::make_unique<FolderSource>(*context.disk, folder)), options};
}

Status CheckManifest(const BackupContext& context, const Folder& folder) {
  const Manifest& manifest = folder.manifest;
  Status status = context.check_certificate(manifest.newest);
  if (status.ok() && manifest.snapshot) {
    status = CheckSnapshotHead(*manifest.snapshot, manifest.snapshot->header.version,
                               manifest.newest.header);
  }
  TF_TRY(status.During(folder.PathOf(kManifestFile)));
  return CheckNothingIsMissing(folder);
}

Status ReadHistory(const BackupContext& context, const Folder& folder, Version after, Version last,
                   const HistoryConsumer& consume) {
  BackupSession session = ReadingSession(context, folder);
  session->meter().Begin(SyncPhase::kHistory, last);
  for (const HistoryFile& file : folder.history) {
    if (file.last <= after || file.after >= last) continue;
    const std::string path = folder.PathOf(file.name());
    TF_ASSIGN(HistoryBatch batch, ReadFile(*context.disk, path, wire::DecodeHistoryBatch));
    const HistoryRequest request{.after = file.after, .last = file.last, .prove_each = true};
    TF_TRY(CheckHistory(batch, request, folder.manifest.newest.header).During(path));
    if (batch.last().header.version != file.last) return Error(Code::kCorrupt, "{} is short", path);
    TF_TRY(consume(std::move(batch)));
    session->meter().Update(Number(file.last) - Number(file.after),
                            Number(file.last) - Number(after), Number(last) - Number(after));
  }
  return {};
}

Result<Header> BackedUpHeader(const BackupContext& context, const Folder& folder, Version version) {
  const Manifest& manifest = folder.manifest;
  if (version == manifest.version()) return manifest.newest.header;
  if (manifest.snapshot && version == manifest.snapshot->header.version) {
    return manifest.snapshot->header;
  }
  Header header;
  TF_TRY(ReadHistory(context, folder, Previous(version), version, [&](const HistoryBatch& batch) {
    header = batch.versions[Number(version) - Number(Next(batch.parent.version))].header;
    return Status();
  }));
  return header;
}

Status VerifyFolder(const BackupContext& context, const Folder& folder, const Folder* previous) {
  const Manifest& manifest = folder.manifest;
  TF_TRY(CheckManifest(context, folder));
  if (manifest.snapshot) {
    const Header& header = manifest.snapshot->header;
    BackupSession session = ReadingSession(context, folder);
    TF_TRY(FetchRecords(*session, header.version, header).status());
    TF_TRY(FetchChunks(*session, header, {}, [](const Chunk&) { return Status(); }));
  }
  return ReadHistory(context, folder, manifest.after, manifest.version(), [&](const auto& batch) {
    if (previous == nullptr || batch.parent.version != previous->manifest.version() ||
        batch.parent == previous->manifest.newest.header) {
      return Status();
    }
    return Error(Code::kMismatch, "{} has another history than {}", folder.path, previous->name);
  });
}

Result<std::vector<BackupSummary>> Summarize(Disk& disk, const std::vector<Folder>& folders) {
  std::vector<BackupSummary> summaries;
  for (const Folder& folder : folders) {
    const Manifest& manifest = folder.manifest;
    BackupSummary summary{
        .name = folder.name, .finished = folder.finished, .newest = manifest.newest.header};
    if (manifest.snapshot) summary.snapshot = manifest.snapshot->header.version;
    if (!summaries.empty() && summaries.back().finished &&
        summaries.back().newest.version == manifest.after) {
      summary.oldest = summaries.back().oldest;
    } else if (summary.snapshot) {
      summary.oldest = *summary.snapshot;
    } else {
      return Error(Code::kCorrupt, "{} needs {}, which is missing", folder.path,
                   FolderName(manifest.after));
    }
    TF_ASSIGN(summary.bytes, BytesOf(disk, folder));
    summaries.push_back(std::move(summary));
  }
  return summaries;
}

}  // namespace tallyfold::backup

namespace tallyfold {

Result<std::vector<BackupSummary>> ListBackups(const BackupContext& context) {
  TF_ASSIGN(const auto folders, backup::ReadFolders(*context.disk, context.directory));
  return backup::Summarize(*context.disk, folders);
}

Result<std::vector<BackupSummary>> VerifyBackups(const BackupContext& context) {
  TF_ASSIGN(const auto folders, backup::ReadFolders(*context.disk, context.directory));
  TF_ASSIGN(auto summaries, backup::Summarize(*context.disk, folders));
  const backup::Folder* previous = nullptr;
  for (const backup::Folder& folder : folders) {
    if (!folder.finished) continue;
    TF_TRY(backup::VerifyFolder(context, folder, previous));
    previous = &folder;
  }
  if (previous == nullptr) {
    return Error(Code::kNotFound, "{} holds no finished backup", context.directory);
  }
  return summaries;
}

}  // namespace tallyfold
