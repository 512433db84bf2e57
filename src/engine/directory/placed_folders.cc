#include "engine/directory/placed_folders.h"

#include <algorithm>
#include <filesystem>
#include <span>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/reserve.h"
#include "log/log.h"
#include "stores/ledger/ledger_version.h"

namespace tallyfold {
namespace {

constexpr std::uint32_t kOwnerFormat = 1;

struct Owner {
  std::string directory;
  std::uint64_t inode = 0;  // The directory's. A device's number may change at any boot.
  bool mounted = false;     // This file is on the volume, and not under its mount point.

  friend bool operator==(const Owner&, const Owner&) = default;
};

struct Folder {
  std::string store;
  std::string path;
  PathFacts facts;
  bool placed = false;
  std::string mount_note;
  bool was_mounted = false;

  std::string owner_path() const { return JoinPath(path, "owner"); }
};

Result<std::optional<PathFacts>> FactsOf(Disk& disk, const std::string& path) {
  const Result<PathFacts> facts = disk.Stat(path);
  const Code code = facts.status().code();
  if (code == Code::kNotFound || code == Code::kInvalid) return std::nullopt;
  TF_TRY(facts.status());
  if (facts->kind == PathFacts::Kind::kLink && facts->id == FileId{}) return std::nullopt;
  return *facts;
}

// The folders that exist, and are placed or were.
Result<std::vector<Folder>> ListFolders(const EngineOptions& options, Disk& disk) {
  std::vector<Folder> folders;
  for (const std::string& store : StoreNames()) {
    Folder folder{.store = store,
                  .path = StoreFolderOf(options, store),
                  .mount_note = JoinPath(options.directory, store + ".mounted")};
    TF_ASSIGN(const std::optional<PathFacts> facts, FactsOf(disk, folder.path));
    if (!facts) continue;
    folder.facts = *facts;
    folder.placed = options.store_directories.contains(store) || facts->is_mount_point ||
                    facts->kind == PathFacts::Kind::kLink;
    TF_ASSIGN(const std::optional<PathFacts> note, FactsOf(disk, folder.mount_note));
    folder.was_mounted = note.has_value();
    if (folder.placed || folder.was_mounted) folders.push_back(std::move(folder));
  }
  return folders;
}

// The directory's archive as a folder of it, if that holds an engine's files. A link of that name
// may otherwise lead to anything of the operator's.
Result<std::optional<Folder>> ArchiveFolderOf(const EngineOptions& options, Disk& disk) {
  const EngineOptions archive = ArchiveOptions(options);
  TF_ASSIGN(const std::optional<PathFacts> facts, FactsOf(disk, archive.directory));
  if (!facts || !disk.List(archive.directory).ok()) return std::nullopt;
  TF_ASSIGN(const auto markers, ListOwnFiles(disk, archive.directory, IsMarkerFileName));
  if (markers.empty()) {
    TF_ASSIGN(const std::vector<std::string> stores, ListStoresWithData(archive, disk));
    if (stores.empty()) return std::nullopt;
  }
  return Folder{.store = std::string(*PathBelow(options.directory, archive.directory)),
                .path = archive.directory,
                .facts = *facts,
                .placed = facts->is_mount_point || facts->kind == PathFacts::Kind::kLink};
}

// A file that is damaged says no more than one that is missing, and is written again.
Result<std::optional<Owner>> ReadOwner(Disk& disk, const Folder& folder) {
  const Result<std::string> bytes = ReadCheckedFile(disk, folder.owner_path());
  const Code code = bytes.status().code();
  if (code == Code::kNotFound || code == Code::kCorrupt || code == Code::kIo) return std::nullopt;
  TF_TRY(bytes.status());
  Reader reader(*bytes);
  if (const std::uint32_t format = reader.ReadFixed32(); format > kOwnerFormat) {
    return Error(Code::kNewerFormat, "{} has format {}, and this release reads {}",
                 folder.owner_path(), format, kOwnerFormat);
  }
  Owner owner{.directory = std::string(reader.ReadBytes()),
              .inode = reader.ReadFixed64(),
              .mounted = reader.ReadBool()};
  if (!reader.Finish("a folder's owner").ok()) return std::nullopt;
  return owner;
}

Status WriteOwner(Disk& disk, const Folder& folder, const Owner& owner) {
  std::string bytes;
  PutFixed32(bytes, kOwnerFormat);
  PutBytes(bytes, owner.directory);
  PutFixed64(bytes, owner.inode);
  PutByte(bytes, owner.mounted);
  return WriteCheckedFile(disk, folder.owner_path(), bytes);
}

bool LeadsTo(Disk& disk, const std::string& path, const FileId& id) {
  const Result<PathFacts> facts = disk.Stat(path);
  return facts.ok() && facts->id == id;
}

// A sandbox or a container makes a mount point of the folder whether or not the volume is there, so
// only the volume's files show that it is. A copy of them that has taken its place will do as well.
Status CheckMounted(const EngineOptions& options, Disk& disk, const Folder& folder,
                    const std::optional<Owner>& owner, FolderUse use) {
  if (!folder.was_mounted || (owner && owner->mounted)) return {};
  if (folder.facts.is_mount_point && !owner) {
    TF_ASSIGN(const std::vector<std::string> held, ListStoresWithData(options, disk));
    if (use == FolderUse::kGoingOn || std::ranges::count(held, folder.store) > 0) return {};
  }
  return Error(Code::kNotFound,
               "a volume was mounted on {}: is the volume of the {} store mounted? If it is gone "
               "for good, mount any other first, then delete {}, and the store is rebuilt there",
               folder.path, folder.store, folder.mount_note)
      .At({.store = folder.store, .file = folder.path});
}

// Whether a directory with no marker has lost it, and is not new. One that was refused its folders,
// or has halted at the sight of another's stores, has none of these files.
Result<bool> HasLostItsMarker(const EngineOptions& options, Disk& disk) {
  const auto follows_marker = [](std::string_view name) {
    return IsMarkerFileName(name) || name == kReserveName;
  };
  TF_ASSIGN(const auto traces, ListOwnFiles(disk, options.directory, follows_marker));
  if (!traces.empty()) return true;
  TF_ASSIGN(std::vector<std::string> held, ListStoresWithData(options, disk));
  TF_ASSIGN(const std::vector<Folder> folders, ListFolders(options, disk));
  for (const Folder& folder : folders) std::erase(held, folder.store);
  return !held.empty();
}

// Whether the ledger stores inside a directory with no marker reach the version. Every store is
// synced before a claim is raised, so one that does is enough. Nothing if none has a whole frame.
Result<std::optional<bool>> InnerStoresReach(const EngineOptions& options, Disk& disk,
                                             Version version) {
  constexpr Progress kPastAnyEnd{.end_position = std::uint64_t{1} << 62};
  TF_ASSIGN(const std::vector<Folder> folders, ListFolders(options, disk));
  std::optional<bool> reach;
  for (const std::string& store : std::span(StoreNames()).first(kLedgerParts.size())) {
    if (std::ranges::count(folders, store, &Folder::store) > 0) continue;
    Log log(disk,
            {.directory = StoreFolderOf(options, store), .ledger = options.ledger, .store = store});
    const Result<Log::Found> found = log.Examine(kPastAnyEnd);
    if (found.status().code() == Code::kOverloaded) return found.status();
    if (!found.ok()) continue;
    // A caller that does not know the ledger cannot tell, and leaves that to the engine.
    if (found->standing == Log::Standing::kForeign && options.ledger == Hash{}) return true;
    if (!found->whole) continue;
    if (found->whole->version >= version) return true;
    reach = false;
  }
  return reach;
}

// Deleting the owner's file is how an operator gives a folder away, so the claim goes with it.
Result<std::optional<Claim>> ClaimOn(Disk& disk, const Folder& folder,
                                     const std::optional<Owner>& owner) {
  if (!owner) return std::nullopt;
  return ReadClaim(disk, folder.path);
}

// Decides whether a directory may use one folder.
class OwnerCheck {
 public:
  OwnerCheck(const EngineOptions& options, Disk& disk, const std::optional<OverallMarker>& found,
             const Folder& folder, const std::optional<Owner>& owner)
      : options_(options), disk_(disk), found_(found), folder_(folder), owner_(owner) {}

