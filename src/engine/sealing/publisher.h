#pragma once

// The last two steps of every change to the sealed files, after they have been written as ".new"
// and proved (sealed/sealing.h):
//
//   3. A new catalog is written, and one write of the overall marker publishes it.
//   4. The files get their final names, durably. Only then are retired files deleted.
//
//   crash during                 the next start
//   writing a file or catalog    removes the ".new" files and catalogs that the marker does not
//   name the marker's write           takes either marker, and makes it durable before it gets here
//   renaming or deleting         finishes the renames, reads the replacements back, and deletes
//   a discard or a restore       removes all that is not set aside (history/set_aside.h)
//
// A file with its final name that the catalog does not know is a stray. It is counted, and neither
// read nor deleted.

#include <set>
#include <vector>

#include "engine/commit.h"

namespace tallyfold {

// For the sealer's thread.
class Publisher {
 public:
  Publisher(StoreSet& stores, Committer& committer, const sealed::Workshop& workshop);

  // Comes before any other call, and again after each one that fails. It costs nothing if the
  // folders already agree with the catalog.
  Status Settle();
  // Says that ".new" files may be left that no catalog will list.
  void ExpectDrafts() { is_tidy_ = false; }
  // For as long as another thread is writing some.
  void SpareDrafts(bool spares) {
    spares_drafts_ = spares;
    ExpectDrafts();
  }
  // `amend` makes added files readable in the same write of the marker. Nothing is then retired,
  // and if it gives false, nothing is published.
  Status Publish(sealed::CatalogChange change,
                 const std::function<bool(OverallMarker&)>& amend = {});
  // The same for files that retention has passed, and that no read needs. If the disk is too full
  // for a catalog, the records among them are deleted first.
  Status Expire(const sealed::CatalogChange& change);
  // Succeeds if a listed file is in its place, and has been read whole since the stores were
  // opened. Otherwise the file becomes a suspect.
  Status ReadBack(const sealed::ListedFile& file);

  // A retired file that is cold, or was moved to a cold one, waits for the mover to say that the
  // cold folder's part is done.
  void Release(const sealed::Identity& retired);
  bool IsReleased(const sealed::Identity& retired) const { return released_.contains(retired); }

  Status ScrubCatalog();
  // Counts as lost those of these listed files that are not in their place.
  void NoteMissing(std::span<const sealed::ListedFile> files);

 private:
  struct Found {
    sealed::Address address;
    std::string path;
  };
  Result<std::vector<Found>> ListFolders() const;
  Status Resume();
  // Lists the retired files again that a lost one replaced, if they are all still whole or
  // nothing is left of it. Otherwise they stay on the disk until it has been made again.
  Status TakeBackInputsOf(const sealed::ListedFile& lost);
  // But for Expire, the only place where a live engine deletes sealed files.
  Status Tidy();

  const Site& site_;
  StoreSet& stores_;
  SealedFiles& files_;
  Committer& committer_;
  const sealed::Workshop& workshop_;
  Hash published_;
  bool has_resumed_ = false;
  bool is_tidy_ = false;
  bool spares_drafts_ = false;
  std::set<sealed::Identity> read_back_;
  std::set<sealed::Identity> released_;
  std::vector<sealed::Identity> deleted_;  // The catalog still has them as retired.
};

}  // namespace tallyfold
