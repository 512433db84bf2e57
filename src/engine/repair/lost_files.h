#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sealed/catalog.h"
#include "tallyfold/report.h"

namespace tallyfold {

// The sealed files of one directory that are missing, or damaged beyond their parity. Such a file
// stays in the catalog until another has been made in its place, so whatever is left of it can
// still be read (H2). This outlasts rollbacks. Any thread may call it.
class LostFiles {
 public:
  explicit LostFiles(Runtime& runtime) : runtime_(runtime) {}

  // A suspect is a file in which a read has met trouble, and which has yet to be checked.
  void Suspect(const sealed::Identity& identity);
  std::optional<sealed::Identity> TakeSuspect();
  bool IsSuspect(const sealed::Identity& identity) const;

  void Add(const sealed::ListedFile& file, const Status& cause);
  void Forget(const sealed::Identity& identity);
  // Forgets those that the catalog does not list.
  void KeepListed(const sealed::Catalog& catalog);
  bool Has(const sealed::Identity& identity) const;
  // The files of a series that follow the last lost one.
  std::span<const sealed::ListedFile> AfterLast(std::span<const sealed::ListedFile> series) const;

  // Only the sealer publishes. Another thread names each draft before it writes that, so that the
  // sealer spares it, and offers a replacement once it is proved. `owner` tells the writers apart.
  bool IsDraft(const sealed::Identity& identity) const;
  void Offer(const sealed::Identity& lost, const sealed::ListedFile& replacement);
  void AddDraft(const void* owner, const sealed::Identity& draft);
  void EndDrafts(const void* owner);
  // Whether any have ended since the last call, and so may be left for the sealer to delete.
  bool TakeEndedDrafts();

  struct Lost {
    sealed::ListedFile file;
    std::string cause;

    std::optional<sealed::ListedFile> replacement;
  };
  // By kind, shard and version, so a file comes after all those that it can be made from.
  std::vector<Lost> List() const;
  // Neighbours are joined.
  std::vector<LostHistory> Ranges() const;

 private:
  Runtime& runtime_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::set<sealed::Identity> suspects_;
  std::map<sealed::Identity, const void*> drafts_;
  bool have_drafts_ended_ = false;
  std::map<sealed::Identity, Lost> lost_;
};

}  // namespace tallyfold