  Status Run(FolderUse use) {
    TF_ASSIGN(claim_, ClaimOn(disk_, folder_, owner_));
    TF_ASSIGN(const std::optional<PathFacts> own, FactsOf(disk_, options_.directory));
    const bool at_owners_path = owner_ && own && LeadsTo(disk_, owner_->directory, own->id);
    const bool has_owners_inode = at_owners_path && owner_->inode == own->id.inode;
    // An inode is not used again while a running engine holds it.
    if (has_owners_inode && use == FolderUse::kGoingOn) return {};
    if (owner_ && !at_owners_path) {
      TF_ASSIGN(const bool given_up, OwnerHasGivenItUp());
      if (given_up) return {};
    }
    TF_ASSIGN(const bool own_folder, IsOwnFolder(at_owners_path, has_owners_inode));
    Status checked = own_folder ? Status() : NotTheOwner();
    if (own_folder && claim_ && use != FolderUse::kReading) {
      checked = found_ ? CheckClaim() : CheckClaimWithoutMarker(has_owners_inode);
    }
    if (checked.code() != Code::kLocked) return checked;
    TF_ASSIGN(const std::vector<std::string> held, ListStoresWithData(options_, disk_));
    const bool is_store = std::ranges::count(StoreNames(), folder_.store) > 0;
    return is_store && std::ranges::count(held, folder_.store) == 0 ? Status() : checked;
  }

