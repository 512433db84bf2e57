#pragma once

// Spreads requests over sources, and learns which to avoid.
//
//   a source that                  is
//   sends what fails its proof     dropped
//   no longer holds the version    dropped
//   fails or does not answer       rested, for twice as long each time
//   is far slower than another     used only when no other can be

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "sync/source.h"

namespace tallyfold {

struct PoolOptions {
  // How many sources are in use at once. The rest stand by, in the order given.
  std::size_t active_sources = 8;
  Duration first_timeout = std::chrono::seconds(4);
  // How long to go on when no source answers.
  Duration patience = std::chrono::seconds(30);
  // Give up with the source's own error code. A node leaves this off, since it would take a
  // peer's failing disk for its own.
  bool pass_errors = false;
  // End a request at once with kInvalid, if a source says that.
  bool invalid_is_final = false;
};

// Any thread may call it.
class SourcePool {
 public:
  SourcePool(Runtime& runtime, Sources sources, PoolOptions options);

  // Asks one source and proves its answer. Returns the bytes that it received.
  using Attempt = std::function<Result<std::size_t>(Source&, Duration timeout)>;

  // Tries sources until an attempt succeeds. When all are dropped or patience ends, it fails with
  // kPruned if some no longer hold the version, and otherwise with kUnavailable.
  Status Ask(const Attempt& attempt);

  // For what few may have and all can do without. Tries the sources that have not failed, once each
  // and up to the number in use at once. Says whether one succeeded, and holds nothing against any.
  bool AskInPassing(const Attempt& attempt);

  // Asks the sources for their offers, a few at a time, until `enough` is true of all the offers
  // so far or every source has been asked. It leaves out offers that `check` refuses.
  struct Survey {
    std::vector<Offer> offers;
    std::size_t silent = 0;  // Sources that were asked and gave no good offer.
    std::size_t idle = 0;    // Those of them that answered that they can give nothing for now.
    Status error;            // What to report if the offers will not do.
  };
  Survey AskForOffers(const std::function<Status(const Offer&)>& check,
                      const std::function<bool(const std::vector<Offer>&)>& enough);

  // The sources whose last answer was good.
  std::vector<Source*> InUse() const;
  // Those too that gave a good answer, and have since only lacked some version.
  std::vector<Source*> Used() const;

  // Whether an Ask has failed since the last Reconsider, after some source said that it had pruned.
  bool gave_up_on_pruned() const;

  // Before work on other versions: takes back the sources that lacked one, or all if none is left.
  void Reconsider();
  // Takes back, and gives, those that were dropped for bad bytes. They may only have some damage.
  std::vector<Source*> TakeBackDamaged();
  Duration first_timeout() const { return options_.first_timeout; }

  // Makes every Ask, now and later, end with kCancelled.
  void Cancel();
  bool cancelled() const;

 private:
  enum class Standing : std::uint8_t { kUntried, kGood, kFailing, kPruned, kLiar };
  struct Member {
    std::unique_ptr<Source> source;
    Standing standing = Standing::kUntried;
    bool has_served = false;
    std::size_t in_flight = 0;
    std::size_t window = 1;
    std::size_t failures = 0;  // In a row.
    std::size_t timeout_doublings = 0;
    double seconds_per_byte = 0;  // Zero until it has been measured.
    Time rests_until;
    Time suspect_until;
    Time slow_until;

    bool dropped() const { return standing == Standing::kPruned || standing == Standing::kLiar; }
  };

  // These need mutex_.
  Member* Pick(Time now);
  Duration TimeoutOf(const Member& member) const;
  void NoteSuccess(Member& member, std::size_t bytes, Time started);
  void NoteFailure(Member& member, const Status& error, Time started);
  bool SomeHavePruned() const;
  Status GiveUp() const;

  Runtime& runtime_;
  const PoolOptions options_;
  mutable std::mutex mutex_;
  const std::unique_ptr<Condition> changed_;
  std::vector<Member> members_;     // Guarded by mutex_, but for each one's source.
  Time last_success_;               // Guarded by mutex_.
  Status last_error_;               // Guarded by mutex_.
  bool cancelled_ = false;          // Guarded by mutex_.
  bool gave_up_on_pruned_ = false;  // Guarded by mutex_.
};

}  // namespace tallyfold
