#include "sync/filler.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "sync/later_start.h"
#include "sync/marks_fetch.h"
#include "sync/range_fetch.h"
#include "sync/snapshot_sync.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kFirstSpan = 16;
constexpr std::uint64_t kMostGrowth = 64;
constexpr std::size_t kMostStarts = 2 * kShardCount;
// The smallest files of a snapshot and of the range that is published with it.
constexpr std::uint64_t kLeastStartBytes = 800 << 10;
constexpr std::uint64_t kLeastBytesPerKey = 8;

struct Gap {
  CommitPoint after;  // The newest version that is held below it.
  Version before{};
};

// Fills one span of a gap. One thread may use it.
class GapFiller {
 public:
  GapFiller(SyncSession& session, Intake& intake, Version last, const Header& anchor,
            std::uint64_t key_count, std::uint64_t largest_loan_bytes)
      : session_(session),
        intake_(intake),
        anchor_(anchor),
        last_(last),
        key_count_(key_count),
        fetcher_(session, intake, anchor, key_count, largest_loan_bytes) {}

  // The engine holds that version.
  Status ContinueAfter(Version version) {
    // After a pause, the little that merges have freed is not worth another step.
    TF_TRY(intake_.CheckRoom(kLeastStartBytes));
    TF_TRY(LeaseSnapshot(session_, version, anchor_).status());
    return FillAfter(version);
  }

  Status StartAt(Version version, const FillOptions& options) {
    // What is not published is fetched again, so it does not begin what clearly cannot fit.
    TF_TRY(intake_.CheckRoom(std::max(kLeastStartBytes + kLeastBytesPerKey * key_count_,
                                      options.dropped_bytes + options.dropped_bytes / 4)));
    for (std::size_t starts = 1;; ++starts) {
      std::vector<Prefix> failed;
      Status started = FetchStart(version, failed);
      if (started.ok()) return FillAfter(version);
      const CommitPoint later = starts < kMostStarts ? LaterStart(version, failed) : std::nullopt;
      if (!later) return started;
      version = *later;
      unpublished_.clear();
      intake_.EndDrafts();
      session_.pool().Reconsider();
    }
  }

 private:
  CommitPoint LaterStart(Version version, const std::vector<Prefix>& prefixes) {
    SourcePool& pool = session_.pool();
    FailedStart failed{{version, last_},
                       anchor_,
                       prefixes,
                       session_.piece_bytes(),
                       4 * pool.first_timeout(),
                       [&pool] { return pool.cancelled(); }};
    for (Source* const source : pool.TakeBackDamaged())
      failed.span.last = FindLaterStart(*source, failed).value_or(failed.span.last);
    return failed.span.last < last_ ? CommitPoint(failed.span.last) : std::nullopt;
  }

  Status FetchStart(Version version, std::vector<Prefix>& failed) {
    TF_ASSIGN(const SnapshotHead head, LeaseSnapshot(session_, version, anchor_));
    if (version > Version{0}) {
      const Result<sealed::ListedFile> floor = fetcher_.FetchFloor(version);
      // A source may have been restored without the records of its floor.
      if (floor.status().code() != Code::kPruned) TF_TRY(floor.status());
      if (floor.ok()) unpublished_.push_back(*floor);
      session_.pool().Reconsider();
    }
    TF_ASSIGN(const auto snapshots, fetcher_.FetchSnapshots(head.header, failed));
    unpublished_.insert(unpublished_.end(), snapshots.begin(), snapshots.end());
    return {};
  }

  Status FillAfter(Version start) {
    const std::uint64_t total = Number(last_) - Number(start);
    session_.meter().Begin(SyncPhase::kHistory, last_);
    session_.meter().Update(0, 0, total);
    for (Version done = start; done < last_;) {
      const Status fetched = FetchRound(Next(done));
      const Version before = done;
      TF_ASSIGN(done, PublishAfter(done));
      session_.meter().Update(Number(done) - Number(before), Number(done) - Number(start), total);
      TF_TRY(fetched);
    }
    return {};
  }

  // Each thread fetches one of the lowest ranges that are missing. One that is cut short leaves a
  // hole, which the next round fills first.
  Status FetchRound(Version first) {
    WorkerPool* const workers = intake_.Hurry();
    const std::size_t width = workers != nullptr ? workers->width() : 1;
    // The threads share the last round evenly.
    const std::uint64_t share = (Number(last_) - Number(first)) / width + 1;
    span_ = std::min(span_, std::max(share, kFirstSpan));
    std::vector<std::pair<Version, Version>> wanted;
    while (first <= last_ && wanted.size() < width) {
      const auto later = ready_.lower_bound(first);
      if (later != ready_.end() && later->first == first) {
        first = Next(later->second.last.version);
        continue;
      }
      const Version last = std::min(Version{Number(first) + span_ - 1},
                                    later == ready_.end() ? last_ : Previous(later->first));
      wanted.emplace_back(std::exchange(first, Next(last)), last);
    }
    std::vector<FetchedRange> ranges(wanted.size());
    Status status = TryEach(workers, wanted.size(), [&](std::size_t i) -> Status {
      TF_ASSIGN(ranges[i], fetcher_.FetchRange(wanted[i].first, wanted[i].second));
      return {};
    });
    span_ *= kMostGrowth;
    for (std::size_t i = 0; i < ranges.size(); ++i) {
      if (ranges[i].files.empty()) continue;
      span_ = std::min(span_, ranges[i].fitting_span);
      ready_.emplace(wanted[i].first, std::move(ranges[i]));
    }
    return status;
  }

