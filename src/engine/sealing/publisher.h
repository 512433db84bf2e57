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
#include "engine/sealing/catalog_files.h"

namespace tallyfold {

// For the sealer's thread.
class Publisher {
 public:
  Publisher(StoreSet& stores, Gate& gate, Committer& committer, const sealed::Workshop& workshop);

  // Comes before any other call, and again after each one that fails. Every few seconds it
  // compares the folders with the catalog, and counts the files that are missing as lost.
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
  // for a catalog, the hot records among them are deleted first.
  Status Expire(const sealed::CatalogChange& change);
  // Succeeds if a listed file is in its place, and has been read whole since the stores were
  // opened. Otherwise the file becomes a suspect.
  Status ReadBack(const sealed::ListedFile& file);

  // A retired file that is cold, or was moved to a cold one, waits for the mover to say that the
  // cold folder's part is done.
  void Release(const sealed::Identity& retired);
  bool IsReleased(const sealed::Identity& retired) const { return released_.contains(retired); }

  Status ScrubCatalog();
  // Lists the retired files again that a lost one replaced, if they are all still whole or
  // nothing is left of it. Otherwise they stay on the disk until it has been made again.
  Status TakeBackInputsOf(const sealed::ListedFile& lost);

 private:
  struct Found {
    sealed::Address address;
    std::string path;
  };
  Result<std::vector<Found>> ListFolders() const;
  // Returns the files that are there.
  std::set<sealed::Identity> Compare(const sealed::Catalog& catalog, std::span<const Found> found);
  Status Resume();
  Status Tidy();

  const Site& site_;
  StoreSet& stores_;
  SealedFiles& files_;
  Gate& gate_;
  Committer& committer_;
  const sealed::Workshop& workshop_;
  CatalogStore stored_;
  bool has_resumed_ = false;
  bool is_tidy_ = false;
  Time compare_at_{};
  bool spares_drafts_ = false;
  std::set<sealed::Identity> read_back_;
  std::set<sealed::Identity> released_;
  std::vector<sealed::Identity> deleted_;  // The catalog still has them as retired.
};

}  // namespace tallyfold
