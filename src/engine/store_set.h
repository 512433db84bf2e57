#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "engine/marker.h"
#include "engine/sealing/sealed_files.h"
#include "engine/site.h"
#include "stores/ledger/ledger.h"
#include "stores/state.h"

namespace tallyfold {

inline constexpr std::size_t kFirstStateStore = kLedgerParts.size();

// Only StoreSet can make one, and only after all 22 syncs have returned.
class StoresSynced {
 public:
  Version version() const { return version_; }

 private:
  friend class StoreSet;
  explicit StoresSynced(Version version) : version_(version) {}

  Version version_;
};

enum class Access : std::uint8_t { kReadOnly, kWritable };

// The seven stores, as the one list of 22 writers that drives commit, cut, repair and reports.
// Destroying it drains the stores' background work and drops every cache that the state has not
// bequeathed. Thread rules are those of Store.
class StoreSet {
 public:
  // Writes nothing. The site must outlive the result.
  static Result<std::unique_ptr<StoreSet>> Open(const Site& site, const OverallMarker& marker,
                                                Access access);

  const Site& site() const { return site_; }
  Ledger& ledger() { return ledger_; }
  State& state() { return *state_; }
  SealedFiles& sealed() { return sealed_; }
  // In the order of StoreNames().
  std::span<Store* const> stores() const { return stores_; }
  // The overall marker as it was when the stores were opened.
  const OverallMarker& opened_at() const { return opened_at_; }

  // Compares every store with the marker. Writes nothing.
  Result<std::vector<Store::Found>> Examine();
  // Makes the folders in the engine's directory.
  Status Claim();
  // Reads the marker's catalog, unless that has been done. One that is lost in both copies is made
  // again in memory, and is kCorrupt unless it reaches from the floor to the horizon.
  Status LoadCatalog();
  bool has_rebuilt_catalog() const { return has_rebuilt_catalog_; }
  // Rebuilds what is in memory at the marker, and checks both its roots (R4).
  Result<Frontier> Resume();

  // The 22 parallel writes. Returns only when every one has ended, but tells `on_error` at once.
  Result<StoresSynced> Flush(Version version, const std::function<void(const Status&)>& on_error);
  // What the overall marker records for `version`.
  std::vector<Progress> ProgressAt(const StoresSynced& synced, Version version) const;
  // The overall marker for `version` is durable.
  void OnCommitted(Version version);

  // For the background thread. Looks at the next thousand or so of the stores' and the marker's
  // files, and fails with kIo if one is no longer the file that was at its path.
  Status CheckFiles();

  // Any thread may call these.

  std::vector<StoreStatistics> Statistics() const;
  struct LogBytes {
    std::uint64_t written_bytes = 0;  // Ever.
    std::uint64_t kept_bytes = 0;
  };
  // Of all 22 logs together, in a layout that can be sealed.
  LogBytes MeasureLogs() const;
  // Passes on the outcome of a call to the state, and notes any damage that it shows.
  template <typename T>
  Result<T> Watch(Result<T> result) const {
    NoteDamage(result.status());
    return result;
  }
  void NoteDamage(const Status& state_status) const;
  bool damaged() const { return !site_.damage.known().empty(); }

 private:
  StoreSet(const Site& site, const OverallMarker& marker);

  const Site& site_;
  const OverallMarker opened_at_;
  Ledger ledger_;
  std::unique_ptr<State> state_;
  SealedFiles sealed_{site_};
  std::vector<Store*> stores_;
  Access access_ = Access::kWritable;
  bool watching_all_ = false;
  bool has_rebuilt_catalog_ = false;
  // For each store, one more than the version that it has synced, or zero.
  std::array<std::atomic<std::uint64_t>, kStoreCount> synced_{};
};

}  // namespace tallyfold
