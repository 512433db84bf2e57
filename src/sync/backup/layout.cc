#include "sync/backup/layout.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "base/worker_pool.h"
#include "disk/files.h"
#include "sync/backup/contents.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

constexpr std::string_view kMagic = "tallyfold-backup";
constexpr std::uint32_t kFirstFormat = 1;
constexpr std::uint32_t kFormatWithGenesis = 2;
constexpr std::uint32_t kFormatWithCut = 3;
constexpr std::uint32_t kFormatWithEras = 4;
constexpr std::uint32_t kFormatWithFounders = 5;
constexpr std::uint32_t kNewestFormat = 6;
constexpr std::string_view kHalfWrittenEnd = ".new";
constexpr std::string_view kFolderStart = "backup-";
constexpr std::string_view kHistoryStart = "history-";
constexpr std::size_t kVersionDigits = 20;

// A manifest is written in the lowest format that can hold it.
std::uint32_t FormatOf(const Manifest& manifest) {
  if (manifest.packed) return kNewestFormat;
  if (manifest.founders) return kFormatWithFounders;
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

Result<Manifest> ReadManifest(Store& store, Folder& folder) {
  const std::string path = folder.PathOf(folder.finished ? kManifestFile : kPlanFile);
  TF_ASSIGN(const std::string bytes, ReadContents(store, path));
  folder.given_up = bytes == kGivenUpManifest;
  Result<Manifest> manifest = DecodeManifest(bytes);
  TF_TRY(manifest.status().During(path));
  if (manifest->version() != folder.version) {
    return Error(Code::kMismatch, "{} belongs to {}", path, FolderName(manifest->version()));
  }
  return manifest;
}

// The files that lead furthest from `start`, each beginning where the one before it ends.
std::vector<HistoryFile> LongestChain(const std::vector<HistoryFile>& ascending, Version start) {
  std::map<Version, Version> reached_from;
  for (const HistoryFile& file : ascending) {
    if (file.after == start || reached_from.contains(file.after))
      reached_from.try_emplace(file.last, file.after);
  }
  std::vector<HistoryFile> chain;
  Version end = reached_from.empty() ? start : reached_from.rbegin()->first;
  while (end != start) end = chain.emplace_back(HistoryFile{reached_from[end], end}).after;
  std::ranges::reverse(chain);
  return chain;
}

// Two runs cut their files differently. Both may have written to a bucket, or their folders may
// have been copied into one. Whatever checks or restores a backup must see the same files.
void PassOverOverlaps(Folder& folder) {
  std::sort(folder.chunks.begin(), folder.chunks.end());
  for (const Prefix& chunk : std::exchange(folder.chunks, {})) {
    if (folder.chunks.empty() || !folder.chunks.back().Contains(chunk.bits))
      folder.chunks.push_back(chunk);
  }
  const Version start = folder.manifest->after;
  const std::vector<HistoryFile> all =
      std::exchange(folder.history, LongestChain(folder.history, start));
  Version reached = folder.history.empty() ? start : folder.history.back().last;
  for (const HistoryFile& file : all) {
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
  if (FormatOf(manifest) < kFormatWithFounders) return out;
  PutByte(out, manifest.source_had_eras);
  if (manifest.packed) {
    PutBytes(out, manifest.recipient);
    PutByte(out, manifest.founders.has_value());
  }
  if (!manifest.founders) return out;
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
  if (format >= kFormatWithFounders) manifest.source_had_eras = reader.ReadBool();
  manifest.packed = format == kNewestFormat;
  if (manifest.packed) manifest.recipient = reader.ReadBytes();
  if (manifest.recipient.size() > sizeof(Hash)) reader.Fail();
  if (manifest.packed ? reader.ReadBool() : format == kFormatWithFounders) {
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

std::vector<HistoryFile> Folder::HistoryBetween(Version after, Version last) const {
  std::vector<HistoryFile> files = history;
  std::erase_if(files,
                [&](const HistoryFile& file) { return file.last <= after || file.after >= last; });
  return files;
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

std::optional<Folder> FolderAt(std::string path) {
  const std::string name = path.substr(path.rfind('/') + 1);
  const std::uint64_t number = NumberIn(name, kFolderStart.size() + kVersionDigits + 1);
  Folder folder{.version = VersionIn(name, kFolderStart.size()),
                .number = std::max<std::uint64_t>(number, 1),
                .path = std::move(path)};
  if (folder.name() != name) return std::nullopt;
  return folder;
}

bool IsContents(std::string_view name) {
  return name == kRecordsFile || PrefixNamed(name) || HistoryFileNamed(name);
}

bool IsHalfWritten(std::string_view name) {
  if (!name.ends_with(kHalfWrittenEnd)) return false;
  name.remove_suffix(kHalfWrittenEnd.size());
  return name == kPlanFile || name == kManifestFile || IsContents(name);
}

bool ReadFolder(Store& store, Folder& folder) {
  folder = {.version = folder.version, .number = folder.number, .path = folder.path};
  const Result<std::vector<std::string>> files = store.List(folder.path);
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

  Result<Manifest> manifest = ReadManifest(store, folder);
  if (!manifest.ok()) {
    // Another job may have finished the backup since its files were listed.
    if (!folder.finished && store.width() > 1 && store.Size(folder.PathOf(kManifestFile)).ok())
      return ReadFolder(store, folder);
    folder.LoseAll(manifest.status());
    return !folder.given_up;
  }
  folder.manifest = *std::move(manifest);
  folder.snapshot_usable = folder.manifest->snapshot.has_value();
  folder.history_end = folder.manifest->cut_at.value_or(folder.version);
  PassOverOverlaps(folder);
  NoteMissingFiles(folder, has(kRecordsFile));
  return true;
}

Result<std::vector<Folder>> ReadFolders(Store& store, Runtime& runtime,
                                        const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> names, store.List(directory));
  std::vector<Folder> named;
  for (const std::string& name : names) {
    if (auto folder = FolderAt(JoinPath(directory, name))) named.push_back(*std::move(folder));
  }
  std::vector<std::uint8_t> is_backup(named.size());
  std::mutex mutex;
  std::map<std::string_view, std::shared_ptr<const std::string>> handovers;
  WorkerPool(runtime, "backup", store.width()).ForEach(named.size(), [&](std::size_t index) {
    is_backup[index] = ReadFolder(store, named[index]);
    if (!named[index].manifest) return;
    const std::lock_guard lock(mutex);
    for (auto& handover : named[index].manifest->handovers)
      handover = handovers.try_emplace(*handover, handover).first->second;
  });
  TF_TRY(store.Check());

  std::vector<Folder> folders;
  std::vector<Folder> emptied;
  std::optional<Identity> first;
  for (std::size_t index = 0; index < named.size(); ++index) {
    Folder& folder = named[index];
    if (folder.manifest) {
      if (!first) first = folder.manifest->identity();
      TF_TRY(CheckSameLedger(folder.manifest->identity(), *first, folder.path));
    }
    if (!folder.given_up) (is_backup[index] != 0 ? folders : emptied).push_back(std::move(folder));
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

std::uint64_t BytesOf(Store& store, const Folder& folder) {
  const Result<std::vector<std::string>> names = store.List(folder.path);
  if (!names.ok()) return 0;
  std::uint64_t total = 0;
  for (const std::string& name : *names) {
    // A backup that is being written renames its files.
    const Result<std::uint64_t> bytes = store.Size(folder.PathOf(name));
    if (bytes.ok()) total += *bytes;
  }
  return total;
}

Status MakeFolder(Store& store, const std::string& directory, Folder& folder) {
  for (const std::string plan = EncodeManifest(*folder.manifest);; ++folder.number) {
    folder.path = JoinPath(directory, folder.name());
    if (Status made = store.Begin(folder.path, plan); made.code() != Code::kExists) return made;
  }
}

// The manifest takes effect in one step. What a crash leaves beside it is ignored.
Status CutShort(Store& store, Folder& folder) {
  Manifest manifest = *folder.manifest;
  if (!folder.snapshot_usable) manifest.snapshot.reset();
  if (folder.history_end < folder.version) manifest.cut_at = folder.history_end;
  TF_TRY(store.Write(folder.PathOf(kManifestFile), EncodeManifest(manifest)));
  TF_TRY(store.Remove(folder.path, [&](std::string_view name) {
    const bool of_snapshot = name == kRecordsFile || PrefixNamed(name);
    return name == kPlanFile || IsHalfWritten(name) || (of_snapshot && !manifest.snapshot);
  }));
  return ReadFolder(store, folder) ? folder.damage : Missing(folder.PathOf(kManifestFile));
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
