#include "agreement_model/revival.h"

#include <algorithm>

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
