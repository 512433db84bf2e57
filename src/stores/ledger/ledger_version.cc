#include "stores/ledger/ledger_version.h"

#include "base/check.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold {

LedgerVersion LedgerVersion::Of(const AccumulatorLead& lead, const CompletedNodes& nodes,
                                BlockRecords records) {
  return {.summary = lead.Summary(),
          .records = std::move(records),
          .accumulator_frame = EncodeAccumulatorFrame(lead, nodes)};
}

Result<LedgerVersion> LedgerVersion::Checked(VersionRecords version, WorkerPool* workers) {
  auto& [header, parent, parent_frontier, records] = version;
  const auto differs = [number = Number(header.version)] {
    return Error(Code::kCorrupt, "the records of version {} do not match its header", number);
  };
  if (header.version == Version{0}) {
    if (version != VersionRecords{.header = header}) return differs();
    return Of({.header = header}, {}, {});
  }
  const std::size_t count = records.transactions.size();
  if (HeaderHash(parent) != header.parent || records.outcomes.size() != count ||
      records.events.size() != count || records.write_sets.size() != count) {
    return differs();
  }
  TF_ASSIGN(const Frontier start, Frontier::FromPeaks(parent.accumulator_size, parent_frontier));
  Frontier end = start;
  const CompletedNodes nodes = end.Append(VersionLeafHashes(parent, records, workers), workers);
  if (start.Root() != parent.accumulator_root || end.size() != header.accumulator_size ||
      end.Root() != header.accumulator_root) {
    return differs();
  }
  return Of({.header = header, .parent = parent, .start = start}, nodes, std::move(records));
}

std::string LedgerVersion::EncodeFrame(LedgerPart part, RecordCodec& codec) const {
  if (part == LedgerPart::kAccumulator) return accumulator_frame;
  if (part == LedgerPart::kMetadata) return EncodeSummary(summary);
  return codec.Encode(ListsOf(part, records));
}

std::size_t LedgerVersion::memory_bytes() const {
  return sizeof(*this) + accumulator_frame.size() + RecordsBytes(records);
}

std::size_t RecordsBytes(const BlockRecords& records) {
  std::size_t bytes = 0;
  for (const ByteList* list :
       {&records.transactions, &records.outcomes, &records.events, &records.write_sets}) {
    bytes += list->bytes().size() + list->size() * sizeof(std::size_t);
  }
  return bytes;
}

Status DecodeRecordFrame(LedgerPart part, std::string_view payload, RecordCodec& codec,
                         BlockRecords& records) {
  const std::vector<ByteList*> targets = ListsOf(part, records);
  TF_ASSIGN(std::vector<ByteList> lists, codec.Decode(payload, targets.size()));
  for (std::size_t list = 0; list < lists.size(); ++list) *targets[list] = std::move(lists[list]);
  return {};
}

}  // namespace tallyfold
