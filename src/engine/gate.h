#pragma once

// Readers reach the stores only through the gate. It shows them the durable overall marker and
// nothing later (C3), keeps the stores alive for the length of each call, and tells a rollback or
// a prune when the readers that it could harm have left.

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "engine/store_set.h"

namespace tallyfold {

// The versions of one part of the catalog.
struct Part {
  std::uint64_t id = sealed::kLiveRange;
  Version first{};
  Version last{};
  bool may_grow = true;  // It is live, or a gap follows it.

  bool is_live() const { return id == sealed::kLiveRange; }
};
// Of a live marker, the newest first.
std::vector<Part> PartsOf(const OverallMarker& marker);

// What readers may see at one moment.
struct View {
  std::shared_ptr<const OverallMarker> marker;
  StoreSet* stores = nullptr;
  // Counts the times that every version was discarded, after which a number may be used again.
  std::uint64_t history = 0;

  // The rest need a live marker.

  // The lowest version from which none is lacking.
  Version floor() const { return FloorAt(marker->version()); }
  // The first of the versions that are joined to this one, or of those above its gap.
  Version FloorAt(Version version) const;
  bool Holds(Version version) const {
    return version <= marker->version() &&
           (version >= marker->floor || FloorAt(version) <= version);
  }
  // The part with the state of a version that is held. Of two that are joined there, the newer.
  Part PartAt(Version version) const;
  // The part that is joined to this one's first version.
  std::optional<Part> PartBelow(const Part& part) const;
  // Otherwise it is only in sealed files.
  bool IsLogged(Version version) const { return version >= marker->log_floor(); }
};

// Any thread may call it. Snapshots and leases share it, so it may outlive its engine.
class Gate : public std::enable_shared_from_this<Gate> {
 public:
  explicit Gate(Runtime& runtime);

  // Keeps the stores and the files of its view.
  class Pass {
   public:
    Pass(Pass&& other) noexcept;
    ~Pass();
    const View& operator*() const { return view_; }
    const View* operator->() const { return &view_; }

   private:
    friend class Gate;
    explicit Pass(Gate& gate);  // With the gate's lock held.

    Gate* gate_;
    View view_;
    std::size_t era_;
  };

  // These wait a moment for a rollback to end, and fail unless the engine is live.
  Result<Pass> Enter();
  // Also fails unless the version is readable, and is still of this history if one is given.
  Result<Pass> EnterAt(Version version, std::optional<std::uint64_t> history = std::nullopt);

  // The caller holds a pass for the version.
  Result<std::unique_ptr<Pin>> Lease(const View& view, Version version);

  // These need no pass, and never wait.
  std::shared_ptr<const OverallMarker> marker() const;
  struct Summary {
    CommitPoint committed;
    CommitPoint floor;
    bool archive_unopened = false;
  };
  Summary Summarize() const;
  // As in Engine.
  void AwaitImport(std::vector<VersionSpan> versions);
  // Whether Close has been called, and perhaps waits for passes.
  bool is_closed() const;

  // For the engine's own steps, which never run beside a Close.
  void Publish(OverallMarker marker);
  // Holds new readers back, and waits for the rest. The stores may then be destroyed.
  void Close();
  // Each of these ends the wait.
  void Open(StoreSet& stores);
  void Refuse(Status cause);

  // For the one thread that prunes.

  // Gives the highest floor up to `wanted` that spares every lease, and refuses new leases below
  // it until the next call.
  Version ClaimFloor(Version wanted);
  // Claims `floor` itself, and ends the leases below it. Their pins then hold nothing.
  void BreakLeasesBelow(Version floor);
  // The same with no claim, for versions that are gone already. Any thread may call it.
  void EndLeasesBelow(Version floor);
  // Waits for the passes that were given before the call.
  void WaitForEarlierPasses();

 private:
  class LeasePin;
  struct Leased {
    Version version{};
    std::uint64_t history = 0;
    std::unique_ptr<Pin> state_pin;  // Null while the stores are closed.
  };

  bool IsAwaited(Version version) const;
  void EndLease(std::uint64_t id);
  // Has the state pin a leased version, if the lease still stands.
  Status PinInState(const View& view, std::uint64_t id, Version version);

  Runtime& runtime_;
  mutable std::mutex mutex_;  // Guards everything below.
  const std::unique_ptr<Condition> changed_;
  View view_;
  bool closed_ = true;
  Status refusal_;
  std::array<std::size_t, 2> passes_{};  // By era.
  std::size_t era_ = 0;
  std::map<std::uint64_t, Leased> leases_;
  std::uint64_t next_lease_id_ = 0;
  Version claimed_floor_{};
  std::vector<VersionSpan> awaited_;
};

}  // namespace tallyfold
