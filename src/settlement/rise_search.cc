#include "settlement/rise_search.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/check.h"

namespace tallyfold {
namespace {

// A burst makes the rate misleading, and older history is dearer and less often at hand.
constexpr double kMostStrideGrowth = 16;

class Search {
 public:
  Search(std::uint64_t wanted, const NumberAtVersion& newest,
         const std::function<Result<std::uint64_t>(Version)>& number_at)
      : wanted_(wanted), newest_(newest), number_at_(number_at), reached_(newest) {}

  // Versions between two that failed are taken to fail too, so it looks above them and then below.
  Status Narrow(const VersionSpan& span) {
    std::optional<Failure> failed;
    for (;;) {
      std::uint64_t begin = std::max(Number(span.first), first_unknown());
      std::uint64_t end = std::min(Number(span.last) + 1, reached_.version);
      if (failed && (failed->last < begin || failed->first >= end)) failed.reset();
      if (failed && failed->last + 1 < end) {
        begin = failed->last + 1;
      } else if (failed) {
        end = failed->first;
      }
      if (begin >= end) break;
      const std::uint64_t version =
          failed ? begin + (end - begin) / 2 : std::clamp(Guess(), begin, end - 1);
      const Result<std::uint64_t> number = number_at_(Version{version});
      if (number.ok()) {
        if (*number >= wanted_) reached_ = {version, *number};
        if (*number < wanted_) short_ = {version, *number};
      } else if (!IsOfOneVersion(number.status().code())) {
        return number.status();
      } else if (failed && version < failed->first) {
        failed->first = version;
      } else {
        failed = {failed ? failed->first : version, version, number.status()};
      }
    }
    if (failed && failed->why.code() != Code::kPruned) unreadable_ = failed;
    return {};
  }

  Rise Conclude() const {
    const Version reached{reached_.version};
    if (first_unknown() == reached_.version) return {reached};
    if (unreadable_ && unreadable_->first < reached_.version) return {reached, unreadable_->why};
    return {reached, Error(Code::kPruned, "this node lacks versions {} to {}", first_unknown(),
                           reached_.version - 1)};
  }

 private:
  struct Failure {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    Status why;  // Of the last.
  };

  static bool IsOfOneVersion(Code code) {
    return code == Code::kPruned || code == Code::kUnavailable || code == Code::kCorrupt;
  }

  std::uint64_t first_unknown() const { return short_ ? short_->version + 1 : 0; }

  // The number tends to rise at a steady rate, so the samples so far say where to look next.
  // Strides at least double on the way back, and every third sample after that halves the range,
  // which bounds the search whatever the number did.
  std::uint64_t Guess() {
    double step = 0;
    if (!short_) {
      const auto gone = static_cast<double>(newest_.version - reached_.version);
      step = 1 + std::clamp(Distance(reached_, newest_) - gone, gone, kMostStrideGrowth * gone);
    } else if (++guesses_between_ % 3 == 0) {
      step = static_cast<double>(reached_.version - short_->version) / 2;
    } else {
      step = Distance(*short_, reached_);
    }
    return reached_.version - std::min(static_cast<std::uint64_t>(step), reached_.version);
  }

  // How many versions before `later` the value was reached, at the rate between the two samples.
  double Distance(const NumberAtVersion& earlier, const NumberAtVersion& later) const {
    if (earlier.number >= later.number) return 0;
    return (static_cast<double>(later.number - wanted_) + 0.5) *
           static_cast<double>(later.version - earlier.version) /
           static_cast<double>(later.number - earlier.number);
  }

  const std::uint64_t wanted_;
  const NumberAtVersion newest_;
  const std::function<Result<std::uint64_t>(Version)>& number_at_;
  NumberAtVersion reached_;               // The oldest that has reached the value.
  std::optional<NumberAtVersion> short_;  // The newest that has not.
  std::optional<Failure> unreadable_;
  std::size_t guesses_between_ = 0;
};

}  // namespace

Result<Rise> FindRise(std::uint64_t wanted, const NumberAtVersion& newest,
                      std::span<const VersionSpan> held,
                      const std::function<Result<std::uint64_t>(Version)>& number_at) {
  Search search(wanted, newest, number_at);
  for (const VersionSpan& span : held | std::views::reverse) TF_TRY(search.Narrow(span));
  return search.Conclude();
}

}  // namespace tallyfold
