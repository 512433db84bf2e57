#include "engine/sealing/sealed_changes.h"

#include "base/check.h"
#include "engine/key_writes.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/sealing/sealed_state.h"
#include "merkle/sha256.h"

namespace tallyfold {

Status CheckSealedChanges(const Gate& gate, const View& view, const SealedChanges& claim) {
  constexpr std::uint64_t kUsualReadingBytes = 3 * sealed::kRecordsPieceBytes;
  SealedLedger files(view);
  const auto denied = [](Version version) {
    return Error(Code::kCorrupt, "the sealed files disagree on a key's value at version {}",
                 Number(version));
  };
  const auto check_value = [&](Version version, const Value& value) {
    const std::array key_hash{Sha256(claim.key)};
    StoreSet& stores = *view.stores;
    std::optional<SealedValues> sealed;
    const Result<std::vector<Value>> held =
        view.IsLogged(version) ? stores.Watch(stores.state().GetChecked(version, key_hash))
                               : sealed.emplace(gate, view).GetChecked(version, key_hash);
    if (held.ok()) return held->front() == value ? Status() : denied(version);
    const bool is_unreadable =
        version != claim.versions.first && sealed && !sealed->has_met_denial() &&
        (IsSealedDamage(held.status()) || held.status().code() == Code::kUnavailable);
    return is_unreadable ? Status() : held.status();
  };
  const auto [first, last] = claim.versions;
  TF_TRY(check_value(last, claim.changes.empty() ? Value() : claim.changes.front().value));
  for (const auto& [version, value] : claim.changes) {
    if (version == first) return check_value(version, value);
    // Nobody has found the memory for a large transaction, whereas a value has its turn.
    if (view.IsLogged(version) || files.LargeTransactionBytes(version) > kUsualReadingBytes) {
      TF_TRY(check_value(version, value));
      continue;
    }
    const auto records = files.CheckedRecordsOf(version, claim.last_writers.at(version));
    if (files.has_met_denial()) return denied(version);
    if (!records) continue;
    TF_ASSIGN(const std::optional<Write> write, LastWriteTo(claim.key, records->write_set));
    if (!write || write->value != value) return denied(version);
  }
  // With no change at the first version, the key was absent there.
  return claim.has_read_floor ? check_value(first, Value()) : Status();
}

}  // namespace tallyfold