 private:
  // Of an owner at another path. kLocked if it still uses the folder.
  Result<bool> OwnerHasGivenItUp() const {
    const Result<MarkerFiles> theirs = MarkerFiles::Read(disk_, owner_->directory);
    if (!theirs.ok() || !theirs->found()) return false;
    const EngineOptions places{.directory = owner_->directory,
                               .store_directories = theirs->found()->store_directories};
    if (LeadsTo(disk_, StoreFolderOf(places, folder_.store), folder_.facts.id)) {
      return Error(Code::kLocked,
                   "{} belongs to the data directory {}, so give the {} store of {} another place, "
                   "or copy that folder into it. If the first will never run again, delete {}",
                   folder_.path, owner_->directory, folder_.store, options_.directory,
                   folder_.owner_path());
    }
    // A copy in the owner's place has its token too, and a new volume may have its inode.
    const Result<PathFacts> there = disk_.Stat(owner_->directory);
    if (!there.ok() || there->id.inode != owner_->inode) return false;
    return claim_ ? HoldsToken(disk_, owner_->directory, *claim_) : true;
  }

  // The owner may have been set aside, and a new directory made in its place.
  Result<bool> IsOwnFolder(bool at_owners_path, bool has_owners_inode) const {
    if (found_) {
      // A store that was moved by hand has no owner yet, and its marker does not know of the move.
      const bool has_ledger = found_->phase != Phase::kEmpty;
      return has_owners_inode || (has_ledger && (at_owners_path || !owner_)) ||
             !options_.store_directories.contains(folder_.store) ||
             found_->store_directories.contains(folder_.store);
    }
    if (claim_) return at_owners_path ? HoldsToken(disk_, options_.directory, *claim_) : false;
    // A folder of an earlier release has no claim, and may have no owner.
    return has_owners_inode || !owner_ ? HasLostItsMarker(options_, disk_) : false;
  }

  Status CheckClaim() const {
    // A marker that ends where the claim does cuts nothing of it, even if the token has been lost.
    if (claim_->progress && claim_->progress == ProgressOf(*found_, folder_.store)) return {};
    TF_ASSIGN(const bool has_token, HoldsToken(disk_, options_.directory, *claim_));
    if (has_token && !claim_->IsAheadOf(*found_)) return {};
    if (has_token) {
      // This also serves a caller that holds no lock, and read the marker before the last commit.
      TF_ASSIGN(const MarkerFiles now, MarkerFiles::Read(disk_, options_.directory));
      if (now.found() && now.sequence() >= claim_->sequence) {
        if (!claim_->IsAheadOf(*now.found())) return {};
        TF_ASSIGN(const bool discarded, ClaimedVersionWasDiscarded());
        if (discarded) return {};
      }
    }
    TF_ASSIGN(const bool harmless, CutsNothingCommitted());
    return harmless ? Status() : AnOlderCopy();
  }

  // By this release, which retired the token then, or by an earlier one, which emptied the store.
  Result<bool> ClaimedVersionWasDiscarded() const {
    TF_ASSIGN(const bool had_reached, HadReached(disk_, options_.directory, *claim_));
    if (had_reached) return true;
    TF_ASSIGN(const Log::Standing standing, StandingAt(claim_->progress));
    return standing == Log::Standing::kBehind || standing == Log::Standing::kDamaged;
  }

  Result<Log::Standing> StandingAt(const std::optional<Progress>& progress) const {
    Log log(disk_,
            {.directory = folder_.path, .ledger = found_->identity.ledger, .store = folder_.store});
    TF_ASSIGN(const Log::Found store, log.Examine(progress));
    return store.standing;
  }

