#include "agreement_model/revival.h"

#include <algorithm>
#include <array>

namespace tallyfold::agreement_model {
namespace {

using enum RevivalClause;

constexpr int kLastVersion = 5;

struct Point {
  int era = 0;  // Of its certificate.
  int version = 0;
};

bool Voids(Point fence, Point point) {
  return point.era < fence.era && point.version > fence.version;
}

// The later term prevails, and within a term the fence that voids more.
Point Latest(Point one, Point other) {
  if (one.era != other.era) return one.era > other.era ? one : other;
  return one.version < other.version ? one : other;
}

// When the holder of era 0 was last among the others, if era 2 followed era 1.
enum class Visit : std::uint8_t { kNever, kFromEraOne, kInEraTwo, kInEraTwoAndCrashed };

// Era 0 reached `given_up`, and era 1 went on from `shared` to `kept`.
class Case {
 public:
  Case(std::optional<RevivalClause> without, int shared, int given_up, int kept)
      : without_(without), shared_(shared), given_up_{0, given_up}, kept_{1, kept} {}

  RevivalHarm Search() const {
    for (const bool is_remote : {false, true}) {
      for (const bool has_fence : {false, true}) {
        if (MayCopyGivenUp(is_remote, has_fence)) return RevivalHarm::kGivenUpIsCopied;
      }
    }
    if (MayTakeGivenUpSnapshot()) return RevivalHarm::kGivenUpIsCopied;
    for (const Visit visit :
         {Visit::kNever, Visit::kFromEraOne, Visit::kInEraTwo, Visit::kInEraTwoAndCrashed}) {
      if (MayPermitGivenUp(visit)) return RevivalHarm::kGivenUpIsPermitted;
    }
    if (MayFollowGivenUp()) return RevivalHarm::kGivenUpIsCopied;
    if (MayOldCopyServeGivenUp()) return RevivalHarm::kGivenUpIsServed;
    if (MayWaitForGivenUp()) return RevivalHarm::kNeverHeals;
    if (MayRunRetryTwice()) return RevivalHarm::kRetryRunsTwice;
    if (MayDenyKept()) return RevivalHarm::kKeptGetsNoPermit;
    if (MayServeGivenUp()) return RevivalHarm::kGivenUpIsServed;
    return MayNameGivenUpSender() ? RevivalHarm::kGivenUpNamesASender : RevivalHarm::kNone;
  }

 private:
  bool Has(RevivalClause clause) const { return without_ != clause; }

  // The holder of era 1 has no fence of its own if it was restored from a backup. A healer copies
  // the first report that it will follow, and may hear either first.
  bool MayCopyGivenUp(bool is_remote, bool has_fence) const {
    Point fence;
    if (!is_remote || Has(kFenceOfAnswers)) {
      fence = {1, has_fence ? shared_ : kept_.version - (Has(kFenceBelowVersion) ? 1 : 0)};
    }
    int permitted = 0;
    for (const Point held : {given_up_, kept_}) {
      if (!Voids(fence, held)) permitted = std::max(permitted, held.version);
    }
    return !Voids(fence, given_up_) &&
           (given_up_.version >= permitted || !Has(kNothingBelowPermit));
  }

  // The holder of era 0 may be the only source that an empty node reaches.
  bool MayTakeGivenUpSnapshot() const {
    const auto takes = [this](Point fence, int permitted) {
      return !(Has(kSnapshotsAreFenced) && Voids(fence, given_up_)) &&
             !(Has(kNoSnapshotBelowPermit) && given_up_.version < permitted);
    };
    // Before era 1's first commit, and after a second loss with either fence in the permit.
    return takes(Has(kExpectedFence) ? Point{1, shared_} : Point{}, 0) ||
           takes({1, shared_}, kept_.version) || takes({1, kept_.version - 1}, kept_.version);
  }

  // Validators of era 1 start again, perhaps before its fence has reached them, and hear a follower
  // that holds era 0.
  bool MayFollowGivenUp() const {
    for (const Point fence : {Point{}, Point{1, shared_}, LastFence()}) {
      const bool is_left = given_up_.era < kept_.era && Has(kNoFollowerOfEarlierEra);
      if (!is_left && !Voids(fence, given_up_)) return true;
    }
    return false;
  }

  // A quorum starts from copies of era 0, with either its pins or a follower of era 1.
  bool MayOldCopyServeGivenUp() const {
    const bool is_behind_pin =
        Has(kPinComparesEras) ? given_up_.era < kept_.era : given_up_.version < kept_.version;
    // A later version of the follower's contradicts the copies when they fetch it.
    const Point fence = Has(kFenceOfFollower) ? Point{1, kept_.version - 1} : Point{};
    const bool is_stopped = kept_.version > given_up_.version || Voids(fence, given_up_);
    return !is_behind_pin || !is_stopped;
  }

