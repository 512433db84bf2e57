#include "engine/repair/live_repair.h"

#include "base/check.h"
#include "engine/repair/floor_entries.h"
#include "engine/repair/frame_source.h"

namespace tallyfold {
namespace {

// A rewrite keeps clear of the device's sectors that commits may be writing.
constexpr std::uint64_t kClearanceBytes = 2 * kPageBytes;

Result<std::optional<std::uint64_t>> FindBadSector(const Log& log, std::uint64_t begin,
                                                   std::uint64_t end) {
  TF_ASSIGN(const Log::Scrubbed scrubbed, log.Scrub(begin, end - begin));
  return scrubbed.broken_seam ? std::nullopt : scrubbed.damaged_position;
}

// Mends one piece of damage. Its pass keeps pruning and sealing from dropping what it needs.
class LiveRepair {
 public:
  LiveRepair(const View& view, Committer& committer, RepairSource* peers)
      : view_(view),
        site_(view.stores->site()),
        marker_(*view.marker),
        ledger_(view.stores->ledger()),
        committer_(committer),
        peers_(peers) {}

  Result<bool> Mend(const LedgerDamage& damage) {
    const LedgerPart part = *damage.part;
    TF_ASSIGN(const std::optional<std::uint64_t> position, Locate(damage));
    if (!position) return false;
    FrameSource source(view_, peers_);
    std::unique_ptr<Pin> loan;
    const auto frame_of = [&](Version version) -> Result<std::string> {
      loan.reset();
      TF_ASSIGN(loan, Borrow(version));
      return source.Frame(part, version);
    };
    TF_ASSIGN(const std::optional<Rewritten> done,
              RewriteAround(IndexOf(part), *position, frame_of));
    if (!done) return false;
    site_.damage.ForgetLedgerIf(
        [&, start = done->start, end = done->end](const LedgerDamage& known) {
          if (known.part != part) return false;
          if (known.version) return *known.version > start.version && *known.version <= end.version;
          return known.position >= start.end_position && known.position < end.end_position;
        });
    return true;
  }

  Result<bool> Mend(const Status& state_error) {
    const Location location = state_error.location();
    if (location.file.empty()) return false;
    const Time began = site_.runtime.Now();
    const LiveMending mending{
        .floor = marker_.floor,
        .log_floor = marker_.LogFloorOf(kFirstStateStore),
        .fetch = [this](Version /*floor*/,
                        const Prefix& prefix) { return FetchAtFloor(view_, peers_, prefix); },
        .between_commits = std::bind_front(&LiveRepair::BetweenCommits, this),
        .rewrite_merkle = [this](std::uint64_t position,
                                 const LiveMending::FrameMaker& frame_of) -> Result<bool> {
          TF_ASSIGN(const auto done, RewriteAround(kFirstStateStore, position, frame_of));
          return done.has_value();
        },
        .should_stop = std::bind_front(&LiveRepair::IsStopped, this)};
    TF_ASSIGN(const bool is_mended, view_.stores->state().Mend(location, mending));
    if (!is_mended) return false;
    site_.damage.ForgetState(location);
    site_.runtime.Log(Severity::kInfo,
                      fmt::format("repaired {} beside commits in {} ms", location.file,
                                  (site_.runtime.Now() - began) / std::chrono::milliseconds(1)));
    return true;
  }

 private:
  struct Rewritten {
    Progress start;  // Before the first frame.
    Progress end;
  };

  bool IsStopped() const { return site_.options.should_stop && site_.options.should_stop(); }

  Result<std::optional<std::uint64_t>> Locate(const LedgerDamage& damage) const {
    const Log& log = ledger_.store(*damage.part).log();
    if (damage.position) return FindBadSector(log, *damage.position, *damage.position + 1);
    TF_ASSIGN(const FrameInfo frame, log.Find(*damage.version));
    return FindBadSector(log, frame.position, frame.progress.end_position);
  }

  Result<std::unique_ptr<Pin>> Borrow(Version version) {
    if (!site_.options.lend) return std::unique_ptr<Pin>();
    const Result<Snapshot::ReadingBytes> bytes = ledger_.BytesToRead(version);
    return site_.options.lend({.bytes = bytes.ok() ? 2 * bytes->version : kMaxBlockRecordsBytes,
                               .given_up = site_.options.should_stop});
  }

