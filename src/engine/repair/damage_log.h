#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "engine/marker.h"
#include "stores/ledger/ledger.h"
#include "stores/paged/repair/lost_values.h"
#include "tallyfold/report.h"

namespace tallyfold {

struct KnownDamage {
  std::vector<LedgerDamage> ledger;
  // The first error in each file, or else in each store. The state finds the other bad bytes.
  std::vector<Status> state;

  bool empty() const { return ledger.empty() && state.empty(); }
  bool Lists(const LedgerDamage& damage) const;
  bool Lists(const Status& state_error) const;
  bool Includes(const KnownDamage& other) const;
  std::vector<Damage> List() const;
  std::vector<DamageNote> Notes() const;
};

// Versions whose frames in one log are damaged, and for the state those that lack their values.
struct LostFrames {
  VersionSpan versions;
  bool are_records = true;  // Otherwise they are the state's.
  bool is_left = false;     // A repair has had to leave them.
};

// The damage that reads and the scrub have met in one directory, which outlasts rollbacks until a
// repair. It keeps a bounded amount, since the scrub finds the rest again. Any thread may call it.
class DamageLog {
 public:
  explicit DamageLog(Runtime& runtime) : runtime_(runtime) {}

  void AddLedger(LedgerDamage damage);
  void AddState(const Status& error);
  void Recall(const std::vector<DamageNote>& notes);
  KnownDamage known() const;
  // A ledger store's are known as soon as its damage is, even beyond the bound. The state's, and
  // those of damage that was recalled or left, are known after the next call of FindFrames.
  std::vector<LostFrames> lost_frames() const;
  // Reads the logs, unless it has looked for the frames of all the damage that it knows.
  void FindFrames(Ledger& ledger, std::span<Store* const> stores);
  void ForgetLedgerIf(const std::function<bool(const LedgerDamage&)>& is_mended);
  void ForgetState(const Location& mended);
  void Clear() { Replace({}); }
  // With what a repair had to leave. That, and damage to still older versions, may then take only
  // half of the room, so that damage that can be mended is always noticed.
  void Replace(KnownDamage left);

 private:
  using Searches = std::map<std::tuple<std::string, Version, Version>, paged::LostValues>;

  // These need mutex_.
  void NoteUnlisted(const LedgerDamage& damage);
  void ForgetUnlistedWith(const LedgerDamage& mended);

  Runtime& runtime_;
  mutable std::mutex mutex_;  // Guards the rest.
  KnownDamage known_;
  KnownDamage left_;
  // The frames of the damage that found no room, by store.
  std::map<std::optional<LedgerPart>, std::vector<VersionSpan>> unlisted_;
  std::vector<LostFrames> state_frames_;
  Searches searches_;  // By their stores and frames.
  std::uint64_t repairs_ = 0;
  std::uint64_t changes_ = 0;  // Those after which frames must be looked for.
  std::uint64_t changes_searched_ = 0;
};

}  // namespace tallyfold
