#include "sync/backup/layout.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "disk/checked_pieces.h"
#include "disk/files.h"
#include "disk/salvaging_disk.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

constexpr std::string_view kMagic = "tallyfold-backup";
constexpr std::uint32_t kFirstFormat = 1;
constexpr std::uint32_t kFormatWithGenesis = 2;
constexpr std::uint32_t kFormatWithCut = 3;
constexpr std::uint32_t kFormatWithEras = 4;
constexpr std::uint32_t kNewestFormat = 5;
constexpr std::string_view kHalfWrittenEnd = ".new";
constexpr std::string_view kFolderStart = "backup-";
constexpr std::string_view kDraftFolder = "backup.new";
constexpr std::string_view kHistoryStart = "history-";
constexpr std::size_t kVersionDigits = 20;

// A manifest is written in the lowest format that can hold it.
std::uint32_t FormatOf(const Manifest& manifest) {
  if (manifest.founders) return kNewestFormat;
  if (manifest.source_had_eras) return kFormatWithEras;
  if (manifest.cut_at) return kFormatWithCut;
  return manifest.genesis || manifest.with_records ? kFormatWithGenesis : kFirstFormat;
}

// Gives 0 for anything but digits. Callers check the name by spelling it again.
std::uint64_t NumberIn(std::string_view name, std::size_t offset) {
  const std::string_view digits = name.substr(std::min(offset, name.size()), kVersionDigits);
  std::uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return number;
}

Version VersionIn(std::string_view name, std::size_t offset) {
  return Version{NumberIn(name, offset)};
}

std::optional<HistoryFile> HistoryFileNamed(std::string_view name) {
  const HistoryFile file{.after = Previous(VersionIn(name, kHistoryStart.size())),
                         .last = VersionIn(name, kHistoryStart.size() + kVersionDigits + 1)};
  if (file.name() != name || file.after >= file.last) return std::nullopt;
  return file;
}

bool IsContents(std::string_view name) {
  return name == kRecordsFile || PrefixNamed(name) || HistoryFileNamed(name);
}

bool IsHalfWritten(std::string_view name) {
  if (!name.ends_with(kHalfWrittenEnd)) return false;
  name.remove_suffix(kHalfWrittenEnd.size());
  return name == kPlanFile || name == kManifestFile || IsContents(name);
}

Result<Manifest> ReadManifest(Disk& disk, const Folder& folder) {
  const std::string path = folder.PathOf(folder.finished ? kManifestFile : kPlanFile);
  const Result<std::string> bytes = ReadCheckedFile(disk, path);
  if (bytes.status().code() == Code::kNotFound) return Missing(path);
  TF_TRY(DamageIfLasting(disk, path, bytes.status()));
  Result<Manifest> manifest = DecodeManifest(*bytes);
  TF_TRY(manifest.status().During(path));
  if (manifest->version() != folder.version) {
    return Error(Code::kMismatch, "{} belongs to {}", path, FolderName(manifest->version()));
  }
  return manifest;
}

std::string DraftBeside(const Folder& folder) {
  return JoinPath(ParentOf(folder.path), kDraftFolder);
}

Status RemoveDraft(Disk& disk, const std::string& draft) {
  if (disk.Stat(draft).status().code() == Code::kNotFound) return {};
  TF_TRY(RemoveOwnFiles(
      disk, draft, [](std::string_view name) { return name == kPlanFile || IsHalfWritten(name); }));
  return RemoveIfEmpty(disk, draft);
}

// Two runs cut their files differently, and their folders may have been copied into one. Whatever
// checks or restores a backup must see the same files.
void PassOverOverlaps(Folder& folder) {
  std::sort(folder.chunks.begin(), folder.chunks.end());
  for (const Prefix& chunk : std::exchange(folder.chunks, {})) {
    if (folder.chunks.empty() || !folder.chunks.back().Contains(chunk.bits))
      folder.chunks.push_back(chunk);
  }
  Version reached = folder.manifest->after;
  for (const HistoryFile& file : std::exchange(folder.history, {})) {
    if (file.after >= reached) reached = folder.history.emplace_back(file).last;
  }
}