  // Publishes the ranges that follow on from `done`, and returns their last version.
  Result<Version> PublishAfter(Version done) {
    std::optional<FetchedRange> newest;
    while (ready_.contains(Next(done))) {
      newest = std::move(ready_.extract(Next(done)).mapped());
      unpublished_.insert(unpublished_.end(), newest->files.begin(), newest->files.end());
      done = newest->last.version;
    }
    if (newest) {
      TF_TRY(
          intake_.Publish({std::exchange(unpublished_, {}), newest->last, anchor_, newest->path}));
      intake_.HasWaited();
      if (ready_.empty()) intake_.EndDrafts();
    }
    return done;
  }

  SyncSession& session_;
  Intake& intake_;
  const Header anchor_;
  const Version last_;
  const std::uint64_t key_count_;
  const RangeFetcher fetcher_;
  std::uint64_t span_ = kFirstSpan;
  std::map<Version, FetchedRange> ready_;  // By first version.
  std::vector<sealed::ListedFile> unpublished_;
};

// The lowest gap that lies above `passed`.
std::optional<Gap> NextGap(const Engine& engine, Version passed) {
  CommitPoint after;
  for (const auto& [first, last] : engine.held()) {
    if (first > passed) return Gap{after, first};
    after = last;
  }
  return std::nullopt;
}

// Two or more versions of a gap that one source offers, counting those that bound the gap.
struct Piece {
  VersionSpan span;
  Version anchor{};  // The first version above the gap that both that source and the engine hold.
  bool lacks_state = false;  // The source has lost the state of some of them.

  // The lowest comes first, and the longest of those.
  auto rank() const { return std::tuple(span.first, ~Number(span.last), anchor); }
};

CommitPoint FirstShared(std::span<const VersionSpan> ours, std::span<const VersionSpan> theirs,
                        Version least) {
  for (const VersionSpan& one : ours) {
    for (const VersionSpan& other : theirs) {
      const Version first = std::max({one.first, other.first, least});
      if (first <= std::min(one.last, other.last)) return first;
    }
  }
  return std::nullopt;
}

std::vector<Piece> PiecesOf(VersionSpan gap, const std::vector<Offer>& offers,
                            std::span<const VersionSpan> held) {
  std::vector<Piece> pieces;
  for (const Offer& offer : offers) {
    const std::vector<VersionSpan> offered = offer.spans();
    const CommitPoint anchor = FirstShared(held, offered, gap.last);
    const auto add = [&](VersionSpan span, bool lacks_state) {
      span = {std::max(span.first, gap.first), std::min(span.last, gap.last)};
      if (anchor && span.first < span.last) pieces.push_back({span, *anchor, lacks_state});
    };
    // Records that are still in the logs go only with their shards' roots. So what lies on each
    // side of lost state is a piece too, which is tried if the longer one fails.
    for (const VersionSpan& span : offered) {
      std::vector<VersionSpan> sides{span};
      for (const Hole& hole : offer.holes) {
        if (!hole.may_close && hole.versions.Meets(gap)) sides = Without(sides, hole.versions);
      }
      const bool lacks_state = sides != std::vector{span};
      add(span, lacks_state);
      if (!lacks_state) continue;
      for (const VersionSpan& side : sides) add(side, false);
    }
  }
  std::ranges::sort(pieces, {}, &Piece::rank);
  pieces.erase(std::ranges::unique(pieces, {}, &Piece::rank).begin(), pieces.end());
  return pieces;
}

// `gap` is what is left of the piece's gap.
Status FillPiece(SyncSession& session, Engine& engine, Intake& intake, const Gap& gap,
                 const Piece& piece, const FillOptions& options) {
  TF_ASSIGN(const Header anchor, engine.HeaderAt(piece.anchor));
  session.pool().Reconsider();
  GapFiller filler(session, intake, piece.span.last, anchor, engine.statistics().key_count,
                   options.largest_loan_bytes);
  return gap.after >= piece.span.first ? filler.ContinueAfter(*gap.after)
                                       : filler.StartAt(piece.span.first, options);
}