  // An older copy has the token too, so the directory's other stores must show how far it got.
  Status CheckClaimWithoutMarker(bool has_owners_inode) const {
    if (!claim_->progress) return {};
    TF_ASSIGN(const std::optional<bool> reach,
              InnerStoresReach(options_, disk_, claim_->progress->version));
    return reach.value_or(has_owners_inode) ? Status() : AnOlderCopy();
  }

  Status AnOlderCopy() const {
    return Error(
        Code::kLocked,
        "{} was last used{} by a data directory at {}, and {} is an older copy of that, or "
        "another. Put that directory back, or give the {} store another place. If it will never "
        "run again, delete {}, and the store is cut back to this one's version",
        folder_.path,
        claim_->progress ? fmt::format(", at version {},", Number(claim_->progress->version)) : "",
        owner_->directory, options_.directory, folder_.store, folder_.owner_path());
  }

  // An earlier release leaves a claim standing when it gives the store to another directory.
  Result<bool> CutsNothingCommitted() const {
    const std::optional<Progress> marked = ProgressOf(*found_, folder_.store);
    if (!marked) return false;
    TF_ASSIGN(const Log::Standing standing, StandingAt(marked));
    return standing == Log::Standing::kAtMarker ||
           (standing == Log::Standing::kAhead && !claim_->IsAheadOf(*found_));
  }

  Status NotTheOwner() const {
    return Error(
        Code::kLocked,
        "{} holds data of {}, and nothing shows that it is the one now at {}. Give the {} store "
        "another place, or empty that folder if no node needs it",
        folder_.path, owner_ ? "a data directory that was at " + owner_->directory : "some node",
        options_.directory, folder_.store);
  }

