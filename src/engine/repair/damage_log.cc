#include "engine/repair/damage_log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMaxLedgerDamage = 64;
constexpr std::size_t kMostFilesPerStore = 4;
constexpr std::size_t kMostUnlistedSpans = 1024;
constexpr Duration kSecondLookInterval = std::chrono::seconds(10);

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

bool IsSame(const LedgerDamage& damage, const LedgerDamage& other) {
  return other.part == damage.part && other.version == damage.version &&
         other.position == damage.position;
}

bool IsInFile(const Location& location, const Status& state_error) {
  const Location other = state_error.location();
  return other.store == location.store && other.file == location.file;
}

// A read knows only the version and a scrub only the position, so some pairs have no order.
bool IsNoNewer(const LedgerDamage& damage, const LedgerDamage& other) {
  if (damage.version && other.version) return *damage.version <= *other.version;
  return damage.part == other.part && damage.position && other.position &&
         *damage.position <= *other.position;
}

// Only the log's own checks give a location. Other damage may lie in frames that pass them.
bool HasPassed(Ledger& ledger, const LedgerDamage& damage) {
  return damage.part && damage.version && !damage.location.file.empty() &&
         ledger.store(*damage.part).log().ReadVersion(*damage.version).ok();
}

bool ParityGivesAll(const Log& log, VersionSpan frames) {
  for (Version version = frames.first; version <= frames.last; version = Next(version)) {
    if (!log.ReadVersion(version).ok()) return false;
  }
  return true;
}

}  // namespace

bool KnownDamage::Lists(const LedgerDamage& damage) const {
  return std::ranges::any_of(ledger, std::bind_front(IsSame, std::cref(damage)));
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
    const DamageNote note{.store = static_cast<std::uint8_t>(store)};
    if (std::ranges::count(notes, note.store, &DamageNote::store) == 0) notes.push_back(note);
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
        left_.ledger, [&](const LedgerDamage& other) { return IsNoNewer(damage, other); });
    const std::size_t room = hopeless ? kMaxLedgerDamage / 2 : kMaxLedgerDamage;
    if (known_.Lists(damage)) return;
    if (known_.ledger.size() >= room) return NoteUnlisted(damage);
    if (!damage.lost) ++changes_;
    known_.ledger.push_back(std::move(damage));
  }
  runtime_.Log(Severity::kError, fmt::format("damage in {}: {}", described.store, described.cause));
}

void DamageLog::AddState(const Status& error) {
  {
    const std::lock_guard lock(mutex_);
    const Location location = error.location();
    const auto count = [&](const auto& matches) {
      return static_cast<std::size_t>(std::ranges::count_if(known_.state, matches));
    };
    const std::size_t in_store =
        count([&](const Status& one) { return one.location().store == location.store; });
    if (count(std::bind_front(IsInFile, location)) > 0 || in_store >= kMostFilesPerStore ||
        (location.file.empty() && in_store > 0)) {
      return;
    }
    // What was recalled does not say which bytes are bad.
    std::erase_if(known_.state, std::bind_front(IsInFile, Location{.store = location.store}));
    known_.state.push_back(error);
    ++changes_;
  }
  runtime_.Log(Severity::kError, "damage in the state: " + error.message());
}

KnownDamage DamageLog::known() const {
  const std::lock_guard lock(mutex_);
  return known_;
}

std::vector<LostFrames> DamageLog::lost_frames() const {
  const std::lock_guard lock(mutex_);
  std::vector<LostFrames> frames = state_frames_;
  std::vector<VersionSpan> left;
  for (const LedgerDamage& damage : known_.ledger) {
    if (damage.lost && left_.Lists(damage)) left.push_back(*damage.lost);
  }
  // Each read of a patch is listed by itself.
  const auto add = [&](VersionSpan lost) {
    const auto meets = std::bind_front(&VersionSpan::Meets, lost);
    frames.push_back({.versions = lost, .is_left = std::ranges::any_of(left, meets)});
  };
  for (const LedgerDamage& damage : known_.ledger) {
    if (damage.lost) add(*damage.lost);
  }
  for (const auto& [part, spans] : unlisted_) std::ranges::for_each(spans, add);
  return frames;
}

