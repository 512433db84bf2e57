#include "engine/repair/damage_log.h"

#include <algorithm>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMaxLedgerDamage = 64;

Damage DamageAt(const Location& location, std::string store, std::string cause) {
  return {.store = std::move(store),
          .cause = std::move(cause),
          .file = location.file,
          .offset = location.offset,
          .length = location.length};
}

Damage Describe(const LedgerDamage& damage) {
  return DamageAt(damage.location, damage.part ? StoreNames()[IndexOf(*damage.part)] : "ledger",
                  damage.cause);
}

// A read knows only the version and a scrub only the position, so some pairs have no order.
bool IsNoNewer(const LedgerDamage& damage, const LedgerDamage& other) {
  if (damage.version && other.version) return *damage.version <= *other.version;
  return damage.part == other.part && damage.position && other.position &&
         *damage.position <= *other.position;
}

}  // namespace

bool KnownDamage::Lists(const LedgerDamage& damage) const {
  return std::ranges::any_of(ledger, [&](const LedgerDamage& other) {
    return other.part == damage.part && other.version == damage.version &&
           other.position == damage.position;
  });
}

bool KnownDamage::Lists(const Status& state_error) const {
  return std::ranges::any_of(state, [&](const Status& other) {
    return other.location().store == state_error.location().store;
  });
}

bool KnownDamage::Includes(const KnownDamage& other) const {
  const auto listed = [this](const auto& damage) { return Lists(damage); };
  return std::ranges::all_of(other.ledger, listed) && std::ranges::all_of(other.state, listed);
}

std::vector<Damage> KnownDamage::List() const {
  std::vector<Damage> list;
  std::ranges::transform(ledger, std::back_inserter(list), Describe);
  for (const Status& error : state) {
    const Location location = error.location();
    list.push_back(
        DamageAt(location, location.store.empty() ? "state" : location.store, error.message()));
  }
  return list;
}

std::vector<DamageNote> KnownDamage::Notes() const {
  std::vector<DamageNote> notes;
  for (const LedgerDamage& damage : ledger) {
    const std::size_t store = damage.part ? IndexOf(*damage.part) : DamageNote::kSomeLedgerStore;
    notes.push_back({static_cast<std::uint8_t>(store), damage.version, damage.position});
  }
  const auto& names = StoreNames();
  for (const Status& error : state) {
    const auto name =
        std::find(names.begin() + kLedgerParts.size(), names.end(), error.location().store);
    const std::size_t store =
        name == names.end() ? DamageNote::kSomeStateStore : name - names.begin();
    notes.push_back({.store = static_cast<std::uint8_t>(store)});
  }
  return notes;
}

void DamageLog::Recall(const std::vector<DamageNote>& notes) {
  const std::string cause = "it was found before the last start, and has not been mended";
  for (const auto& [store, version, position] : notes) {
    if (store < kLedgerParts.size() || store == DamageNote::kSomeLedgerStore) {
      const auto part =
          store < kLedgerParts.size() ? std::optional(kLedgerParts[store]) : std::nullopt;
      AddLedger({.part = part, .version = version, .position = position, .cause = cause});
    } else {
      const Status error(Code::kCorrupt, cause);
      AddState(store < kStoreCount
                   ? error.At({.store = StoreNames()[store]}).During(StoreNames()[store])
                   : error);
    }
  }
}

void DamageLog::AddLedger(LedgerDamage damage) {
  const Damage described = Describe(damage);
  {
    const std::lock_guard lock(mutex_);
    const bool hopeless = std::ranges::any_of(
        left_, [&](const LedgerDamage& other) { return IsNoNewer(damage, other); });
    const std::size_t room = hopeless ? kMaxLedgerDamage / 2 : kMaxLedgerDamage;
    if (known_.Lists(damage) || known_.ledger.size() >= room) return;
    known_.ledger.push_back(std::move(damage));
  }
  runtime_.Log(Severity::kError, fmt::format("damage in {}: {}", described.store, described.cause));
}

void DamageLog::AddState(const Status& error) {
  {
    const std::lock_guard lock(mutex_);
    if (known_.Lists(error)) return;
    known_.state.push_back(error);
  }
  runtime_.Log(Severity::kError, "damage in the state: " + error.message());
}

KnownDamage DamageLog::known() const {
  const std::lock_guard lock(mutex_);
  return known_;
}

void DamageLog::ForgetLedgerIf(const std::function<bool(const LedgerDamage&)>& is_mended) {
  const std::lock_guard lock(mutex_);
  std::erase_if(known_.ledger, is_mended);
  std::erase_if(left_, is_mended);
}

void DamageLog::Replace(KnownDamage left) {
  const std::lock_guard lock(mutex_);
  left_ = left.ledger;
  known_ = std::move(left);
  if (known_.ledger.size() <= kMaxLedgerDamage / 2) return;
  known_.ledger.erase(known_.ledger.begin(), known_.ledger.end() - kMaxLedgerDamage / 2);
}

}  // namespace tallyfold
