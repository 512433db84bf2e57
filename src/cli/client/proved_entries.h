#pragma once

// Checks an account's entries against certificates, a page at a time.
//
// Each entry comes from a transaction that is proved to be in the newest version's accumulator. The
// balance after it must be the one before the next, and a state proof fixes the balance at each
// end. So a node can hide only consecutive entries that add up to nothing.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/proved_ledger.h"
#include "settlement/state_keys.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// One thread at a time may call it.
class EntriesAudit {
 public:
  EntriesAudit(const std::string& account, Version newest, const std::optional<Hash>& newest_hash,
               Version since);

  bool ended() const { return ended_; }
  // Every entry from this version up has been taken.
  std::optional<std::uint64_t> covered() const;
  // Unless it is 0, so has every one from this transaction on in the version before.
  std::uint32_t covered_index() const { return place_.index; }

  v1::GetEntriesRequest NextRequest(std::uint64_t wanted) const;
  // Gives the entries in the reply to that request, asking its node for the state proofs. A false
  // page is kCorrupt, and one of another history kMismatch. A failure changes nothing.
  Result<std::vector<v1::AccountEntry>> Take(ProvedLedger& node, const v1::GetEntriesReply& page);

 private:
  Status Start(ProvedLedger& node);
  Result<std::vector<v1::AccountEntry>> TakeLeaves(const v1::GetEntriesReply& page);
  // If retention has overtaken some of the entries, it gives them back, and is kPruned.
  Status AddTimes(ProvedLedger& node, const v1::GetEntriesReply& page,
                  std::vector<v1::AccountEntry>& entries);
  Status TakeEnd(ProvedLedger& node, Version first);

  v1::Key key_;
  Version newest_;
  std::optional<Hash> newest_hash_;
  Version since_;
  std::optional<Header> header_;      // Of `newest_`.
  Snapshot::Place place_;             // Every entry from here on has been taken.
  std::optional<NetAmount> balance_;  // Just before that place, if the account was open.
  bool has_time_ = false;             // At `newest_`.
  bool ended_ = false;
};

}  // namespace tallyfold
