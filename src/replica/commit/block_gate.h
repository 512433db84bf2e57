#pragma once

// Decides which of the chain's blocks the node may log and run (A14), in order of version.
//
//   the block                             admitted
//   has no fault, and no early tick       at once. A follower heeds no tick
//   is certified                          whatever it holds
//   is in its vote log, or is backed      if it decodes, since it may be certified elsewhere
//
// A tick is not early by a clock that has been set back since the ledger agreed with it.
// A validator that goes on refusing one objects to every stub.

#include <functional>
#include <optional>
#include <string>

#include "replica/commit/chain.h"
#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class BlockGate {
 public:
  explicit BlockGate(Context& context) : context_(context) {}

  // These are asked only about a block that it would refuse. The second may change the chain.
  struct Excuses {
    std::function<bool(const BlockId&)> is_logged;
    std::function<bool(Version)> is_certified;
  };
  void Admit(Chain& chain, const Excuses& excuses);
  void OnBacking(const Certificate& votes);
  // For a validator that could vote. The chain is that term's up to `followed`.
  void Object(Term term, Version followed, Time now);

  // Why it refuses the block of this version, if it does.
  std::optional<std::string> DescribeRefusal(Version version) const;

 private:
  struct Refusal {
    BlockId block;
    Status cause;
    Time object_at;
  };

  struct Reading {
    BlockId block;           // Its tick was near the wall clock.
    std::int64_t offset_ms;  // Of that clock from the monotonic one.
  };

  bool IsBacked(const Chain& chain, Version version) const;
  std::int64_t MonotonicMs() const;
  std::uint64_t ReadClock(const Chain::Link& link);
  void ConfirmReading(const Chain& chain);

  Context& context_;
  std::optional<Refusal> refusal_;
  BlockId backed_;
  std::optional<Reading> unconfirmed_;
  std::optional<std::int64_t> offset_ms_;  // The greatest that a committed tick has borne out.
  Time warn_at_ = Time::min();
};

}  // namespace tallyfold::replica
