#include "upgrade/node_upgrade.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "engine/sealing/sealed_files.h"
#include "upgrade/imported_folder.h"
#include "upgrade/removal.h"

namespace tallyfold {
namespace {

// Each filling of the node's volume leaves cold files that never merge, and a read may need one
// from each.
constexpr std::uint64_t kMostFillings = 64;
constexpr Duration kLongestLull = std::chrono::seconds(4);  // Between two moves.

}  // namespace

EngineOptions NodeUpgrade::OptionsToOpen() {
  EngineOptions options = options_;
  const EngineOptions inner = ArchiveOptions(options_);
  if (!disk_.Stat(inner.directory).ok()) return options;
  const auto archives = FindArchives(disk_, options.directory);
  if (!archives.ok() || archives->empty()) return options;
  // The engine sets the filler's share aside by itself, unless it prunes.
  const std::uint64_t bytes = inner.memory_bytes + (options.prunes() ? FillingBytes(options) : 0);
  options.memory_bytes -= std::min(bytes, options.memory_bytes / 2);
  options.clears_older_files = [this] { return is_moving_.load(); };
  const std::string imported = ImportedFolderOf(options);
  may_use_cold_ = options.cold_directory == imported || FitsOnlyItsOwnVolume(archives->front());
  if (may_use_cold_ && options.cold_directory.empty()) {
    may_use_cold_ = CreateDirectories(disk_, imported).ok();
    if (may_use_cold_) UseImportedFolder(options);
  }
  return options;
}

// Sealed files are smaller than the archive's logs, so this errs towards the larger volume.
bool NodeUpgrade::FitsOnlyItsOwnVolume(const FoundArchive& archive) const {
  if (!archive.marker || archive.marker->identity != Identity{options_.ledger, options_.validators})
    return false;
  const Result<PathFacts> own = disk_.Stat(archive.holder);
  const Result<PathFacts> other = disk_.Stat(archive.directory);
  if (!own.ok() || !other.ok() || own->volume() == other->volume()) return false;
  const Result<std::uint64_t> bytes = ArchiveBytes(disk_, archive.directory);
  const Result<std::uint64_t> free_bytes = disk_.FreeBytes(archive.holder);
  return bytes.ok() && free_bytes.ok() && *free_bytes / 2 < *bytes &&
         *bytes / kMostFillings <= *free_bytes;
}

void NodeUpgrade::Review(Engine* engine) {
  const bool has_folder = Measure();
  if (engine == nullptr || !(has_folder || HasWork(*engine))) return;
  std::ignore = NoteArchives(disk_, options_.directory);  // One with no note is only left alone.
  removal_is_due_ = !RemoveDroppedArchive(*engine, options_, disk_).ok();
  std::optional<Committed> newest = engine->committed();
  if (const auto target = engine->restore_target()) newest = target->committed;
  if (newest) std::ignore = ExpireUnattachedArchives(options_, disk_, newest->header.version);
  AwaitArchives(*engine, options_, disk_, runtime_);
  Measure();
}

Status NodeUpgrade::Import(Engine& engine, const SessionMaker& new_session) {
  if (!HasWork(engine)) return {};
  const auto begin_session = [&](Sources sources) {
    paused_bytes_ = 0;
    return new_session(std::move(sources));
  };
  Status imported;
  do {
    is_moving_ = false;
    imported = ImportArchives(engine, options_, disk_, runtime_, begin_session);
    // The last files move too, or commits would be left no more than their margin.
    is_moving_ = may_use_cold_ && (imported.ok() || imported.code() == Code::kDiskFull);
  } while (!imported.ok() && is_moving_ && AwaitMoves(engine, *begin_session({})));
  Review(&engine);
  return WithAdvice(imported);
}

// Says whether any file has left the node's volume. Slow moves go on until the next attempt.
bool NodeUpgrade::AwaitMoves(const Engine& engine, SyncSession& session) const {
  const std::uint64_t before = engine.statistics().sealed.cold_bytes;
  std::uint64_t moved = before;
  for (Time until = runtime_.Now() + kLongestLull;
       runtime_.Now() < until && !session.pool().cancelled();) {
    runtime_.Sleep(std::chrono::milliseconds(100));
    const std::uint64_t now = engine.statistics().sealed.cold_bytes;
    if (std::exchange(moved, now) < now) until = runtime_.Now() + kLongestLull;
  }
  return moved > before;
}

Status NodeUpgrade::WithAdvice(const Status& obstacle) const {
  if (obstacle.ok() || obstacle.code() == Code::kCancelled) return obstacle;
  const auto archives = FindArchives(disk_, options_.directory);
  if (!archives.ok() || archives->empty()) return obstacle;
  const FoundArchive& outer = archives->front();
  CommitPoint first;
  for (const FoundArchive& archive : *archives) {
    if (!archive.marker || !archive.marker->commit_point()) break;
    first = archive.marker->floor;
    if (archive.marker->archive != ArchiveState::kAttached) break;
  }
  const std::string saving =
      first ? fmt::format("`tallyfold backup create --data {} --since {} --to DIR` saves it, and ",
                          outer.directory, Number(*first))
            : "";
  return Error(obstacle.code(), "{}. {}`tallyfold history drop{}` gives it up", obstacle.message(),
               saving, outer.attached ? " --attached" : "");
}

Status NodeUpgrade::Drop(Engine* engine, const FoundArchive& archive) {
  Status dropped = archive.attached ? DropAttachedArchive(*engine, options_, disk_)
                                    : RemoveArchive({.directory = archive.holder}, disk_,
                                                    {options_.ledger, options_.validators});
  Review(engine);
  return dropped;
}

bool NodeUpgrade::HasWork(const Engine& engine) const {
  return paused_bytes_ > 0 || removal_is_due_ || engine.statistics().archive_unopened;
}

// Says whether there is such a folder. The last figure stands if the disk gives none.
bool NodeUpgrade::Measure() {
  if (!disk_.List(ArchiveOptions(options_).directory).ok()) {
    paused_bytes_ = 0;
    return false;
  }
  const auto archives = FindArchives(disk_, options_.directory);
  if (!archives.ok()) return true;
  const Result<std::uint64_t> bytes =
      archives->empty() ? std::uint64_t{0} : ArchiveBytes(disk_, archives->front().directory);
  if (bytes.ok()) paused_bytes_ = *bytes;
  return true;
}

}  // namespace tallyfold
