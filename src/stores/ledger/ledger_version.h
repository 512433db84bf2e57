#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "stores/ledger/accumulator_frame.h"
#include "tallyfold/block.h"

namespace tallyfold {

// The five ledger stores, numbered as in StoreNames().
enum class LedgerPart : std::uint8_t {
  kTransactions,
  kEvents,  // Outcomes too.
  kWriteSets,
  kAccumulator,
  kMetadata,
};
inline constexpr std::array kLedgerParts = {LedgerPart::kTransactions, LedgerPart::kEvents,
                                            LedgerPart::kWriteSets, LedgerPart::kAccumulator,
                                            LedgerPart::kMetadata};
// The three whose frames a RecordCodec makes. Only peers can replace what these lose.
inline constexpr std::array kRecordParts = {LedgerPart::kTransactions, LedgerPart::kEvents,
                                            LedgerPart::kWriteSets};
constexpr std::size_t IndexOf(LedgerPart part) { return static_cast<std::size_t>(part); }

// The lists that one of the record stores holds.
template <typename Records>
auto ListsOf(LedgerPart part, Records& records) {
  using Lists = std::vector<decltype(&records.events)>;
  if (part == LedgerPart::kEvents) return Lists{&records.outcomes, &records.events};
  return Lists{part == LedgerPart::kTransactions ? &records.transactions : &records.write_sets};
}

// The frames of the record stores, in the order of kRecordParts.
using RecordFrames = std::array<std::string, kRecordParts.size()>;

// All that the five stores hold for one version, before compression.
struct LedgerVersion {
  VersionSummary summary;
  BlockRecords records;
  std::string accumulator_frame;

  static LedgerVersion Of(const AccumulatorLead& lead, const CompletedNodes& nodes,
                          BlockRecords records);
  // kCorrupt unless the header commits to all the rest.
  static Result<LedgerVersion> Checked(VersionRecords version, WorkerPool* workers = nullptr);

  std::string EncodeFrame(LedgerPart part, RecordCodec& codec) const;
  std::size_t memory_bytes() const;
};

// Roughly the memory that the lists take.
std::size_t RecordsBytes(const BlockRecords& records);

// Fills the lists that a record store's frame holds.
Status DecodeRecordFrame(LedgerPart part, std::string_view payload, RecordCodec& codec,
                         BlockRecords& records);

}  // namespace tallyfold
