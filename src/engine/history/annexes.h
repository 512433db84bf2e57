#pragma once

// An annex is an archive (archive.h) that the engine has yet to import. Each is read by a read-only
// engine of its own, so nothing that commits, seals or recovers knows of it. It is served up to a
// header that the engine has too, and is not counted as a copy.

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/blocking_mutex.h"
#include "engine/gate.h"
#include "sealed/records/excerpt.h"

namespace tallyfold {

// Any thread may call it.
class Annexes {
 public:
  Annexes(const Site& site, Gate& gate) : site_(site), gate_(gate) {}

  // Looks for the archives afresh, and closes those that have gone or changed.
  Status LookForArchives();
  // The same, and opens those that share a version with what is served.
  Status ServeArchives();
  // The reader of the archive with these options, which it shares if it serves that.
  Result<std::shared_ptr<const Engine>> OpenArchive(const EngineOptions& options) const;
  // Comes before anything writes to an annex's files.
  void Close();
  // A reader would keep the space of the files that retention deletes.
  void CloseExpired();

  // These do no I/O.

  // Null if the engine holds the version itself, or no annex serves it.
  std::shared_ptr<const Engine> Serving(Version version) const;
  std::shared_ptr<const Engine> ServingChangesOf(Version version) const;
  std::vector<VersionSpan> AddReadable(std::vector<VersionSpan> held) const;
  // The same with those of an attached archive that is not open, so that no search calls them
  // pruned.
  std::vector<VersionSpan> AddServed(std::vector<VersionSpan> held) const;
  // What a refusal of the version becomes: one that an archive has is not pruned.
  Status Refusal(Version version, Status refusal) const;
  // Whether an archive has versions below those that the engine holds, or in a gap.
  bool HasUnheldArchive() const;

  // From an archive. kPruned if none has it.
  Result<Hash> Node(AccumulatorNode node) const;
  // As Engine::ExportExcerpt, for this engine, but from an archive if that serves the first
  // version.
  Result<sealed::Excerpt> ExportExcerpt(const Engine& engine, sealed::ExcerptRequest request) const;

 private:
  struct Annex {
    std::string directory;
    VersionSpan stored;
    Header end;  // The last that is served, if any is.
    std::shared_ptr<const Engine> reader;
    bool is_other_history = false;
    bool is_attached = false;
    bool gives_only_nodes = false;  // To the proofs of an archive around it.

    bool IsDroppedBy(const OverallMarker& marker) const {
      return is_attached && marker.archive != ArchiveState::kAttached;
    }
  };
  using List = std::vector<Annex>;

  std::shared_ptr<const List> list() const;
  void Replace(List annexes);
  Result<List> WithArchivesFound() const;
  Status Open(Annex& archive, std::span<const Annex> above) const;
  std::optional<Annex> Find(Version version) const;
  std::optional<Annex> FindChangesOf(Version version) const;

  const Site& site_;
  Gate& gate_;
  BlockingMutex changing_{site_.runtime};
  mutable std::mutex mutex_;
  std::shared_ptr<const List> list_ = std::make_shared<List>();  // Guarded by mutex_.
};

}  // namespace tallyfold
