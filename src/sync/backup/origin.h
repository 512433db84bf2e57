#pragma once

// The ledger that a backup is made of: which versions its sources can give, and whether they have
// the history that earlier backups hold.

#include <optional>
#include <string>

#include "sync/backup/plan.h"
#include "sync/backup/reader.h"

namespace tallyfold::backup {

// For one thread, and one run.
class Origin {
 public:
  // Errors name whatever `directory` then is. It and the context must outlive this.
  Origin(const BackupContext& context, Sources sources, const std::string& directory);

  SyncSession& session() { return *session_; }
  const Committed& newest() const { return newest_; }
  Version version() const { return newest_.header.version; }
  // Whether a source that was waited for in vain may hold what the others have pruned.
  bool holder_away() const { return holder_away_; }
  void NotePlanFailed() { a_plan_failed_ = true; }
  // The proofs of the spans up to there need a file that the source has lost.
  void PassOver(Version last) { passed_over_ = last; }
  // The next span is only the newest version, since the holder of older ones does not give them.
  void SkipHolder() { skips_holder_ = true; }

  // Comes first, and settles the version that is being saved.
  Status ChooseNewest(Version least);
  Result<SnapshotHead> Lease(Version leased);
  // The offered span that starts nearest above `wanted`, or else reaches furthest from it, of those
  // that reach `needed`. Before it gives one that starts above `needed` it waits, once in a run,
  // for sources that may hold that, and are away or behind.
  Result<VersionSpan> BestSpan(Version wanted, std::optional<Version> needed);
  // The span to plan from. It raises the version that is being saved, if that has been pruned. A
  // run that pruning has `outrun` at each floor, or that meets damage there, gives up the rest of
  // the window to save anything.
  Result<VersionSpan> SpanFor(const std::optional<Base>& base, std::optional<Version> since,
                              bool outrun);
  // A source that fails may hold what the rest have pruned. It has been waited for, and what they
  // still hold must be saved before they prune that too.
  Status AsTheRestSeeIt(const Status& error);

  // Succeeds if the source has the header in its history.
  Status Continues(const Header& header);
  // The source knows only of its latest going back, so its silence shows nothing.
  bool MayHaveParted(const Folder& folder) const;
  // Succeeds only if a header of the source's shows that it has the folder's history. The one after
  // the folder's last does, and is pruned later.
  Status CheckKept(const Folder& folder);

  Status SourceBehind(const Folder& folder) const;
  Status OtherHistory(Version at) const;

 private:
  Result<Committed> NewestOffer(Version least);
  Result<Committed> ReadCurrent() const;
  // Reading back, or waiting for a source, can outlast the retention window. The later version is
  // leased at once. The first is not, since that could cost an interrupted backup its own lease.
  Status ChooseLater();
  // Whether the source can prove what it holds against the version that is being saved. Asking what
  // was given up takes a while, so that waits until some plan has failed.
  bool CanServe(const Offer& offer) const;

  const BackupContext& context_;
  const std::string& directory_;
  BackupSession session_;
  Committed newest_;
  CommitPoint passed_over_;
  bool holder_away_ = false;
  bool skips_holder_ = false;
  bool a_plan_failed_ = false;
};

bool IsWorthAnotherPlan(const Status& error);

}  // namespace tallyfold::backup
