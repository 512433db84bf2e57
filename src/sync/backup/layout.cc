#include "sync/backup/layout.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

constexpr std::string_view kMagic = "tallyfold-backup";
constexpr std::uint32_t kFormat = 1;
constexpr std::string_view kFolderStart = "backup-";
constexpr std::string_view kHistoryStart = "history-";
constexpr std::size_t kVersionDigits = 20;

// Gives version 0 for anything but digits. Callers check the name by spelling it again.
Version VersionIn(std::string_view name, std::size_t offset) {
  const std::string_view digits = name.substr(std::min(offset, name.size()), kVersionDigits);
  std::uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return Version{number};
}

std::optional<HistoryFile> HistoryFileNamed(std::string_view name) {
  const HistoryFile file{.after = Previous(VersionIn(name, kHistoryStart.size())),
                         .last = VersionIn(name, kHistoryStart.size() + kVersionDigits + 1)};
  if (file.name() != name || file.after >= file.last) return std::nullopt;
  return file;
}

// Gives nothing for a folder that was made, or emptied, just before a crash.
Result<std::optional<Folder>> ReadFolder(Disk& disk, const std::string& directory,
                                         const std::string& name) {
  Folder folder{.name = name, .path = JoinPath(directory, name)};
  TF_ASSIGN(const std::vector<std::string> files, disk.List(folder.path));
  for (const std::string& file : files) {
    if (const auto prefix = PrefixNamed(file)) folder.chunks.push_back(*prefix);
    if (const auto history = HistoryFileNamed(file)) folder.history.push_back(*history);
  }
  std::sort(folder.chunks.begin(), folder.chunks.end());

  const auto has = [&](std::string_view file) { return std::ranges::count(files, file) > 0; };
  folder.finished = has(kManifestFile);
  if (!folder.finished && !has(kPlanFile)) {
    if (folder.chunks.empty() && folder.history.empty() && !has(kRecordsFile)) return std::nullopt;
    return Error(Code::kCorrupt, "{} is missing", folder.PathOf(kManifestFile));
  }

  const std::string path = folder.PathOf(folder.finished ? kManifestFile : kPlanFile);
  TF_ASSIGN(const std::string bytes, ReadCheckedFile(disk, path));
  const Result<Manifest> manifest = DecodeManifest(bytes);
  TF_TRY(manifest.status().During(path));
  folder.manifest = *manifest;
  if (FolderName(manifest->version()) != name) {
    return Error(Code::kMismatch, "{} belongs to {}", path, FolderName(manifest->version()));
  }
  return folder;
}

}  // namespace

std::string EncodeManifest(const Manifest& manifest) {
  std::string out(kMagic);
  PutFixed32(out, kFormat);
  wire::PutCommitted(out, manifest.newest);
  PutVarint(out, Number(manifest.after));
  PutVarint(out, manifest.piece_bytes);
  PutBytes(out, manifest.snapshot ? wire::Encode(*manifest.snapshot) : "");
  return out;
}

Result<Manifest> DecodeManifest(std::string_view bytes) {
  Reader reader(bytes);
  if (reader.ReadRaw(kMagic.size()) != kMagic) reader.Fail();
  const std::uint32_t format = reader.ReadFixed32();
  if (format > kFormat) {
    return Error(Code::kNewerFormat, "the backup has format {}, and this release reads {}", format,
                 kFormat);
  }
  Manifest manifest;
  manifest.newest = wire::ReadCommitted(reader);
  manifest.after = Version{reader.ReadVarint()};
  manifest.piece_bytes = reader.ReadVarint();
  const std::string_view snapshot = reader.ReadBytes();
  if (format != kFormat || manifest.after > manifest.version()) reader.Fail();
  TF_TRY(reader.Finish("backup manifest"));
  if (!snapshot.empty()) {
    TF_ASSIGN(manifest.snapshot, wire::DecodeSnapshotHead(snapshot));
  }
  return manifest;
}

std::string HistoryFile::name() const {
  return fmt::format("{}{:0{}}-{:0{}}", kHistoryStart, Number(Next(after)), kVersionDigits,
                     Number(last), kVersionDigits);
}

std::string Folder::PathOf(std::string_view file) const { return JoinPath(path, file); }

std::string FolderName(Version version) {
  return fmt::format("{}{:0{}}", kFolderStart, Number(version), kVersionDigits);
}

Result<std::vector<Folder>> ReadFolders(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> names, disk.List(directory));
  std::vector<Folder> folders;
  for (const std::string& name : names) {
    if (FolderName(VersionIn(name, kFolderStart.size())) != name) continue;
    TF_ASSIGN(std::optional<Folder> folder, ReadFolder(disk, directory, name));
    if (!folder) continue;
    folders.push_back(*std::move(folder));
    TF_TRY(CheckSameLedger(folders.back().manifest.newest.header,
                           folders.front().manifest.newest.header, folders.back().path));
  }
  return folders;
}

Status CheckNothingIsMissing(const Folder& folder) {
  if (folder.manifest.snapshot) {
    const std::vector<Prefix> missing = Uncovered(Prefix{}, folder.chunks);
    if (!missing.empty()) {
      return Error(Code::kCorrupt, "{} is missing", folder.PathOf(NameOf(missing.front())));
    }
  }
  Version reached = folder.manifest.after;
  for (const HistoryFile& file : folder.history) {
    if (file.after == reached) reached = file.last;
  }
  if (reached != folder.manifest.version()) {
    return Error(Code::kCorrupt, "{}{:0{}}-* is missing", folder.PathOf(kHistoryStart),
                 Number(Next(reached)), kVersionDigits);
  }
  return {};
}

Status RemoveFolder(Disk& disk, const Folder& folder) {
  TF_CHECK(!folder.finished);
  TF_ASSIGN(const std::vector<std::string> files, disk.List(folder.path));
  for (const std::string& file : files) {
    if (file != kPlanFile) TF_TRY(disk.Remove(folder.PathOf(file)));
  }
  TF_TRY(disk.SyncDirectory(folder.path));
  return RemoveAll(disk, folder.path);
}

Status CheckSameLedger(const Header& header, const Header& expected, std::string_view what) {
  if (header.ledger != expected.ledger) {
    return Error(Code::kMismatch, "{} belongs to another ledger", what);
  }
  if (header.validators != expected.validators) {
    return Error(Code::kMismatch, "{} belongs to a ledger with other validators", what);
  }
  return {};
}

}  // namespace tallyfold::backup
