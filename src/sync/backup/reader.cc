#include "sync/backup/reader.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/shortage.h"
#include "base/worker_pool.h"
#include "sync/backup/contents.h"
#include "sync/backup/large_files.h"
#include "sync/backup/parts.h"
#include "sync/checks.h"
#include "sync/chunk_fetch.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

constexpr Duration kShowEvery = std::chrono::milliseconds(250);

template <typename Decode>
auto ReadFile(const Parts& parts, std::string_view name, Decode decode) -> decltype(decode("")) {
  TF_ASSIGN(const std::string bytes, parts.Read(name));
  auto decoded = decode(bytes);
  TF_TRY(decoded.status().During(parts.folder().PathOf(name)));
  return decoded;
}

// Serves a backup's snapshot as a peer would.
class FolderSource final : public Source {
 public:
  FolderSource(const BackupContext& context, const Folder& folder)
      : parts_(context, folder), folder_(folder) {}

  std::string name() const override { return folder_.name(); }

  Result<Chunk> ReadChunk(const ChunkRequest& request, Duration) override {
    const auto after =
        std::ranges::upper_bound(folder_.chunks, request.prefix.bits, {}, &Prefix::bits);
    TF_CHECK(after != folder_.chunks.begin());
    return ReadFile(parts_, NameOf(*std::prev(after)), wire::DecodeChunk);
  }

  // The snapshot's head has its path, so its records are their own anchor.
  Result<AnchoredRecords> ReadRecords(const VersionRequest&, Duration) override {
    return ReadFile(parts_, kRecordsFile, wire::DecodeAnchoredRecords);
  }

  // Files need no lease, and the rest is read from the manifest or by ReadHistory.
  Result<SnapshotHead> Lease(const VersionRequest&, Duration) override { return NotServed(); }
  Status Release(Version, Duration) override { return {}; }
  Result<Offer> Describe(Duration) override { return NotServed(); }
  Result<HistoryBatch> ReadHistory(const HistoryRequest&, Duration) override { return NotServed(); }

 private:
  static Status NotServed() { return Error(Code::kInvalid, "a backup serves only its snapshot"); }

  const Parts parts_;
  const Folder& folder_;
};

SyncOptions WithErrorsPassed(SyncOptions options) {
  options.pool.pass_errors = true;
  return options;
}

// Without the secret key, only the ends of a file are known.
Result<Header> NotedHeader(const Parts& parts, const HistoryFile& file, Version version) {
  if (version != file.after && version != file.last)
    return Error(Code::kDenied, "only the secret key shows version {}", Number(version));
  TF_ASSIGN(const std::string ends, parts.ReadNote(file.name()));
  const std::size_t offset = version == file.after ? 0 : std::min(ends.size(), kHeaderBytes);
  return DecodeHeader(std::string_view(ends).substr(offset, kHeaderBytes));
}

// Gives the result of each file's checksum and label.
std::vector<Status> CheckLabels(const BackupContext& context, const Parts& parts,
                                std::span<const std::string> names) {
  std::vector<Status> results(names.size());
  WorkerPool(*context.runtime, "backup", std::min(parts.store().width(), context.sync.requests))
      .ForEach(names.size(),
               [&](std::size_t index) { results[index] = parts.ReadNote(names[index]).status(); });
  return results;
}

Status CheckLabelsOfLeg(const BackupContext& context, const Parts& parts, const Leg& leg) {
  const std::vector<HistoryFile> files = leg.folder->HistoryBetween(leg.after, leg.last);
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), &HistoryFile::name);
  const std::vector<Status> results = CheckLabels(context, parts, names);
  const auto bad = std::ranges::find_if_not(results, &Status::ok);
  if (bad == results.end()) return {};
  leg.folder->LoseHistoryAfter(files[bad - results.begin()].after, *bad);
  return *bad;
}

Status ProveSnapshot(const BackupContext& context, const Folder& folder) {
  if (const Parts parts(context, folder); !parts.are_readable()) {
    for (const Status& result : CheckLabels(context, parts, folder.SnapshotFiles())) TF_TRY(result);
    return {};
  }
  const Header& header = folder.manifest->snapshot->header;
  BackupSession session = ReadingSession(context, folder);
  TF_TRY(FetchRecords(*session, header.version, header).status());
  return FetchChunks(*session, header, {}, [](const Chunk&) { return Status(); });
}

