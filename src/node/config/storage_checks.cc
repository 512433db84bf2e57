#include "node/config/storage_checks.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "disk/files.h"
#include "disk/mount_id.h"
#include "engine/directory/folders.h"
#include "engine/directory/placed_folders.h"
#include "node/config/member_notes.h"
#include "node/config/mounts.h"
#include "replica/voting/pin.h"

namespace tallyfold {
namespace {

bool ShareVolume(const Path& one, const Path& other) {
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const Result<PathFacts> first = disk->Stat(one);
  const Result<PathFacts> second = disk->Stat(other);
  return first.ok() && second.ok() && first->volume() == second->volume();
}

// Permissions say nothing of space, inodes or quotas.
Status TryWritingBesidePin(const NodeConfig& config) {
  const Path folder = config.pin.parent_path();
  if (faccessat(AT_FDCWD, folder.c_str(), R_OK | W_OK | X_OK, AT_EACCESS) != 0) {
    const Code code = errno == ENOENT ? Code::kNotFound : Code::kDenied;
    return {code, SystemError("write", folder).message()};
  }
  if (const auto own = MountIdOf(config.pin); own && own != MountIdOf(folder)) {
    return Error(Code::kInvalid, "{} is mounted by itself, so it cannot be replaced",
                 config.pin.string());
  }
  const Path trial = folder / fmt::format("{}.trial.{}", config.name, getpid());
  unlink(trial.c_str());
  const Status written = WriteNewFile(trial, config.name);
  unlink(trial.c_str());
  // A node must start in order to free its own volume.
  const bool is_own_to_free =
      written.code() == Code::kDiskFull && ShareVolume(folder, config.data_dir);
  return is_own_to_free ? Status() : written;
}

Status CheckVolume(const NodeConfig& config) {
  if (config.volume.empty()) return {};
  TF_ASSIGN(const Path mount_point, VolumeOf(config.data_dir));
  if (mount_point == config.volume) return {};
  return Error(Code::kNotFound, "{} is not on a volume at {}: is that volume mounted?",
               config.data_dir.string(), config.volume.string());
}

// What the replica writes in place, beside the engine's files.
Result<std::vector<std::string>> ListReplicaPaths(const Path& data_dir, Disk& disk) {
  std::vector<std::string> paths;
  for (const Path& path : {data_dir / "halt.spare", data_dir / "votes"}) {
    if (Exists(path)) paths.push_back(path);
    TF_ASSIGN(const std::vector<std::string> files, ListFiles(disk, path));
    for (const std::string& file : files) paths.insert(paths.end(), {ParentOf(file), file});
  }
  return paths;
}

// `network` is null if the caller does not know the ledger.
Status CheckStorageOf(const NodeConfig& config, const Network* network, Disk* disk) {
  if (disk == nullptr) return CheckStorageOf(config, network, NewRealDisk().get());
  if (config.data_dir.empty()) return Error(Code::kInvalid, "storage.data_dir is missing");
  TF_TRY(CheckVolume(config));
  TF_TRY(CheckNoHaltIsLeftBehind(config));
  if (std::error_code ignored; !std::filesystem::is_directory(config.data_dir, ignored)) {
    return Error(Code::kNotFound,
                 "there is no directory {}: mount its volume, or create it for a new node",
                 config.data_dir.string());
  }
  for (const Path& key : {config.signing_key, config.tls_key}) {
    if (!key.empty() && IsWithin(key, config.data_dir)) {
      return Error(Code::kInvalid, "the key {} must be outside data_dir, which may be emptied",
                   key.string());
    }
  }
  const Result<MarkerFiles> marker = MarkerFiles::Read(*disk, config.data_dir);
  if (marker.status().code() == Code::kNewerFormat) return marker.status();
  // A marker that cannot be read is the engine's to report, and perhaps to wait out.
  const std::optional<OverallMarker> found = marker.ok() ? marker->found() : std::nullopt;
  EngineOptions places = StorePlacesOf(config);
  // The ledger comes first, since the advice about folders would be harmful to another's.
  if (network != nullptr) {
    TF_ASSIGN(const Genesis genesis, network->ToGenesis());
    places.ledger = genesis.LedgerHash();
    if (found) {
      TF_TRY(CheckIdentity(config.data_dir, *found, {places.ledger, genesis.ValidatorsHash()}));
    }
  }
  TF_TRY(CheckStoreFolders(places, *disk, found));
  return CheckFoldersAreOwn(places, *disk, found);
}

std::optional<PublicKey> KeyOf(const NodeConfig& config, const Network& network) {
  const Result<NodeId> place = network.Find(config.name);
  return place.ok() ? network.members[Number(*place)].key : std::nullopt;
}

auto ProgressOf(const replica::Pin& pin) {
  return std::tuple(pin.first_open_epoch(), pin.epoch, EraOf(pin.term), pin.version,
                    pin.damage_stamp);
}

}  // namespace

EngineOptions StorePlacesOf(const NodeConfig& config) {
  EngineOptions options{.directory = config.data_dir.string(), .create_directory = false};
  for (const auto& [store, path] : config.store_paths) options.store_directories[store] = path;
  options.cold_directory = config.cold_path;
  options.cold_owner = config.name;
  return options;
}

Status CheckStorage(const NodeConfig& config, Disk* disk) {
  return CheckStorageOf(config, nullptr, disk);
}

Status CheckStorage(const NodeConfig& config, const Network& network, Disk* disk) {
  return CheckStorageOf(config, &network, disk);
}

Status CheckPinHasPlace(const NodeConfig& config) {
  if (!config.pin_is_unsure) return {};
  return Error(Code::kInvalid,
               "a link leads to the signing key, so a deployment may replace its folder or its "
               "target's: set keys.pin to {0} if that folder lasts, or else to a file in one that "
               "does, and move any {0} and {1}.* there",
               config.pin.string(), config.name);
}

Status CheckPin(const NodeConfig& config, const Network& network) {
  TF_TRY(CheckPinHasPlace(config));
  // Loading has followed any link that keys.pin names, unless it leads nowhere.
  if (std::error_code ignored; std::filesystem::is_symlink(config.pin, ignored)) {
    return Error(Code::kInvalid,
                 "the pin {} is a link, which a write would replace: set keys.pin to its target",
                 config.pin.string());
  }
  if (IsWithin(config.pin, config.data_dir)) {
    return Error(Code::kInvalid, "the pin {} must be outside data_dir, which may be put back",
                 config.pin.string());
  }
  if (const Status cause = TryWritingBesidePin(config); !cause.ok()) {
    return Error(cause.code(),
                 "the validator cannot keep its pin ({}): let it write in that folder, or set "
                 "keys.pin to a file in one where it can, outside data_dir",
                 cause.message());
  }
  TF_ASSIGN(const Genesis genesis, network.ToGenesis());
  TF_ASSIGN(const NodeId place, network.Find(config.name));
  const PublicKey& key = *network.members[Number(place)].key;
  const Status read = replica::ReadPin(*NewRealDisk(), config.pin, genesis, key).status();
  if (read.code() != Code::kCorrupt) TF_TRY(read);
  return FindPin(config, network).status();
}

Result<Path> FindPin(const NodeConfig& config, const Network& network) {
  const std::optional<PublicKey> key = KeyOf(config, network);
  if (!key || config.signing_key.empty() || config.pin == config.default_pin()) return config.pin;
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const auto read = [&](const Path& path) -> Result<replica::Pin> {
    auto pin = replica::ReadPin(*disk, path, {.ledger_id = network.ledger_id}, *key);
    if (pin.status().code() == Code::kCorrupt) return replica::Pin{.damage_stamp = 1};
    return pin;
  };
  const Result<replica::Pin> left = read(config.default_pin());
  if (left.status().code() == Code::kMismatch) return config.pin;
  TF_TRY(left.status());
  if (!Exists(config.default_pin())) return config.pin;
  TF_ASSIGN(const replica::Pin named, read(config.pin));
  if (!Exists(config.pin)) return config.default_pin();
  const bool is_later = named.damage_stamp == 0 && ProgressOf(*left) > ProgressOf(named);
  return is_later ? config.default_pin() : config.pin;
}

Status CarryPinOver(const NodeConfig& config, const Network& network) {
  TF_ASSIGN(const Path present, FindPin(config, network));
  if (present == config.pin) return {};
  const std::unique_ptr<Disk> disk = NewRealDisk();
  // A permit names the pin that it overrides by its bytes, so they stay as they are.
  const Result<std::string> contents = ReadCheckedFile(*disk, present);
  if (contents.status().code() == Code::kCorrupt) {
    TF_TRY(replica::WriteDamagedPin(*disk, *NewRealRuntime(), config.pin));
  } else {
    TF_TRY(contents.status());
    TF_TRY(WriteCheckedFile(*disk, config.pin, *contents));
  }
  static_cast<void>(RemoveFile(*disk, present));  // Its folder may be read-only.
  return {};
}

Status CheckSecondHaltDirectory(const NodeConfig& config) {
  const Path directory = SecondHaltDirectoryOf(config);
  const Path folder = Exists(directory) ? directory : directory.parent_path();
  Status cause;
  if (IsWithin(directory, config.data_dir)) {
    cause = Error(Code::kInvalid, "{} is inside it", directory.string());
  } else if (faccessat(AT_FDCWD, (folder / ".").c_str(), R_OK | W_OK | X_OK, AT_EACCESS) != 0) {
    cause = SystemError("write", folder);
  }
  if (cause.ok()) return {};
  return Error(Code::kDenied,
               "a restart would forget a halt that data_dir refuses ({}): let the node write in "
               "that folder, or set keys.pin to a file in one where it can, outside data_dir",
               cause.message());
}

Status CheckStorageIsWritable(const NodeConfig& config) {
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const EngineOptions places = StorePlacesOf(config);
  TF_ASSIGN(std::vector<std::string> paths, ListEnginePaths(places, *disk));
  TF_ASSIGN(const std::vector<std::string> others, ListReplicaPaths(config.data_dir, *disk));
  paths.insert(paths.end(), others.begin(), others.end());
  for (const auto& [store, directory] : places.store_directories) {
    if (!Exists(StoreFolderOf(places, store))) paths.push_back(directory);
  }
  for (const std::string& path : paths) {
    if (faccessat(AT_FDCWD, path.c_str(), R_OK | W_OK, AT_EACCESS) == 0) continue;
    // A running node may have removed it meanwhile.
    if (errno != ENOENT) return {Code::kDenied, SystemError("write", path).message()};
  }
  return {};
}

}  // namespace tallyfold