  // Gives nothing if the frames around a bad sector are for a full repair.
  Result<std::optional<Rewritten>> RewriteAround(std::size_t store, std::uint64_t position,
                                                 const LiveMending::FrameMaker& frame_of) {
    Log& log = *view_.stores->stores()[store]->commit_log();
    TF_ASSIGN(const Log::Damage around, log.Surround(position));
    if (!around.before || !around.after || around.before->version < marker_.LogFloorOf(store) ||
        around.after->position + kClearanceBytes > marker_.progress[store].end_position) {
      return std::nullopt;
    }
    const Progress start = *around.before;
    Progress end = start;
    while (Next(end.version) < around.after->version()) {
      if (IsStopped()) return Error(Code::kCancelled, "the repair was stopped");
      TF_ASSIGN(const std::string payload, frame_of(Next(end.version)));
      TF_ASSIGN(end, RewriteAfter(store, end, payload));
    }
    if (end == start || around.after->previous() != end) return std::nullopt;
    TF_ASSIGN(const auto still_bad, FindBadSector(log, start.end_position, end.end_position));
    if (still_bad) return std::nullopt;
    site_.runtime.Log(Severity::kInfo,
                      fmt::format("repaired versions {} to {} of {}", Number(Next(start.version)),
                                  Number(end.version), StoreNames()[store]));
    return Rewritten{start, end};
  }

  Result<Progress> RewriteAfter(std::size_t store, const Progress& before,
                                std::string_view payload) {
    const Version version = Next(before.version);
    TF_TRY(committer_.Amend([&](OverallMarker& marker) {
      marker.repairs[store] = {.first = version, .before = before};
    }));
    Result<Progress> end = before;
    TF_TRY(committer_.Amend([&](OverallMarker& marker) {
      end = view_.stores->stores()[store]->commit_log()->Rewrite(before, version, payload);
      if (end.ok() || end.status().code() == Code::kMismatch) {
        marker.repairs.erase(store);
      } else {
        std::ignore = committer_.Latch(end.status());
      }
    }));
    return end;
  }

  // A sync that fails may drop a commit's bytes in the same file. So a write to a log runs where no
  // marker can be written until its error has latched (C4).
  Status BetweenCommits(const std::function<Status()>& write) {
    Status written;
    TF_TRY(
        committer_.Amend([&](OverallMarker& /*marker*/) { written = committer_.Latch(write()); }));
    return written;
  }

  const View& view_;
  const Site& site_;
  const OverallMarker& marker_;
  Ledger& ledger_;
  Committer& committer_;
  RepairSource* const peers_;
};

}  // namespace

LiveRepaired RepairLive(Gate& gate, Committer& committer, RepairSource* peers) {
  LiveRepaired repaired;
  const auto mend = [&](const auto& damage) -> Status {
    TF_ASSIGN(const Gate::Pass pass, gate.Enter());
    const DamageLog& log = pass->stores->site().damage;
    // The note of an unfinished repair must not be replaced.
    if (!pass->marker->repairs.empty() || !log.known().Lists(damage)) return {};
    TF_ASSIGN(const bool is_mended, LiveRepair(*pass, committer, peers).Mend(damage));
    repaired.has_mended = repaired.has_mended || is_mended;
    if (!is_mended || pass->marker->damage.empty()) return {};
    return committer.Amend([&](OverallMarker& marker) { marker.damage = log.known().Notes(); });
  };
  const auto note = [&](Status status) {
    if (repaired.obstacle.ok()) repaired.obstacle = std::move(status);
  };
  const Result<KnownDamage> known = [&]() -> Result<KnownDamage> {
    TF_ASSIGN(const Gate::Pass pass, gate.Enter());
    return pass->stores->site().damage.known();
  }();
  if (!known.ok()) return {.obstacle = known.status()};
  for (const Status& error : known->state) {
    if (committer.error().ok()) note(mend(error));
  }
  // Peers that fail for one would keep each of the others waiting as long.
  Status ledger;
  for (const LedgerDamage& damage : known->ledger) {
    if (damage.part && ledger.ok()) ledger = mend(damage);
  }
  note(std::move(ledger));
  return repaired;
}

}  // namespace tallyfold
