#pragma once

// The ledger that a backup is made of: which versions its sources can give, and whether they have
// the history that earlier backups hold.

#include <optional>
#include <string>
#include <vector>

#include "sync/backup/gaps.h"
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
  // Why the sources have not given some versions.
  const GapCauses& causes() const { return causes_; }
  void NotePlanFailed() { a_plan_failed_ = true; }
  // What the last copy of a snapshot could not get.
  std::vector<Prefix>& failed_chunks() { return failed_chunks_; }
  // The next span is only the newest version, since the holder of older ones does not give them.
  void SkipHolder() { skips_holder_ = true; }

  // Comes first, and settles the version that is being saved.
  Status ChooseNewest(Version least);
  Result<SnapshotHead> Lease(Version leased);
  // The offered span that starts nearest above `wanted`, or else reaches furthest from it, of those
  // that reach `needed`. Before it gives one that starts above `needed` it waits, once in a run,
  // for sources that may hold that and are away or behind, or whose hole may close. The span has a
  // state to start from, unless it reaches back to `wanted` and the caller needs none there. If
  // damage takes all the rest, it starts above the version that is being saved.
  enum class Start : std::uint8_t { kNeeded, kNotAtWanted };
  Result<VersionSpan> BestSpan(Version wanted, std::optional<Version> needed,
                               Start start = Start::kNotAtWanted);
  // The span to plan from. It raises the version that is being saved, if that has been pruned. A
  // run that pruning has `outrun` at each floor, or that meets damage there, gives up the rest of
  // the window to save anything.
  Result<VersionSpan> SpanFor(const std::optional<Base>& base, std::optional<Version> since,
                              bool outrun);
  // A source that fails may hold what the rest have pruned. It has been waited for, and what they
  // still hold must be saved before they prune that too.
  Status AsTheRestSeeIt(const Status& error);
  // Whether a source has met damage since the last call. The error of a copy may be that of another
  // source, which was tried last.
  bool TakeBackDamaged() { return !session_->pool().TakeBackDamaged().empty(); }
  // For damage that the sources' maps do not show. Finds the versions that stop a copy of these
  // contents, up to `last`, and leaves them out of later spans. Says whether it found any.
  bool PassOverDamage(const Contents& contents, Version last);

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
  std::vector<VersionSpan> SpansOf(const Offer& offer, Version wanted, Start start) const;

  const BackupContext& context_;
  const std::string& directory_;
  BackupSession session_;
  Committed newest_;
  GapCauses causes_;
  std::vector<Prefix> failed_chunks_;
  // What probes have found: versions that no source gives, and those at which no copy can start.
  std::vector<VersionSpan> unreadable_;
  std::vector<VersionSpan> startless_;
  bool has_waited_ = false;
  bool skips_holder_ = false;
  bool a_plan_failed_ = false;
};

bool IsWorthAnotherPlan(const Status& error);

}  // namespace tallyfold::backup
