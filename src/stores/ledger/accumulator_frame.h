#pragma once

// The frames of the accumulator and metadata stores. The accumulator's repeats the header, so
// either store can be rebuilt from the other four. It also holds the frontier that the version
// started from, so no retained version needs anything from a pruned one.
//
//   metadata     = header, bool has records, varint transactions
//   accumulator  = fixed32 lead length, lead, nodes
//   lead         = header, bool has parent, the parent's header if so, the frontier's peaks
//   nodes        = the new leaves, then the nodes that they complete from level 4 upwards

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "merkle/accumulator.h"
#include "stores/ledger/record_codec.h"
#include "tallyfold/block.h"

namespace tallyfold {

struct VersionSummary {
  Header header;
  bool has_records = true;  // False for a version that was restored without them.
  std::uint64_t transaction_count = 0;

  friend bool operator==(const VersionSummary&, const VersionSummary&) = default;
};
std::string EncodeSummary(const VersionSummary& summary);
Result<VersionSummary> DecodeSummary(std::string_view payload);

struct AccumulatorLead {
  Header header;
  // Missing at genesis and in a version restored without its records. The frame then has no
  // nodes, and `start` is the version's own frontier.
  std::optional<Header> parent;
  Frontier start;

  VersionSummary Summary() const;
};
std::string EncodeAccumulatorFrame(const AccumulatorLead& lead, const CompletedNodes& nodes);

// Reads only the parts of a frame that it is asked for. One thread at a time may use it.
class AccumulatorFrame {
 public:
  static Result<AccumulatorFrame> Open(PayloadReader read);

  const AccumulatorLead& lead() const { return lead_; }

  // True of the nodes that this version completed, and of the peaks that it started from.
  bool Holds(AccumulatorNode node) const;
  Result<Hash> Node(AccumulatorNode node) const;
  // From now on each read fetches a node's neighbours too.
  void ExpectManyNodes();
  // The frontier after this version. kCorrupt unless it gives the header's root.
  Result<Frontier> End() const;

 private:
  struct Window {
    std::uint64_t first_slot = 0;
    std::string bytes;
  };

  std::optional<Hash> Peak(AccumulatorNode node) const;

  PayloadReader read_;
  AccumulatorLead lead_;
  std::uint64_t nodes_offset_ = 0;
  std::uint64_t window_slots_ = 1;
  mutable std::array<Window, 2> windows_;  // What was read last of the leaves, and of the rest.
};

}  // namespace tallyfold
