#include "engine/directory/placed_folders.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "log/log.h"

namespace tallyfold {
namespace {

Result<std::optional<PathFacts>> FactsOf(Disk& disk, const std::string& path) {
  const Result<PathFacts> facts = disk.Stat(path);
  const Code code = facts.status().code();
  if (code == Code::kNotFound || code == Code::kInvalid) return std::nullopt;
  TF_TRY(facts.status());
  if (facts->kind == PathFacts::Kind::kLink && facts->id == FileId{}) return std::nullopt;
  return *facts;
}

bool LeadsElsewhere(const PathFacts& facts) {
  return facts.is_mount_point || facts.kind == PathFacts::Kind::kLink;
}

bool LeadsTo(Disk& disk, const std::string& path, const FileId& id) {
  const Result<PathFacts> facts = disk.Stat(path);
  return facts.ok() && facts->id == id;
}

Result<bool> Names(Disk& disk, const Stamp& stamp, const std::string& directory) {
  TF_ASSIGN(const std::optional<PathFacts> own, FactsOf(disk, directory));
  return own && LeadsTo(disk, stamp.directory, own->id);
}

// A link named `archive` may lead to anything of the operator's.
Result<bool> HoldsAnEngine(const EngineOptions& options, Disk& disk) {
  if (!disk.List(options.directory).ok()) return false;
  TF_ASSIGN(const auto markers, ListOwnFiles(disk, options.directory, IsMarkerFileName));
  if (!markers.empty()) return true;
  TF_ASSIGN(const std::vector<std::string> stores, ListStoresWithData(options, disk));
  return !stores.empty();
}

// A sandbox or a container makes a mount point of the folder whether or not the volume is there, so
// only the volume's files show that it is. A copy of them that has taken its place will do as well.
Status CheckMounted(Disk& disk, const Folder& folder, const std::optional<Stamp>& stamp,
                    FolderUse use) {
  if (!folder.was_mounted || (stamp && stamp->mounted)) return {};
  if (folder.facts.is_mount_point && !stamp) {
    TF_ASSIGN(const bool has_data, HoldsStoreFiles(disk, folder.path));
    if (use == FolderUse::kGoingOn || has_data) return {};
  }
  return Error(Code::kNotFound,
               "a volume was mounted on {}: is the volume of the {} store mounted? If it is gone "
               "for good, mount any other first, then delete {}, and the store is rebuilt there",
               folder.path, folder.store, folder.mount_note())
      .At({.store = folder.store, .file = folder.path});
}

// Whether the stamp names another directory, whose marker still leads to the folder.
Result<bool> IsInOthersUse(Disk& disk, const Folder& folder, const std::optional<Stamp>& stamp) {
  if (!stamp) return false;
  TF_ASSIGN(const bool own, Names(disk, *stamp, folder.directory));
  if (own) return false;
  const Result<MarkerFiles> theirs = MarkerFiles::Read(disk, stamp->directory);
  if (!theirs.ok() || !theirs->found()) return false;
  const EngineOptions places{.directory = stamp->directory,
                             .store_directories = theirs->found()->store_directories};
  return LeadsTo(disk, StoreFolderOf(places, folder.store), folder.facts.id);
}

std::uint64_t LayoutDigest(const OverallMarker& marker) {
  std::string layout = ToHex(marker.catalog);
  PutFixed64(layout, Number(marker.floor));
  for (const Horizon& horizon : marker.horizons) PutFixed64(layout, Number(horizon.version));
  return Checksum(layout);
}

Result<bool> CutsNothingCommitted(Disk& disk, const Folder& folder,
                                  const std::optional<Stamp>& stamp,
                                  const std::optional<OverallMarker>& found) {
  const Stamp::Kind kind = stamp ? stamp->kind : Stamp::Kind::kUnknown;
  const std::optional<Progress> marked = folder.ProgressIn(found ? &*found : nullptr);
  if (kind == Stamp::Kind::kReleased) return true;
  TF_ASSIGN(const bool is_behind, WasSealedSince(disk, folder.directory, stamp, found));
  if (is_behind) return false;
  if (kind == Stamp::Kind::kCommitted && stamp->progress == marked) return true;
  if (!marked || (stamp && stamp->progress && stamp->progress->version > marked->version)) {
    return false;
  }
  Log log(disk,
          {.directory = folder.path, .ledger = found->identity.ledger, .store = folder.store});
  TF_ASSIGN(const Log::Found store, log.Examine(marked));
  return store.standing == Log::Standing::kAtMarker ||
         (store.standing == Log::Standing::kAhead && kind == Stamp::Kind::kCommitted) ||
         (store.standing == Log::Standing::kBehind && stamp && stamp->progress == marked);
}

// Gathers the refused folders of one directory, so that one command settles them all.
class Refusals {
 public:
  void Add(const Folder& folder, const std::optional<Stamp>& stamp) {
    if (paths_.empty()) {
      first_ = folder;
      user_ = DescribeUser(stamp);
    }
    if (folder.directory == first_.directory) paths_.push_back(folder.path);
  }