  // The holder of era 0 heals into era 1 before that has a fence, and pins its version under the
  // new era's term. It then halts, resyncs, and hears a quorum that holds all of era 1.
  bool MayWaitForGivenUp() const {
    return std::ranges::any_of(std::array{shared_, kept_.version - 1}, [&](int fenced) {
      return given_up_.version > kept_.version &&
             !(Has(kFenceVoidsPin) && Voids({1, fenced}, given_up_));
    });
  }

  // Era 2 went on from all of era 1.
  Point LastFence() const { return {2, kept_.version}; }

  // What the holder of era 0 has on its disk afterwards.
  Point FenceAfter(Visit visit) const {
    if (visit == Visit::kNever) return {};
    Point fence = visit == Visit::kFromEraOne ? Point{1, shared_} : Point{};
    const bool has_halted = Voids(fence, given_up_);
    if (!has_halted || !Has(kOwnFenceKept)) fence = Latest(fence, LastFence());
    if (has_halted || Voids(fence, given_up_) || !Has(kOwnFenceMade)) return fence;
    // A crash before the halt is saved only makes it meet the contradiction again.
    const bool is_lost = visit == Visit::kInEraTwoAndCrashed && !Has(kFenceBeforeHalt);
    return is_lost ? fence : Point{1, given_up_.version - 1};
  }

  // Then all is lost but that holder, a backup of era 1, and perhaps a file with the last fence.
  bool MayPermitGivenUp(Visit visit) const {
    const Point own = FenceAfter(visit);
    for (int backup = shared_ + 1; backup <= kept_.version; ++backup) {
      for (const bool has_file : {false, true}) {
        // The rules cannot tell a holder that was never seen again from one that era 2 went on
        // from, if it holds just that version.
        if (visit == Visit::kNever && has_file && given_up_.version == kept_.version) continue;
        const Point in_files = Latest(own, has_file ? LastFence() : Point{});
        const Point fence = Latest(in_files, {1, backup - 1});
        const bool counts =
            !Voids(fence, given_up_) && !(Has(kHoldersFenceCounts) && Voids(own, given_up_));
        const int least = std::max(backup, Has(kNoPermitBelowFence) ? in_files.version : 0);
        if (counts && given_up_.version >= least) return true;
      }
    }
    return false;
  }

  // The holder of era 0 searched it for a request, which era 1 then ran. It resyncs, and gets a
  // retry, for which it searches the versions above its mark.
  bool MayRunRetryTwice() const {
    for (int after = 0; after <= shared_; ++after) {
      const int mark = Has(kSearchesForgotten) ? after : given_up_.version;
      for (int ran = shared_ + 1; ran <= kept_.version; ++ran) {
        if (ran <= mark) return true;
      }
    }
    return false;
  }

  // The holder of era 1 was once restored from backups that reached the end of era 0.
  bool MayDenyKept() const {
    const int noted = Has(kNoteDropped) ? 0 : given_up_.version;
    return noted > kept_.version;
  }

  // The holder of era 0 returns at any moment of era 1, whose first certificate brings the fence.
  bool MayServeGivenUp() const {
    for (int ordered = shared_; ordered <= kept_.version; ++ordered) {
      for (int certified = shared_; certified <= ordered; ++certified) {
        const Point fence = certified > shared_ ? Point{1, shared_} : Point{};
        const int reached = Has(kAwaitCertified) ? certified : ordered;
        if (!Voids(fence, given_up_) && reached >= given_up_.version) return true;
      }
    }
    return false;
  }

  // A node keeps only the latest fence. That may take in era 1's own blocks, or be of era 2. The
  // node has committed the shared versions under era 0's certificates.
  bool MayNameGivenUpSender() const {
    for (int fenced = shared_; fenced <= kept_.version; ++fenced) {
      for (int version = shared_ + 1; version <= given_up_.version; ++version) {
        const bool is_own = version <= shared_ || !Has(kOriginsOfOwnCommits);
        if (is_own && !Voids({1, fenced}, {0, version})) return true;
      }
    }
    return false;
  }

  std::optional<RevivalClause> without_;
  int shared_;
  Point given_up_;
  Point kept_;
};

}  // namespace

RevivalHarm SearchRevivals(std::optional<RevivalClause> without) {
  for (int shared = 0; shared < kLastVersion; ++shared) {
    for (int given_up = shared + 1; given_up <= kLastVersion; ++given_up) {
      for (int kept = shared + 1; kept <= kLastVersion; ++kept) {
        const RevivalHarm harm = Case(without, shared, given_up, kept).Search();
        if (harm != RevivalHarm::kNone) return harm;
      }
    }
  }
  return RevivalHarm::kNone;
}

}  // namespace tallyfold::agreement_model