// A new start costs a copy of the state, so it takes the word of a few sources for the lowest piece
// only if that leaves nothing below it. Success means that no source holds any more of the gap.
Status FillGap(SyncSession& session, Engine& engine, Intake& intake, const Gap& gap,
               const FillOptions& options) {
  SourcePool& pool = session.pool();
  pool.Reconsider();
  session.meter().Begin(SyncPhase::kChoosing, std::nullopt);
  const VersionSpan whole{gap.after.value_or(options.from), gap.before};
  const std::vector<VersionSpan> held = engine.held();
  const auto covers_all = [&](const std::vector<Offer>& offers) {
    return std::ranges::count(PiecesOf(whole, offers, held), whole, &Piece::span) > 0;
  };
  const auto survey = pool.AskForOffers([](const Offer&) { return Status(); }, covers_all);
  if (pool.cancelled()) return survey.error;

  Status obstacle;
  for (const Piece& piece : PiecesOf(whole, survey.offers, held)) {
    const std::optional<Gap> left = NextGap(engine, Previous(gap.before));
    if (!left || left->before != gap.before) return obstacle;
    const std::size_t answers = survey.offers.size() + survey.idle;
    const bool is_heard =
        piece.span.first == options.from || survey.silent - survey.idle <= answers / 2;
    const bool may_start = is_heard && piece.span.first >= options.from;
    if (left->after >= piece.span.last || (left->after < piece.span.first && !may_start)) continue;
    Status status = FillPiece(session, engine, intake, *left, piece, options);
    if (status.ok() && piece.span.last == gap.before) return obstacle;
    // The proofs of a lower piece may need the very file whose loss ends it.
    if (status.code() == Code::kUnavailable &&
        (piece.span.last < gap.before || piece.lacks_state)) {
      obstacle = std::move(status);
    } else if (status.code() != Code::kPruned) {
      TF_TRY(status);
    }
  }
  TF_TRY(obstacle);
  if (survey.silent == 0) return {};
  return Error(Code::kUnavailable,
               "it keeps what it has fetched, and waits for a silent source: {}",
               survey.error.message());
}

void NoteWhatIsLeft(const Engine& engine, Intake& intake, const Gap& gap, bool was_in_vain) {
  const Version first = gap.after ? Next(*gap.after) : Version{0};
  if (first >= gap.before) return;
  std::vector<VersionSpan> left{{first, Previous(gap.before)}};
  intake.NoteSearch(left.front(), false);
  for (const VersionSpan& held : engine.held()) left = Without(left, held);
  for (const VersionSpan& span : left) intake.NoteSearch(span, was_in_vain);
}

}  // namespace

Status FillHistory(SyncSession& session, Engine& engine, FillOptions options) {
  Status obstacle;
  for (std::optional<Gap> gap = NextGap(engine, options.from); gap;
       gap = NextGap(engine, gap->before)) {
    TF_ASSIGN(const std::unique_ptr<Intake> intake,
              engine.OpenIntake([&session] { return session.pool().cancelled(); }));
    if (!gap->after && intake->options().prunes() && !options.despite_retention) continue;
    if (const auto window = intake->options().retained_versions; window && !gap->after) {
      const std::uint64_t end = Number(engine.statistics().committed.value_or(Version{0})) + 1;
      options.from = std::max(options.from, Version{end - std::min(end, *window)});
    }
    const CommitPoint floor = engine.floor();
    const Status status = FillGap(session, engine, *intake, *gap, options);
    NoteWhatIsLeft(engine, *intake, *gap, /*was_in_vain=*/status.ok());
    // The next attempt may find the sources back, and their versions kept.
    if (status.code() != Code::kUnavailable && !session.pool().cancelled()) session.ReleaseLease();
    if (const CommitPoint now = engine.floor(); now && now < floor) {
      session.runtime().Log(
          Severity::kInfo,
          fmt::format("sync: history now reaches back to version {}", Number(*now)));
    }
    if (!status.ok()) obstacle = status;
    // Other sources may hold the next gap. An engine with too many refuses only a new range.
    const bool may_go_on = status.code() == Code::kUnavailable || status.code() == Code::kInvalid;
    if (!status.ok() && !may_go_on) break;
  }
  session.meter().Begin(SyncPhase::kIdle, std::nullopt);
  // No version depends on marks, and the next call tries again.
  if (options.fetches_missing_marks && obstacle.code() != Code::kDiskFull)
    std::ignore = FetchMissingMarks(session, engine);
  if (obstacle.code() != Code::kDiskFull) return obstacle;
  const bool holds_below_gap = engine.statistics().held.size() > 1;
  return Error(Code::kDiskFull, "{}. It keeps what it has fetched{}", obstacle.message(),
               holds_below_gap ? ", unless `tallyfold history drop` deletes it" : "");
}

Status FillSpan(SyncSession& session, Engine& engine, VersionSpan span) {
  const std::optional<Gap> gap = NextGap(engine, span.first);
  if (!gap || gap->after > span.first || span.last > gap->before) {
    return Error(Code::kUnavailable, "its gaps have changed meanwhile");
  }
  TF_ASSIGN(const std::unique_ptr<Intake> intake,
            engine.OpenIntake([&session] { return session.pool().cancelled(); }));
  Status filled = FillPiece(session, engine, *intake, *gap, {span, gap->before}, {});
  session.ReleaseLease();
  session.meter().Begin(SyncPhase::kIdle, std::nullopt);
  return filled;
}

}  // namespace tallyfold