void NoteMissingFiles(Folder& folder, bool has_records) {
  const Manifest& manifest = *folder.manifest;
  if (manifest.snapshot) {
    const std::vector<Prefix> missing = Uncovered(Prefix{}, folder.chunks);
    if (!missing.empty()) folder.LoseSnapshot(Missing(folder.PathOf(NameOf(missing.front()))));
    if (!has_records) folder.LoseSnapshot(Missing(folder.PathOf(kRecordsFile)));
  }
  Version reached = manifest.after;
  for (const HistoryFile& file : folder.history) {
    if (file.after == reached) reached = file.last;
  }
  if (reached >= folder.history_end) return;
  folder.LoseHistoryAfter(reached, Missing(fmt::format("{}{:0{}}-*", folder.PathOf(kHistoryStart),
                                                       Number(Next(reached)), kVersionDigits)));
}

}  // namespace

std::string EncodeManifest(const Manifest& manifest) {
  std::string out(kMagic);
  PutFixed32(out, FormatOf(manifest));
  wire::PutCommitted(out, manifest.newest);
  PutVarint(out, Number(manifest.after));
  PutVarint(out, manifest.piece_bytes);
  PutBytes(out, manifest.snapshot ? wire::Encode(*manifest.snapshot) : "");
  if (FormatOf(manifest) == kFirstFormat) return out;
  PutBytes(out, manifest.genesis ? wire::Encode(*manifest.genesis) : "");
  PutByte(out, manifest.with_records);
  if (FormatOf(manifest) >= kFormatWithEras) PutByte(out, manifest.cut_at.has_value());
  if (manifest.cut_at) PutVarint(out, Number(*manifest.cut_at));
  if (!manifest.founders) return out;
  PutByte(out, manifest.source_had_eras);
  PutHash(out, *manifest.founders);
  PutVarint(out, manifest.handovers.size());
  for (const auto& handover : manifest.handovers) PutBytes(out, *handover);
  return out;
}

Result<Manifest> DecodeManifest(std::string_view bytes) {
  Reader reader(bytes);
  if (reader.ReadRaw(kMagic.size()) != kMagic) reader.Fail();
  const std::uint32_t format = reader.ReadFixed32();
  if (format > kNewestFormat) {
    return Error(Code::kNewerFormat, "the backup has format {}, and this release reads {}", format,
                 kNewestFormat);
  }
  Manifest manifest;
  manifest.newest = wire::ReadCommitted(reader);
  manifest.after = Version{reader.ReadVarint()};
  manifest.piece_bytes = reader.ReadVarint();
  const std::string_view snapshot = reader.ReadBytes();
  std::string_view genesis;
  if (format > kFirstFormat) {
    genesis = reader.ReadBytes();
    manifest.with_records = reader.ReadBool();
  }
  if (format == kFormatWithGenesis && genesis.empty() && !manifest.with_records) reader.Fail();
  manifest.source_had_eras = format == kFormatWithEras;
  if (format >= kFormatWithEras ? reader.ReadBool() : format == kFormatWithCut) {
    manifest.cut_at = Version{reader.ReadVarint()};
    if (manifest.cut_at < manifest.after || manifest.cut_at >= manifest.version()) reader.Fail();
  }
  if (format == kNewestFormat) {
    manifest.source_had_eras = reader.ReadBool();
    manifest.founders = reader.ReadHash();
    for (std::size_t left = reader.ReadCount(); left > 0 && reader.ok(); --left) {
      manifest.handovers.push_back(std::make_shared<const std::string>(reader.ReadBytes()));
    }
  }
  if (format < kFirstFormat || manifest.after > manifest.version()) reader.Fail();
  TF_TRY(reader.Finish("backup manifest"));
  if (!snapshot.empty()) {
    TF_ASSIGN(manifest.snapshot, wire::DecodeSnapshotHead(snapshot));
  }
  if (!genesis.empty()) {
    TF_ASSIGN(manifest.genesis, wire::DecodeSnapshotHead(genesis));
  }
  return manifest;
}

std::optional<Header> Manifest::first_header() const {
  if (genesis) return genesis->header;
  if (snapshot && snapshot->header.version == Version{0}) return snapshot->header;
  return std::nullopt;
}

std::string HistoryFile::name() const {
  return fmt::format("{}{:0{}}-{:0{}}", kHistoryStart, Number(Next(after)), kVersionDigits,
                     Number(last), kVersionDigits);
}

Version Folder::newest_saved() const {
  if (!manifest || !manifest->cut_at) return version;
  return std::max(*manifest->cut_at,
                  manifest->snapshot ? manifest->snapshot->header.version : Version{0});
}

std::string Folder::name() const { return FolderName(version, number); }

std::string Folder::PathOf(std::string_view file) const { return JoinPath(path, file); }

