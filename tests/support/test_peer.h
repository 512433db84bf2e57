#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "support/test_ledger.h"

namespace tallyfold {

// Answers a repair from a healthy engine of the same ledger.
class TestPeer final : public RepairSource {
 public:
  explicit TestPeer(const TestLedger& ledger)
      : model_(ledger.model),
        engine_(*Engine::Open(ledger.OptionsFor("peer"), *ledger.disk, *ledger.runtime)) {
    ledger.CatchUp(*engine_, ledger.model.tip());
  }

  Result<VersionRecords> FetchRecords(Version version) override {
    if (down) return Status(Code::kUnavailable, "the peer is down");
    if (version == damaged) return Status(Code::kUnavailable, "no source gave a good answer");
    if (version < floor || (lacks && lacks(version)))
      return Status(Code::kPruned, "the peer has pruned it");
    ++fetched;
    const auto snapshot = engine_->ReadAt(version);
    if (!snapshot.ok()) return snapshot.status();
    VersionRecords records = *(*snapshot)->ExportRecords();
    if (lying) records.records.events.Add("extra");
    return records;
  }

  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override {
    if (--parts_until_gone < 0) return Status(Code::kUnavailable, "the peer has gone");
    if (header.version < floor || --parts_called_pruned >= 0)
      return Status(Code::kPruned, "the peer has pruned it");
    return ModelEntries(model_.StateAt(header.version), prefix);
  }

  Version newest() const override { return reached; }

  bool down = false;
  bool lying = false;
  Version floor{};
  Version reached{};
  std::optional<Version> damaged;
  std::function<bool(Version)> lacks;
  std::atomic<int> parts_until_gone = 1'000'000;
  std::atomic<int> parts_called_pruned = 0;
  std::atomic<int> fetched = 0;

 private:
  const Model& model_;
  const std::unique_ptr<Engine> engine_;
};

}  // namespace tallyfold