Result<HistoryBatch> ProveHistoryFile(const Parts& parts, const HistoryFile& file) {
  const Folder& folder = parts.folder();
  const std::string path = folder.PathOf(file.name());
  const auto decode = [&](std::string_view bytes) {
    return wire::DecodePackedHistory(bytes, folder.manifest->with_records);
  };
  TF_ASSIGN(HistoryBatch batch, ReadFile(parts, file.name(), decode));
  const HistoryRequest request{.after = file.after, .last = file.last, .prove_each = true};
  TF_TRY(CheckHistory(batch, request, folder.manifest->newest.header).During(path));
  if (batch.last().header.version != file.last) return Error(Code::kCorrupt, "{} is short", path);
  return batch;
}

// How many of these files, from the first on, to read at once. A large one is read alone.
std::size_t GroupOf(Store& store, const Folder& folder, std::span<const HistoryFile> files,
                    std::size_t width) {
  if (width == 1) return 1;
  const auto is_large = [&](const HistoryFile& file) {
    const Result<std::uint64_t> bytes = store.Size(folder.PathOf(file.name()));
    return !bytes.ok() || *bytes > kOrdinaryFileBytes;
  };
  files = files.first(std::min(width, files.size()));
  return std::max<std::size_t>(std::ranges::find_if(files, is_large) - files.begin(), 1);
}

// Proves the history files that hold any version after `after`, up to `last`, visits them in order,
// and shows progress.
Status ForHistoryFiles(
    const BackupContext& context, const Folder& folder, Version after, Version last,
    const std::function<Status(const HistoryFile&, Result<HistoryBatch>)>& visit) {
  BackupSession session = ReadingSession(context, folder);
  session->meter().Begin(SyncPhase::kHistory, last);
  const std::vector<HistoryFile> wanted = folder.HistoryBetween(after, last);
  const Parts parts(context, folder);
  WorkerPool readers(*context.runtime, "backup",
                     std::min(parts.store().width(), session->requests()));
  for (std::span<const HistoryFile> rest = wanted; !rest.empty();) {
    std::vector<std::optional<Result<HistoryBatch>>> batches(
        GroupOf(parts.store(), folder, rest, readers.width()));
    readers.ForEach(batches.size(), [&](std::size_t index) {
      batches[index].emplace(ProveHistoryFile(parts, rest[index]));
    });
    for (std::optional<Result<HistoryBatch>>& batch : batches) {
      const HistoryFile& file = rest.front();
      TF_TRY(visit(file, *std::move(batch)));
      session->meter().Update(Number(file.last) - Number(file.after),
                              Number(file.last) - Number(after), Number(last) - Number(after));
      rest = rest.subspan(1);
    }
  }
  return {};
}

}  // namespace

BackupSession::BackupSession(const BackupContext& context, Sources sources, SyncOptions options)
    : session_(*context.runtime, std::move(sources), WithErrorsPassed(std::move(options))),
      ended_(context.runtime->NewCondition()) {
  if (!context.show_progress) return;
  auto reporter = TrySpawn(*context.runtime, "progress", [this, &context] {
    std::unique_lock lock(mutex_);
    while (!ended_->WaitUntil(lock, context.runtime->Now() + kShowEvery, [&] { return ending_; })) {
      lock.unlock();
      context.show_progress(session_.progress());
      lock.lock();
    }
  });
  if (reporter.ok()) reporter_ = *std::move(reporter);
}

BackupSession::~BackupSession() {
  const std::lock_guard lock(mutex_);
  ending_ = true;
  ended_->NotifyAll();
}

BackupSession ReadingSession(const BackupContext& context, const Folder& folder) {
  SyncOptions options = context.sync;
  options.requests = RequestsThatFit(options, folder.manifest->piece_bytes);
  // A file that cannot be read now will be no better in a moment.
  options.pool.patience = {};
  return {context, OneSource(std::make_unique<FolderSource>(context, folder)), options};
}

Status CheckManifest(const BackupContext& context, Folder& folder) {
  if (!folder.manifest) return {};
  const Manifest& manifest = *folder.manifest;
  const auto check = [&, &anchor = manifest.newest.header]() -> Status {
    if (manifest.founders && context.learn_succession) {
      Succession succession{*manifest.founders};
      for (const auto& handover : manifest.handovers) succession.handovers.push_back(*handover);
      TF_TRY(context.learn_succession(succession));
    }
    TF_TRY(context.check_certificate(manifest.newest));
    if (const auto& head = manifest.snapshot) {
      TF_TRY(CheckSnapshotHead(*head, head->header.version, anchor));
    }
    if (const auto& head = manifest.genesis) {
      TF_TRY(CheckAnchored(head->header, Version{0}, head->path, anchor));
    }
    return CheckGenesisOf(context, manifest);
  };
  Status status = check().During(folder.PathOf(kManifestFile));
  if (status.code() == Code::kMismatch) return status;
  if (!status.ok()) folder.LoseAll(status);
  return {};
}

