#include "engine/repair/live_repair.h"

#include "base/check.h"
#include "engine/repair/frame_source.h"

namespace tallyfold {
namespace {

// A rewrite keeps clear of the device's sectors that commits may be writing.
constexpr std::uint64_t kClearanceBytes = 2 * kPageBytes;

// Its pass keeps pruning and sealing from dropping the frames.
class LiveRepair {
 public:
  LiveRepair(const View& view, Committer& committer, RepairSource* peers, LedgerPart part)
      : site_(view.stores->site()),
        marker_(*view.marker),
        ledger_(view.stores->ledger()),
        committer_(committer),
        part_(part),
        log_(ledger_.store(part).log()),
        source_(view, peers) {}

  Result<bool> Mend(const LedgerDamage& damage) {
    TF_ASSIGN(const std::optional<std::uint64_t> position, FindBadSector(damage));
    if (!position) return false;
    TF_ASSIGN(const Log::Damage around, log_.Surround(*position));
    if (!around.before || !around.after ||
        around.before->version < marker_.LogFloorOf(IndexOf(part_)) ||
        around.after->position + kClearanceBytes > marker_.progress[IndexOf(part_)].end_position) {
      return false;
    }
    Progress end = *around.before;
    while (Next(end.version) < around.after->version()) {
      TF_ASSIGN(end, RewriteAfter(end));
    }
    const Progress start = *around.before;
    if (end == start || around.after->previous() != end) return false;
    TF_ASSIGN(const auto still_bad, FindBadSector(start.end_position, end.end_position));
    if (still_bad) return false;

    site_.damage.ForgetLedgerIf([&](const LedgerDamage& known) {
      if (known.part != part_) return false;
      if (known.version) return *known.version > start.version && *known.version <= end.version;
      return known.position >= start.end_position && known.position < end.end_position;
    });
    site_.runtime.Log(Severity::kInfo,
                      fmt::format("repaired versions {} to {} of {}", Number(Next(start.version)),
                                  Number(end.version), ledger_.store(part_).name()));
    return true;
  }

 private:
  Result<std::optional<std::uint64_t>> FindBadSector(const LedgerDamage& damage) const {
    if (damage.position) return FindBadSector(*damage.position, *damage.position + 1);
    TF_ASSIGN(const FrameInfo frame, log_.Find(*damage.version));
    return FindBadSector(frame.position, frame.progress.end_position);
  }

  Result<std::optional<std::uint64_t>> FindBadSector(std::uint64_t begin, std::uint64_t end) const {
    TF_ASSIGN(const Log::Scrubbed scrubbed, log_.Scrub(begin, end - begin));
    return scrubbed.broken_seam ? std::nullopt : scrubbed.damaged_position;
  }

  Result<std::unique_ptr<Pin>> Borrow(Version version) {
    if (!site_.options.lend) return std::unique_ptr<Pin>();
    const Result<Snapshot::ReadingBytes> bytes = ledger_.BytesToRead(version);
    return site_.options.lend({.bytes = bytes.ok() ? 2 * bytes->version : kMaxBlockRecordsBytes,
                               .given_up = site_.options.should_stop});
  }

  Result<Progress> RewriteAfter(const Progress& before) {
    if (site_.options.should_stop && site_.options.should_stop()) {
      return Error(Code::kCancelled, "the repair was stopped");
    }
    const Version version = Next(before.version);
    TF_ASSIGN(const std::unique_ptr<Pin> loan, Borrow(version));
    TF_ASSIGN(const std::string payload, source_.Frame(part_, version));
    TF_TRY(committer_.Amend([&](OverallMarker& marker) {
      marker.repairs[IndexOf(part_)] = {.first = version, .before = before};
    }));
    // A sync that fails may drop a commit's bytes in the same file. So it runs where no marker can
    // be written until its error has latched (C4).
    Result<Progress> end = before;
    TF_TRY(committer_.Amend([&](OverallMarker& marker) {
      end = log_.Rewrite(before, version, payload);
      if (end.ok() || end.status().code() == Code::kMismatch) {
        marker.repairs.erase(IndexOf(part_));
      } else {
        std::ignore = committer_.Latch(end.status());
      }
    }));
    return end;
  }

  const Site& site_;
  const OverallMarker& marker_;
  Ledger& ledger_;
  Committer& committer_;
  const LedgerPart part_;
  Log& log_;
  FrameSource source_;
};

}  // namespace

Result<bool> RepairLive(Gate& gate, Committer& committer, RepairSource* peers) {
  TF_ASSIGN(const Gate::Pass pass, gate.Enter());
  // The note of an unfinished repair must not be replaced.
  if (!pass->marker->repairs.empty()) return false;
  const DamageLog& log = pass->stores->site().damage;
  const KnownDamage known = log.known();
  bool has_mended = false;
  for (const LedgerDamage& damage : known.ledger) {
    if (!damage.part || !log.known().Lists(damage)) continue;
    TF_ASSIGN(const bool mended, LiveRepair(*pass, committer, peers, *damage.part).Mend(damage));
    has_mended = has_mended || mended;
  }
  if (has_mended && !pass->marker->damage.empty()) {
    TF_TRY(committer.Amend([&](OverallMarker& marker) { marker.damage = log.known().Notes(); }));
  }
  return has_mended;
}

}  // namespace tallyfold