  Status status() const {
    if (paths_.empty()) return {};
    return Error(Code::kLocked,
                 "{} was last used by {}, and {} may be an older copy of that, or another. Put "
                 "that directory back, or give this one's {} another place. If the other will "
                 "never run again, run: tallyfold adopt {} --data {}",
                 first_.path, user_, first_.directory, first_.store, fmt::join(paths_, " "),
                 first_.directory);
  }

 private:
  Folder first_;
  std::string user_;
  std::vector<std::string> paths_;
};

Result<bool> MayUse(Disk& disk, const Folder& folder, const std::optional<Stamp>& stamp,
                    const std::optional<OverallMarker>& found, FolderUse use) {
  // A folder inside this directory may be a placed one of another's.
  if (use == FolderUse::kReading || !folder.placed) {
    TF_ASSIGN(const bool others, IsInOthersUse(disk, folder, stamp));
    return !others;
  }
  TF_ASSIGN(const bool may, MayWrite(disk, folder, stamp, found));
  if (may) return true;
  // A caller that holds no lock may have read the marker before the commit that raised the stamp.
  const Result<MarkerFiles> now = MarkerFiles::Read(disk, folder.directory);
  // No marker is not an empty one, when none could be read.
  if (!now.ok()) return found ? Result<bool>(false) : now.status();
  return now->found() ? MayWrite(disk, folder, stamp, now->found()) : false;
}

// An archive's own recovery compares its stores' stamps with its marker.
Status CheckArchives(const EngineOptions& options, Disk& disk, FolderUse use, Refusals& refusals) {
  TF_ASSIGN(const std::vector<Folder> folders, ListPlacedArchiveFolders(options, disk));
  for (const Folder& folder : folders) {
    TF_ASSIGN(const StampFiles files, StampFiles::Read(disk, folder.path));
    if (!files.stamp()) continue;
    TF_ASSIGN(const bool own, Names(disk, *files.stamp(), folder.directory));
    if (own) continue;
    TF_ASSIGN(const bool may, MayUse(disk, folder, files.stamp(), std::nullopt, use));
    if (!may) refusals.Add(folder, files.stamp());
  }
  return {};
}

}  // namespace

std::string Folder::mount_note() const { return JoinPath(directory, store + ".mounted"); }

bool Folder::is_store() const { return std::ranges::count(StoreNames(), store) > 0; }

std::optional<Progress> Folder::ProgressIn(const OverallMarker* marker) const {
  if (marker == nullptr || !marker->commit_point() || !is_store()) return std::nullopt;
  return marker->progress[std::ranges::find(StoreNames(), store) - StoreNames().begin()];
}

Result<std::vector<Folder>> ListStoreFolders(const EngineOptions& options, Disk& disk) {
  std::vector<Folder> folders;
  for (const std::string& store : StoreNames()) {
    Folder folder{
        .directory = options.directory, .store = store, .path = StoreFolderOf(options, store)};
    TF_ASSIGN(const std::optional<PathFacts> facts, FactsOf(disk, folder.path));
    if (!facts) continue;
    folder.facts = *facts;
    folder.placed = options.store_directories.contains(store) || LeadsElsewhere(*facts);
    TF_ASSIGN(const std::optional<PathFacts> note, FactsOf(disk, folder.mount_note()));
    folder.was_mounted = note.has_value();
    folders.push_back(std::move(folder));
  }
  return folders;
}

Result<std::vector<Folder>> ListPlacedArchiveFolders(const EngineOptions& options, Disk& disk) {
  std::vector<Folder> folders;
  for (EngineOptions holder = options;; holder = ArchiveOptions(holder)) {
    const EngineOptions archive = ArchiveOptions(holder);
    TF_ASSIGN(const std::optional<PathFacts> facts, FactsOf(disk, archive.directory));
    if (!facts) break;
    TF_ASSIGN(const bool is_archive, HoldsAnEngine(archive, disk));
    if (!is_archive) break;
    folders.push_back({.directory = holder.directory,
                       .store = std::string(*PathBelow(holder.directory, archive.directory)),
                       .path = archive.directory,
                       .facts = *facts,
                       .placed = LeadsElsewhere(*facts)});
    TF_ASSIGN(const std::vector<Folder> stores, ListStoreFolders(archive, disk));
    folders.insert(folders.end(), stores.begin(), stores.end());
  }
  std::erase_if(folders, [](const Folder& folder) { return !folder.placed; });
  return folders;
}

Result<Stamp::Layout> LayoutOf(Disk& disk, const std::string& directory,
                               const OverallMarker* marker, const Stamp::Layout& last) {
  if (marker == nullptr || !marker->commit_point() ||
      (marker->catalog == Hash{} && marker->floor == Version{0}))
    return Stamp::Layout{};
  const std::uint64_t digest = LayoutDigest(*marker);
  if (last.digest == digest) return last;
  TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, directory));
  // The marker's other copy has the number before.
  return Stamp::Layout{digest, std::max<std::uint64_t>(files.sequence(), 1) - 1};
}

