#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sealed/catalog.h"
#include "tallyfold/disk.h"
#include "tallyfold/report.h"

namespace tallyfold {

inline constexpr std::string_view kLostFilesName = "lost-files";

// The sealed files of one directory that are missing, or damaged beyond their parity. Such a file
// stays in the catalog until another has been made in its place, so whatever is left of it can
// still be read (H2). This outlasts rollbacks and discards, and a note of it outlasts the process.
// Any thread may call it.
class LostFiles {
 public:
  explicit LostFiles(Runtime& runtime) : runtime_(runtime) {}

  // A suspect is a file in which a read has met trouble, and which has yet to be checked.
  void Suspect(const sealed::Identity& identity);
  // For a suspect that could not be checked. It is not taken again before then.
  void Postpone(const sealed::Identity& identity, Time until);
  std::optional<sealed::Identity> TakeSuspect();
  bool IsSuspect(const sealed::Identity& identity) const;

  void Add(const sealed::ListedFile& file, const Status& cause);
  // For a table that the records deny. No check of the file alone can clear it.
  void Refute(const sealed::ListedFile& file, const Status& cause);
  bool IsRefuted(const sealed::Identity& identity) const;
  void Forget(const sealed::Identity& identity);
  // Forgets those that the catalog does not list, and follows the rest into their present ranges.
  void KeepListed(const sealed::Catalog& catalog);
  // The note is only a list of identities. Saving does no I/O unless that has changed.
  Status Save(Disk& disk, const std::string& directory);
  void Recall(Disk& disk, const std::string& directory, const sealed::Catalog& catalog);
  void CountRepair() { ++repairs_; }
  std::uint64_t repairs() const { return repairs_; }
  bool Has(const sealed::Identity& identity) const;
  // The files of a series that follow the last lost one.
  std::span<const sealed::ListedFile> AfterLast(std::span<const sealed::ListedFile> series) const;

  // Only the sealer publishes. Another thread names each draft before it writes that, so that the
  // sealer spares it, and offers a replacement once it is proved. `owner` tells the writers apart.
  bool IsDraft(const sealed::Identity& identity) const;
  void Offer(const sealed::Identity& lost, const std::optional<sealed::ListedFile>& replacement);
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
  std::vector<Lost> ListWithSetAside() const;
  std::vector<Lost> List() const;
  // Neighbours are joined.
  std::vector<LostHistory> Ranges() const;

  // How the last search among peers ended, for versions that are lost or lie in a gap.
  void NoteSearch(VersionSpan versions, bool was_in_vain);
  std::vector<VersionSpan> sought_in_vain() const;

 private:
  Runtime& runtime_;
  std::atomic<std::uint64_t> repairs_ = 0;
  mutable std::mutex mutex_;  // Guards the rest.
  std::map<sealed::Identity, Time> suspects_;
  std::set<sealed::Identity> refuted_;
  std::string saved_;
  std::map<sealed::Identity, const void*> drafts_;
  bool have_drafts_ended_ = false;
  std::map<sealed::Identity, Lost> lost_;
  std::vector<VersionSpan> sought_in_vain_;
};

}  // namespace tallyfold