void DamageLog::FindFrames(Ledger& ledger, std::span<Store* const> stores) {
  std::unique_lock lock(mutex_);
  // Reads may have been wrong only for a while, and the next repair may be far off. So while a
  // repair has left damage, the passing of an interval counts as a change.
  const std::uint64_t intervals =
      left_.empty() ? 0 : runtime_.Now().time_since_epoch() / kSecondLookInterval;
  const std::uint64_t changes = changes_ + (intervals << 32);
  if (std::exchange(changes_searched_, changes) == changes) return;
  const KnownDamage known = known_;
  const KnownDamage left = left_;
  const std::uint64_t repairs = repairs_;
  Searches earlier = std::exchange(searches_, {});
  lock.unlock();

  std::vector<LostFrames> state_frames;
  Searches searches;
  for (const Status& error : known.state) {
    for (Store* const store : stores.subspan(kLedgerParts.size())) {
      const Log* const log = store->commit_log();
      const auto lost = log != nullptr ? log->LostAt(error.location()) : std::nullopt;
      if (!lost || ParityGivesAll(*log, {lost->first, lost->second})) continue;
      const std::tuple key{store->name(), lost->first, lost->second};
      paged::LostValues& search = searches.try_emplace(key, earlier[key]).first->second;
      const bool is_left = left.Lists(error);
      const Result<Version> last = search.LastVersion(*store, {lost->first, lost->second}, is_left);
      state_frames.push_back({{lost->first, last.ok() ? *last : lost->second}, false, is_left});
    }
  }
  // A patch may be long, and is listed once for each read that has met it.
  std::vector<std::pair<std::optional<LedgerPart>, VersionSpan>> unchanged;
  for (const LedgerDamage& damage : known.ledger) {
    if (damage.lost && std::ranges::count(unchanged, std::pair(damage.part, *damage.lost)) > 0)
      continue;
    const auto lost = HasPassed(ledger, damage) ? std::nullopt : ledger.FindLost(damage);
    if (lost && lost == damage.lost) unchanged.emplace_back(damage.part, *lost);
    lock.lock();
    // The rest may have passed too. Reads and the scrub find again what has not.
    if (damage.lost && !lost) unlisted_.clear();
    for (LedgerDamage& listed : known_.ledger) {
      if (IsSame(listed, damage)) listed.lost = lost;
    }
    lock.unlock();
  }
  lock.lock();
  state_frames_ = std::move(state_frames);
  if (repairs == repairs_) searches_ = std::move(searches);
}

void DamageLog::NoteUnlisted(const LedgerDamage& damage) {
  std::vector<VersionSpan>& spans = unlisted_[damage.part];
  if (!damage.lost || spans.size() >= kMostUnlistedSpans) return;
  spans.push_back(*damage.lost);
  spans = Joined(std::move(spans));
}

// Once none of a store's damage is listed, there is room for whatever is found again.
void DamageLog::ForgetUnlistedWith(const LedgerDamage& mended) {
  std::vector<VersionSpan>& spans = unlisted_[mended.part];
  if (mended.lost) spans = Without(spans, *mended.lost);
  if (std::ranges::count(known_.ledger, mended.part, &LedgerDamage::part) == 0) spans.clear();
}

void DamageLog::ForgetLedgerIf(const std::function<bool(const LedgerDamage&)>& is_mended) {
  const std::lock_guard lock(mutex_);
  const std::vector<LedgerDamage> before = known_.ledger;
  std::erase_if(known_.ledger, is_mended);
  std::erase_if(left_.ledger, is_mended);
  for (const LedgerDamage& damage : before) {
    if (is_mended(damage)) ForgetUnlistedWith(damage);
  }
}

void DamageLog::ForgetState(const Location& mended) {
  const std::lock_guard lock(mutex_);
  std::erase_if(known_.state, std::bind_front(IsInFile, mended));
  std::erase_if(left_.state, std::bind_front(IsInFile, mended));
  ++changes_;
}

void DamageLog::Replace(KnownDamage left) {
  const std::lock_guard lock(mutex_);
  const KnownDamage before = std::exchange(known_, left);
  left_ = std::move(left);
  state_frames_.clear();
  searches_.clear();
  ++repairs_;
  ++changes_;
  for (const LedgerDamage& damage : before.ledger) {
    if (!left_.Lists(damage)) ForgetUnlistedWith(damage);
  }
  for (; known_.ledger.size() > kMaxLedgerDamage / 2; known_.ledger.erase(known_.ledger.begin()))
    NoteUnlisted(known_.ledger.front());
}

}  // namespace tallyfold
