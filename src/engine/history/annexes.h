#pragma once

// History that lies in the engine's directory, but is not among the versions that it holds. Each
// annex is read by a read-only engine of its own, so nothing that commits, seals or recovers knows
// of it. It answers reads, and is neither offered to peers nor counted as a copy.
//
//   an annex                   is served                             and proved against
//   an archive (archive.h)     up to a header that the engine has    any later version
//   a range that is set aside  if its certificate shows an ancestor  that certificate

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/blocking_mutex.h"
#include "engine/gate.h"

namespace tallyfold {

// Whether two certificates alone show that the earlier version is an ancestor of the later.
using AncestorTest = std::function<bool(const Committed& earlier, const Committed& later)>;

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
  // For the range that ends at `last`, and that no peer can prove any more. It serves only one that
  // the node set aside by itself, for being behind: an operator's resync may follow a fork.
  Status ServeSetAside(Version last, const AncestorTest& is_ancestor);
  // Comes before anything writes to an annex's files.
  void Close();
  // A reader would keep the space of the files that retention deletes.
  void CloseExpired();

  // These do no I/O.

  // Null if the engine holds the version itself, or no annex serves it.
  std::shared_ptr<const Engine> Serving(Version version) const;
  std::vector<VersionSpan> AddServed(std::vector<VersionSpan> held) const;
  // What a refusal of the version becomes: one that an archive has is not pruned.
  Status Refusal(Version version, Status refusal) const;
  // Whether an archive has versions below those that the engine holds, or in a gap.
  bool HasUnheldArchive() const;
  // The end of the range that serves the version, if only that can confirm it.
  std::optional<Committed> CertifiedEndOf(Version version) const;

  // From an archive. kPruned if none has it.
  Result<Hash> Node(AccumulatorNode node) const;

 private:
  struct Annex {
    std::string directory;  // Of an archive.
    VersionSpan stored;
    Header end;  // The last that is served, if any is.
    std::shared_ptr<const Engine> reader;
    bool is_other_history = false;
    bool is_attached = false;

    bool is_archive() const { return !directory.empty(); }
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

  const Site& site_;
  Gate& gate_;
  BlockingMutex changing_{site_.runtime};
  mutable std::mutex mutex_;
  std::shared_ptr<const List> list_ = std::make_shared<List>();  // Guarded by mutex_.
};

}  // namespace tallyfold
