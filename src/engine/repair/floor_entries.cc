#include "engine/repair/floor_entries.h"

#include <algorithm>

#include "base/check.h"
#include "engine/repair/frame_source.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kMostVersionsAhead = 4096;

// A sealed version's write sets have been proved to be its changes. Any other's may differ.
Result<bool> WritesUnder(const View& view, SealedLedger& sealed, Version version,
                         const Prefix& prefix) {
  bool writes = false;
  if (view.IsLogged(version)) {
    const auto visit = [&](Version, const Write& write) {
      writes = writes || prefix.Contains(Sha256(write.key));
    };
    TF_TRY(view.stores->state()
               .HistoryOf(ShardOf(prefix.bits))
               ->ReadChanges(version, 1, visit)
               .status());
    return writes;
  }
  const std::optional<VersionRecords> records = sealed.Records(version);
  if (!records) return sealed.Trouble(version);
  TF_ASSIGN(const std::vector<Update> updates, UpdatesOf(records->records.write_sets));
  return std::ranges::any_of(updates,
                             [&](const Update& one) { return prefix.Contains(one.key_hash); });
}

}  // namespace

Result<EntryList> FetchAtFloor(const View& view, RepairSource* peers, const Prefix& prefix) {
  const Version floor = view.marker->floor;
  const std::uint64_t most_ahead =
      std::min(kMostVersionsAhead, Number(view.marker->version()) - Number(floor));
  Result<EntryList> entries = FetchEntries(view, peers, floor, prefix);
  const Status at_floor = entries.status();
  std::uint64_t ahead = 0;
  while (entries.status().code() == Code::kPruned && ahead < most_ahead) {
    ahead = std::min(most_ahead, 2 * ahead + 1);
    entries = FetchEntries(view, peers, Version{Number(floor) + ahead}, prefix);
  }
  TF_TRY(entries.status());
  SealedLedger sealed(view);
  for (; ahead > 0; --ahead) {
    TF_ASSIGN(const bool differs,
              WritesUnder(view, sealed, Version{Number(floor) + ahead}, prefix));
    if (differs) return at_floor;
  }
  return entries;
}

}  // namespace tallyfold