std::vector<std::string> Folder::SnapshotFiles() const {
  if (!manifest || !manifest->snapshot) return {};
  std::vector<std::string> names = {std::string(kRecordsFile)};
  for (const Prefix& prefix : chunks) names.push_back(NameOf(prefix));
  return names;
}

void Folder::LoseSnapshot(const Status& cause) {
  if (damage.ok()) damage = cause;
  snapshot_usable = false;
}

void Folder::LoseHistoryAfter(Version last_good, const Status& cause) {
  if (damage.ok()) damage = cause;
  history_end = std::min(history_end, last_good);
}

void Folder::LoseAll(const Status& cause) {
  LoseSnapshot(cause);
  LoseHistoryAfter(Version{0}, cause);
  manifest.reset();
}

std::string FolderName(Version version, std::uint64_t number) {
  return fmt::format("{}{:0{}}{}", kFolderStart, Number(version), kVersionDigits,
                     number > 1 ? fmt::format("-{}", number) : "");
}

// One bad write is no reason to end a run that may have taken hours.
Status WriteFile(Disk& disk, const std::string& path, std::string_view contents) {
  const Status written = WriteCheckedFile(disk, path, contents);
  return written.code() == Code::kIo ? WriteCheckedFile(disk, path, contents) : written;
}

Status DamageIfLasting(Disk& disk, const std::string& path, const Status& error) {
  if (error.code() != Code::kIo || !NeighbourReads(disk, path)) return error;
  for (int tries = 0; tries < 2; ++tries) {
    const Result<std::unique_ptr<File>> file = disk.Open(path, OpenMode::kRead);
    const Status read =
        file.ok() ? ReadCheckedPieces(**file, [](std::string_view) {}) : file.status();
    if (read.code() != Code::kIo || !NeighbourReads(disk, path)) return error;
  }
  return {Code::kCorrupt, error.message()};
}

Status Missing(std::string_view path) { return Error(Code::kCorrupt, "{} is missing", path); }

bool ReadFolder(Disk& disk, Folder& folder) {
  folder = {.version = folder.version, .number = folder.number, .path = folder.path};
  const Result<std::vector<std::string>> files = disk.List(folder.path);
  const auto has = [&](std::string_view file) {
    return files.ok() && std::ranges::count(*files, file) > 0;
  };
  // Only a plan shows that a backup never finished, so that nobody has relied on it.
  folder.finished = has(kManifestFile) || !has(kPlanFile);
  if (!files.ok()) {
    folder.LoseAll(files.status());
    return true;
  }
  if (!has(kManifestFile) && !has(kPlanFile) && std::ranges::none_of(*files, IsContents)) {
    return false;
  }
  for (const std::string& file : *files) {
    if (const auto prefix = PrefixNamed(file)) folder.chunks.push_back(*prefix);
    if (const auto history = HistoryFileNamed(file)) folder.history.push_back(*history);
  }

  Result<Manifest> manifest = ReadManifest(disk, folder);
  if (!manifest.ok()) {
    folder.LoseAll(manifest.status());
    return true;
  }
  folder.manifest = *std::move(manifest);
  folder.snapshot_usable = folder.manifest->snapshot.has_value();
  folder.history_end = folder.manifest->cut_at.value_or(folder.version);
  PassOverOverlaps(folder);
  NoteMissingFiles(folder, has(kRecordsFile));
  return true;
}

Result<std::vector<Folder>> ReadFolders(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> names, disk.List(directory));
  std::vector<Folder> folders;
  std::vector<Folder> emptied;
  std::optional<Identity> first;
  std::map<std::string_view, std::shared_ptr<const std::string>> handovers;
  for (const std::string& name : names) {
    const std::uint64_t number = NumberIn(name, kFolderStart.size() + kVersionDigits + 1);
    Folder folder{.version = VersionIn(name, kFolderStart.size()),
                  .number = std::max<std::uint64_t>(number, 1),
                  .path = JoinPath(directory, name)};
    if (folder.name() != name) continue;
    if (!ReadFolder(disk, folder)) {
      emptied.push_back(std::move(folder));
      continue;
    }
    if (folder.manifest) {
      if (!first) first = folder.manifest->identity();
      TF_TRY(CheckSameLedger(folder.manifest->identity(), *first, folder.path));
      for (auto& handover : folder.manifest->handovers)
        handover = handovers.try_emplace(*handover, handover).first->second;
    }
    folders.push_back(std::move(folder));
  }
  const auto place = [](const Folder& folder) { return std::pair(folder.version, folder.number); };
  std::erase_if(emptied, [&](const Folder& empty) {
    return std::ranges::any_of(folders, [&](const Folder& other) {
      return other.finished && place(other) > place(empty);
    });
  });
  for (const Folder& empty : emptied)
    folders.emplace_back(empty).LoseAll(Missing(empty.PathOf(kManifestFile)));
  std::ranges::sort(folders, {}, place);
  return folders;
}