Status CheckGenesisOf(const BackupContext& context, const Manifest& manifest) {
  const std::optional<Header> first = manifest.first_header();
  return first && context.check_genesis ? context.check_genesis(*first) : Status();
}

Status CheckSameOpening(const Folder& folder, const std::optional<Header>& opening,
                        std::string_view name) {
  const std::optional<Header> first = folder.manifest->first_header();
  if (!first || !opening || *first == *opening) return {};
  return Error(Code::kMismatch, "{} has another opening state than {}", folder.path, name);
}

Status CheckMayPrecede(const BackupContext& context, const Folder& folder, const Manifest& later,
                       std::string_view name) {
  TF_TRY(CheckSameOpening(folder, later.first_header(), name));
  if (context.gave_up && context.gave_up(later.newest, folder.manifest->newest)) {
    return Error(Code::kMismatch, "{} has a history that {} has gone back on", folder.path, name);
  }
  return {};
}

bool HasOwnCertificate(const BackupContext& context, const Manifest& manifest) {
  return !context.has_own_certificate || context.has_own_certificate(manifest.newest);
}

Status ReadHistory(const BackupContext& context, const Folder& folder, Version after, Version last,
                   const HistoryConsumer& consume) {
  return ForHistoryFiles(context, folder, after, last,
                         [&](const HistoryFile&, Result<HistoryBatch> batch) {
                           return batch.ok() ? consume(*std::move(batch)) : batch.status();
                         });
}

Result<Header> BackedUpHeader(const BackupContext& context, const Folder& folder, Version version) {
  const Manifest& manifest = *folder.manifest;
  if (version == manifest.version()) return manifest.newest.header;
  if (manifest.snapshot && version == manifest.snapshot->header.version) {
    return manifest.snapshot->header;
  }
  const auto file = std::ranges::find_if(folder.history, [&](const HistoryFile& candidate) {
    return candidate.after <= version && version <= candidate.last;
  });
  TF_CHECK(file != folder.history.end());
  const Parts parts(context, folder);
  if (!parts.are_readable()) return NotedHeader(parts, *file, version);
  TF_TRY(RoomToProve(context, folder, *file).status());
  TF_ASSIGN(const HistoryBatch batch, ProveHistoryFile(parts, *file));
  if (version == file->after) return batch.parent;
  return batch.versions[Number(version) - Number(Next(file->after))].header;
}

Status CheckSnapshot(const BackupContext& context, Folder& folder) {
  Status status = ProveSnapshot(context, folder);
  if (!status.ok()) folder.LoseSnapshot(status);
  return status;
}

Status CheckBlocks(const BackupContext& context, const Leg& leg) {
  Folder& folder = *leg.folder;
  if (const Parts parts(context, folder); !parts.are_readable())
    return CheckLabelsOfLeg(context, parts, leg);
  return ForHistoryFiles(context, folder, leg.after, leg.last,
                         [&](const HistoryFile& file, const Result<HistoryBatch>& batch) {
                           if (!batch.ok()) folder.LoseHistoryAfter(file.after, batch.status());
                           return batch.status();
                         });
}

Status CheckLeg(const BackupContext& context, const Route& route, const Leg& leg) {
  TF_TRY(CheckBlocks(context, leg));
  const Folder& before = &leg == route.legs.data() ? *route.start : *std::prev(&leg)->folder;
  const auto check_seam = [&]() -> Status {
    TF_ASSIGN(const Header reached, BackedUpHeader(context, before, leg.after));
    TF_ASSIGN(const Header parent, BackedUpHeader(context, *leg.folder, leg.after));
    if (parent == reached) return {};
    return Error(Code::kMismatch, "{} has another history than {}", leg.folder->path,
                 before.name());
  };
  Status status = check_seam();
  // The later backup was checked against the earlier when it was made.
  if (status.code() == Code::kDenied && !Parts(context, before).are_readable()) return {};
  if (!status.ok()) leg.folder->LoseHistoryAfter(leg.after, status);
  return status;
}

Status CheckRoute(const BackupContext& context, const Route& route) {
  TF_TRY(CheckSnapshot(context, *route.start));
  for (const Leg& leg : route.legs) TF_TRY(CheckLeg(context, route, leg));
  return {};
}

Status CheckFolder(const BackupContext& context, Folder& folder) {
  if (!folder.manifest) return folder.damage;
  if (folder.snapshot_usable) std::ignore = CheckSnapshot(context, folder);
  std::ignore = CheckBlocks(context, {&folder, folder.manifest->after, folder.history_end});
  return folder.damage;
}

}  // namespace tallyfold::backup
