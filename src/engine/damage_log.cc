#include "engine/damage_log.h"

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

}  // namespace

std::vector<Damage> KnownDamage::List() const {
  std::vector<Damage> list;
  std::ranges::transform(ledger, std::back_inserter(list), Describe);
  if (state) {
    const Location location = state->location();
    list.push_back(
        DamageAt(location, location.store.empty() ? "state" : location.store, state->message()));
  }
  return list;
}

void DamageLog::AddLedger(LedgerDamage damage) {
  const Damage described = Describe(damage);
  {
    const std::lock_guard lock(mutex_);
    const bool known = std::ranges::any_of(known_.ledger, [&](const LedgerDamage& other) {
      return other.part == damage.part && other.version == damage.version &&
             other.position == damage.position;
    });
    if (known || known_.ledger.size() == kMaxLedgerDamage) return;
    known_.ledger.push_back(std::move(damage));
  }
  runtime_.Log(Severity::kError, fmt::format("damage in {}: {}", described.store, described.cause));
}

void DamageLog::AddState(const Status& error) {
  {
    const std::lock_guard lock(mutex_);
    if (known_.state) return;
    known_.state = error;
  }
  runtime_.Log(Severity::kError, "damage in the state: " + error.message());
}

KnownDamage DamageLog::known() const {
  const std::lock_guard lock(mutex_);
  return known_;
}

void DamageLog::Clear() {
  const std::lock_guard lock(mutex_);
  known_ = {};
}

}  // namespace tallyfold