std::uint64_t BytesOf(Disk& disk, const Folder& folder) {
  const Result<std::vector<std::string>> names = disk.List(folder.path);
  if (!names.ok()) return 0;
  std::uint64_t total = 0;
  for (const std::string& name : *names) {
    // A backup that is being written renames its files.
    const Result<std::unique_ptr<File>> file = disk.Open(folder.PathOf(name), OpenMode::kRead);
    const Result<std::uint64_t> bytes = file.ok() ? (*file)->Size() : file.status();
    if (bytes.ok()) total += *bytes;
  }
  return total;
}

Status MakeFolder(Disk& disk, const Folder& folder) {
  const std::string plan = EncodeManifest(*folder.manifest);
  if (disk.Stat(folder.path).ok()) return WriteFile(disk, folder.PathOf(kPlanFile), plan);
  const std::string draft = DraftBeside(folder);
  TF_TRY(CreateDirectories(disk, draft));
  TF_TRY(WriteFile(disk, JoinPath(draft, kPlanFile), plan));
  TF_TRY(disk.Rename(draft, folder.path));
  return disk.SyncDirectory(ParentOf(draft));
}

Status RemoveFolder(Disk& disk, const Folder& folder) {
  TF_CHECK(!folder.finished);
  TF_TRY(RemoveHalfWritten(disk, folder));
  TF_TRY(RemoveOwnFiles(disk, folder.path, IsContents));
  // Other people's files keep their place.
  TF_ASSIGN(const std::vector<std::string> left, disk.List(folder.path));
  if (left.size() > 1) return RemoveFile(disk, folder.PathOf(kPlanFile));
  const std::string draft = DraftBeside(folder);
  TF_TRY(RemoveDraft(disk, draft));
  TF_TRY(disk.Rename(folder.path, draft));
  TF_TRY(disk.SyncDirectory(ParentOf(draft)));
  return RemoveDraft(disk, draft);
}

Result<std::string> SetAside(Disk& disk, const Folder& folder) {
  TF_CHECK(!folder.finished);
  const std::string directory = ParentOf(folder.path);
  for (std::uint64_t number = 1;; ++number) {
    std::string path = JoinPath(directory, "given-up-" + FolderName(folder.version, number));
    const Status taken = disk.Stat(path).status();
    if (taken.ok()) continue;
    if (taken.code() != Code::kNotFound) return taken;
    TF_TRY(disk.Rename(folder.path, path));
    TF_TRY(disk.SyncDirectory(directory));
    return path;
  }
}

// The manifest takes effect in one step. What a crash leaves beside it is ignored.
Status CutShort(Disk& disk, Folder& folder) {
  Manifest manifest = *folder.manifest;
  if (!folder.snapshot_usable) manifest.snapshot.reset();
  if (folder.history_end < folder.version) manifest.cut_at = folder.history_end;
  TF_TRY(WriteCheckedFile(disk, folder.PathOf(kManifestFile), EncodeManifest(manifest)));
  TF_TRY(RemoveOwnFiles(disk, folder.path, [&](std::string_view name) {
    const bool of_snapshot = name == kRecordsFile || PrefixNamed(name);
    return name == kPlanFile || IsHalfWritten(name) || (of_snapshot && !manifest.snapshot);
  }));
  return ReadFolder(disk, folder) ? folder.damage : Missing(folder.PathOf(kManifestFile));
}

Status RemoveHalfWritten(Disk& disk, const Folder& folder) {
  return RemoveOwnFiles(disk, folder.path, IsHalfWritten);
}

Status CheckSameLedger(const Identity& found, const Identity& expected, std::string_view what) {
  if (found.ledger != expected.ledger) {
    return Error(Code::kMismatch, "{} belongs to another ledger", what);
  }
  if (found.validators != expected.validators) {
    return Error(Code::kMismatch, "{} belongs to a ledger with other validators", what);
  }
  return {};
}

}  // namespace tallyfold::backup