  const EngineOptions& options_;
  Disk& disk_;
  const std::optional<OverallMarker>& found_;
  const Folder& folder_;
  const std::optional<Owner>& owner_;
  std::optional<Claim> claim_;
};

// A discard or a prune deletes the archive too, wherever it or its stores lie.
Status CheckArchiveOwners(const EngineOptions& options, Disk& disk,
                          const std::optional<OverallMarker>& found) {
  const auto check = [&](const EngineOptions& holder, const Folder& folder) -> Status {
    if (!folder.placed) return {};
    TF_ASSIGN(const std::optional<Owner> owner, ReadOwner(disk, folder));
    // The archive's own recovery compares the claims with the archive's marker.
    return owner ? OwnerCheck(holder, disk, found, folder, owner).Run(FolderUse::kReading)
                 : Status();
  };
  TF_ASSIGN(const std::optional<Folder> archive, ArchiveFolderOf(options, disk));
  if (!archive) return {};
  TF_TRY(check(options, *archive));
  const EngineOptions inner = ArchiveOptions(options);
  TF_ASSIGN(const std::vector<Folder> folders, ListFolders(inner, disk));
  for (const Folder& folder : folders) TF_TRY(check(inner, folder));
  return CheckArchiveOwners(inner, disk, found);
}

// A relative path would name another directory to a reader that works somewhere else.
std::string FullPathOf(Disk& disk, const std::string& directory, const FileId& id) {
  std::error_code failed;
  const std::string full = std::filesystem::absolute(directory, failed);
  return !failed && LeadsTo(disk, full, id) ? full : directory;
}

// The note is there only while the owner says that the folder is mounted.
Status Sign(const EngineOptions& options, Disk& disk, const Folder& folder) {
  TF_ASSIGN(const PathFacts own, disk.Stat(options.directory));
  const Owner owner{FullPathOf(disk, options.directory, own.id), own.id.inode,
                    folder.facts.is_mount_point};
  if (!owner.mounted && folder.was_mounted) TF_TRY(RemoveFile(disk, folder.mount_note));
  if (!folder.placed) {
    TF_TRY(RemoveClaim(disk, folder.path));
    return RemoveFile(disk, folder.owner_path());
  }
  TF_ASSIGN(const std::optional<Owner> written, ReadOwner(disk, folder));
  if (written != owner) TF_TRY(WriteOwner(disk, folder, owner));
  if (!owner.mounted || folder.was_mounted) return {};
  TF_TRY(disk.Open(folder.mount_note, OpenMode::kCreate).status());
  return disk.SyncDirectory(options.directory);
}

// An archive never stops its engine, so one that cannot be signed now is signed at the next start.
void SignArchives(const EngineOptions& options, Disk& disk) {
  const Result<std::optional<Folder>> archive = ArchiveFolderOf(options, disk);
  if (!archive.ok() || !*archive) return;
  const auto sign = [&](const EngineOptions& holder, Folder folder) {
    folder.was_mounted = folder.facts.is_mount_point;  // It needs no note.
    if (folder.placed) std::ignore = Sign(holder, disk, folder);
  };
  sign(options, **archive);
  const EngineOptions inner = ArchiveOptions(options);
  if (const Result<std::vector<Folder>> folders = ListFolders(inner, disk); folders.ok()) {
    for (const Folder& folder : *folders) sign(inner, folder);
  }
  SignArchives(inner, disk);
}

}  // namespace

Status CheckFoldersAreOwn(const EngineOptions& options, Disk& disk,
                          const std::optional<OverallMarker>& found, FolderUse use) {
  TF_ASSIGN(const std::vector<Folder> folders, ListFolders(options, disk));
  for (const Folder& folder : folders) {
    TF_ASSIGN(const std::optional<Owner> owner, ReadOwner(disk, folder));
    TF_TRY(CheckMounted(options, disk, folder, owner, use));
    if (folder.placed) TF_TRY(OwnerCheck(options, disk, found, folder, owner).Run(use));
  }
  // An archive that cannot be read is the engine's to report.
  Status archives = CheckArchiveOwners(options, disk, found);
  return archives.code() == Code::kLocked ? archives : Status();
}

bool HoldsCopyOfPlacedFolder(const std::string& directory, Disk& disk, const std::string& store,
                             const std::string& place) {
  const auto names_another = [&](const std::string& parent) -> std::optional<bool> {
    const Result<std::optional<Owner>> owner = ReadOwner(disk, {.path = JoinPath(parent, store)});
    const Result<PathFacts> own = disk.Stat(directory);
    if (!owner.ok() || !*owner || !own.ok()) return std::nullopt;
    return !LeadsTo(disk, (*owner)->directory, own->id);
  };
  return names_another(directory) == true && names_another(place) != false;
}

Result<FolderLocks> HoldPlacedFolders(const EngineOptions& options, GuardedDisk& disk,
                                      const std::optional<OverallMarker>& found, FolderUse use) {
  FolderLocks locks;
  TF_ASSIGN(const std::vector<Folder> folders, ListFolders(options, disk));
  for (const Folder& folder : folders) {
    TF_ASSIGN(locks.emplace_back(), disk.Hold(folder.path));
  }
  TF_TRY(CheckFoldersAreOwn(options, disk, found, use));
  return locks;
}

Result<Claims> SignPlacedFolders(const Site& site, const OverallMarker& next,
                                 const MarkerFiles& files, FolderLocks& locks) {
  const EngineOptions& options = site.options;
  GuardedDisk& disk = site.disk;
  for (const auto& [store, directory] : options.store_directories) {
    const std::string path = StoreFolderOf(options, store);
    TF_ASSIGN(const std::optional<PathFacts> facts, FactsOf(disk, path));
    TF_TRY(CreateDirectories(disk, path));
    if (facts) continue;
    TF_ASSIGN(locks.emplace_back(), disk.Hold(path));
  }
  TF_ASSIGN(const std::vector<Folder> folders, ListFolders(options, disk));
  std::vector<Claims::Place> places;
  for (const Folder& folder : folders) {
    if (!folder.placed) continue;
    TF_ASSIGN(const std::optional<Owner> owner, ReadOwner(disk, folder));
    TF_ASSIGN(const std::optional<Claim> claim, ClaimOn(disk, folder, owner));
    places.push_back({.store = folder.store, .folder = folder.path, .standing = claim});
  }
  // The claims go first, or a new owner's file would bring an old claim back into force.
  TF_ASSIGN(Claims claims, Claims::Stake(site, places, next, files));
  for (const Folder& folder : folders) {
    // A full disk must not stop recovery (C6).
    const auto sign = [folder](const Site& at) { return Sign(at.options, at.disk, folder); };
    const Status status = sign(site);
    if (status.code() != Code::kDiskFull) TF_TRY(status);
    if (!status.ok()) claims.SignLater(sign);
  }
  // An archive that is built while its engine runs is signed by its own recovery, as it is
  // attached.
  const EngineOptions outer{.directory = ParentOf(options.directory)};
  SignArchives(ArchiveOptions(outer).directory == options.directory ? outer : options, disk);
  return claims;
}

}  // namespace tallyfold