Result<bool> WasSealedSince(Disk& disk, const std::string& directory,
                            const std::optional<Stamp>& stamp,
                            const std::optional<OverallMarker>& found) {
  if (!stamp || stamp->layout.since == 0 || !found || stamp->layout.digest == LayoutDigest(*found))
    return false;
  TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, directory));
  return files.sequence() < stamp->layout.since;
}

Result<Stamp> StampFor(Disk& disk, const Folder& folder, const OverallMarker* marker) {
  // A relative path would name another directory to a reader that works somewhere else.
  TF_ASSIGN(const PathFacts own, disk.Stat(folder.directory));
  std::error_code failed;
  const std::string full = std::filesystem::absolute(folder.directory, failed);
  TF_ASSIGN(const Stamp::Layout layout, LayoutOf(disk, folder.directory, marker));
  return Stamp{.directory = !failed && LeadsTo(disk, full, own.id) ? full : folder.directory,
               .progress = folder.ProgressIn(marker),
               .mounted = folder.facts.is_mount_point,
               .layout = layout};
}

Result<bool> MayWrite(Disk& disk, const Folder& folder, const std::optional<Stamp>& stamp,
                      const std::optional<OverallMarker>& found) {
  TF_ASSIGN(const bool own, stamp ? Names(disk, *stamp, folder.directory) : Result<bool>(true));
  if (!folder.is_store()) return own;
  TF_ASSIGN(const bool has_data, HoldsStoreFiles(disk, folder.path));
  if (has_data) return own ? CutsNothingCommitted(disk, folder, stamp, found) : false;
  TF_ASSIGN(const bool others, IsInOthersUse(disk, folder, stamp));
  return !others;
}

std::string DescribeUser(const std::optional<Stamp>& stamp) {
  if (!stamp) return "a data directory that left no stamp";
  if (!stamp->progress) return "the data directory at " + stamp->directory;
  return fmt::format("the data directory at {}, up to version {}", stamp->directory,
                     Number(stamp->progress->version));
}

Status CheckFoldersAreOwn(const EngineOptions& options, Disk& disk,
                          const std::optional<OverallMarker>& found, FolderUse use) {
  Refusals refusals;
  TF_ASSIGN(const std::vector<Folder> folders, ListStoreFolders(options, disk));
  for (const Folder& folder : folders) {
    if (!folder.placed && !folder.was_mounted && !StampFiles::Exist(disk, folder.path)) continue;
    TF_ASSIGN(const StampFiles files, StampFiles::Read(disk, folder.path));
    TF_TRY(CheckMounted(disk, folder, files.stamp(), use));
    TF_ASSIGN(const bool may, MayUse(disk, folder, files.stamp(), found, use));
    if (!may) refusals.Add(folder, files.stamp());
  }
  // An archive that cannot be read is the engine's to report.
  std::ignore = CheckArchives(options, disk, use, refusals);
  return refusals.status();
}

bool HoldsCopyOfPlacedFolder(const std::string& directory, Disk& disk, const std::string& store,
                             const std::string& place) {
  const auto names_another = [&](const std::string& parent) -> std::optional<bool> {
    const Result<StampFiles> files = StampFiles::Read(disk, JoinPath(parent, store));
    if (!files.ok() || !files->stamp()) return std::nullopt;
    const Result<bool> own = Names(disk, *files->stamp(), directory);
    return own.ok() ? std::optional(!*own) : std::nullopt;
  };
  return names_another(directory) == true && names_another(place) != false;
}

Result<FolderLocks> HoldPlacedFolders(const EngineOptions& options, GuardedDisk& disk,
                                      const std::optional<OverallMarker>& found, FolderUse use) {
  FolderLocks locks;
  TF_ASSIGN(const std::vector<Folder> folders, ListStoreFolders(options, disk));
  for (const Folder& folder : folders) {
    if (!folder.placed && !folder.was_mounted) continue;
    TF_ASSIGN(locks.emplace_back(), disk.Hold(folder.path));
  }
  TF_TRY(CheckFoldersAreOwn(options, disk, found, use));
  return locks;
}

}  // namespace tallyfold
