#include "stores/ledger/accumulator_frame.h"

#include <bit>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold {
namespace {

constexpr std::size_t kLeadLengthBytes = 4;
constexpr std::uint64_t kWideWindowSlots = 2048;

// Levels 1 to 3 would be seven eighths of all inner nodes, and cost at most seven hashes to redo.
bool IsStored(std::uint32_t level) { return level == 0 || level >= 4; }

}  // namespace

std::string EncodeSummary(const VersionSummary& summary) {
  std::string out = EncodeHeader(summary.header);
  PutByte(out, summary.has_records ? 1 : 0);
  PutVarint(out, summary.transaction_count);
  return out;
}

Result<VersionSummary> DecodeSummary(std::string_view payload) {
  Reader reader(payload);
  VersionSummary summary;
  TF_ASSIGN(summary.header, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
  summary.has_records = reader.ReadBool();
  summary.transaction_count = reader.ReadVarint();
  TF_TRY(reader.Finish("a version's metadata"));
  return summary;
}

VersionSummary AccumulatorLead::Summary() const {
  if (!parent) return {.header = header, .has_records = header.version == Version{0}};
  return {.header = header, .transaction_count = header.accumulator_size - start.size() - 1};
}

std::string EncodeAccumulatorFrame(const AccumulatorLead& lead, const CompletedNodes& nodes) {
  std::string lead_bytes = EncodeHeader(lead.header);
  PutByte(lead_bytes, lead.parent ? 1 : 0);
  if (lead.parent) lead_bytes += EncodeHeader(*lead.parent);
  for (const Hash& peak : lead.start.peaks()) PutHash(lead_bytes, peak);

  std::size_t length = kLeadLengthBytes + lead_bytes.size();
  for (std::uint32_t level = 0; level < nodes.levels.size(); ++level) {
    if (IsStored(level)) length += nodes.levels[level].hashes.size() * sizeof(Hash);
  }
  std::string out;
  out.reserve(length);
  PutFixed32(out, static_cast<std::uint32_t>(lead_bytes.size()));
  out += lead_bytes;
  for (std::uint32_t level = 0; level < nodes.levels.size(); ++level) {
    if (!IsStored(level)) continue;
    for (const Hash& hash : nodes.levels[level].hashes) PutHash(out, hash);
  }
  return out;
}

Result<AccumulatorFrame> AccumulatorFrame::Open(PayloadReader read) {
  TF_ASSIGN(const std::string length, read(0, kLeadLengthBytes));
  TF_ASSIGN(const std::string lead_bytes, read(kLeadLengthBytes, Reader(length).ReadFixed32()));
  AccumulatorFrame frame;
  AccumulatorLead& lead = frame.lead_;
  Reader reader(lead_bytes);
  TF_ASSIGN(lead.header, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
  if (reader.ReadBool()) {
    TF_ASSIGN(lead.parent, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
    if (lead.parent->accumulator_size >= lead.header.accumulator_size) reader.Fail();
  }
  const std::uint64_t start_size = lead.parent.value_or(lead.header).accumulator_size;
  std::vector<Hash> peaks(std::popcount(start_size));
  for (Hash& peak : peaks) peak = reader.ReadHash();
  TF_TRY(reader.Finish("an accumulator frame"));
  TF_ASSIGN(lead.start, Frontier::FromPeaks(start_size, std::move(peaks)));
  frame.read_ = std::move(read);
  frame.nodes_offset_ = kLeadLengthBytes + lead_bytes.size();
  return frame;
}

bool AccumulatorFrame::Holds(AccumulatorNode node) const {
  return Peak(node) || (node.index >= lead_.start.size() >> node.level &&
                        node.index < lead_.header.accumulator_size >> node.level);
}

std::optional<Hash> AccumulatorFrame::Peak(AccumulatorNode node) const {
  const std::uint64_t upper_bits = lead_.start.size() >> node.level;
  if (upper_bits % 2 == 0 || node.index != upper_bits - 1) return std::nullopt;
  return lead_.start.peaks()[std::popcount(upper_bits) - 1];
}

Result<Hash> AccumulatorFrame::Node(AccumulatorNode node) const {
  TF_CHECK(Holds(node));
  if (const std::optional<Hash> peak = Peak(node)) return *peak;
  if (!IsStored(node.level)) {
    std::array<Hash, 2> children;
    TF_ASSIGN(children[0], Node({node.level - 1, 2 * node.index}));
    TF_ASSIGN(children[1], Node({node.level - 1, 2 * node.index + 1}));
    return AccumulatorRoot(children);
  }
  const std::uint64_t start = lead_.start.size();
  std::uint64_t slot = node.index - (start >> node.level);
  std::uint64_t slots = 0;
  for (std::uint32_t level = 0; level < 64; ++level) {
    const std::uint64_t count = (lead_.header.accumulator_size >> level) - (start >> level);
    if (count == 0) break;
    if (level == node.level) slot += slots;
    if (IsStored(level)) slots += count;
  }
  Window& window = windows_[node.level == 0 ? 0 : 1];
  const std::uint64_t first = slot - slot % window_slots_;
  if (window.bytes.empty() || window.first_slot != first) {
    TF_ASSIGN(window.bytes, read_(nodes_offset_ + first * sizeof(Hash),
                                  std::min(window_slots_, slots - first) * sizeof(Hash)));
    window.first_slot = first;
  }
  return Reader(std::string_view(window.bytes).substr((slot - first) * sizeof(Hash))).ReadHash();
}

void AccumulatorFrame::ExpectManyNodes() {
  window_slots_ = kWideWindowSlots;
  windows_ = {};
}

Result<Frontier> AccumulatorFrame::End() const {
  TF_ASSIGN(Frontier frontier, FrontierAt(lead_.header.accumulator_size,
                                          [this](AccumulatorNode node) { return Node(node); }));
  if (frontier.Root() != lead_.header.accumulator_root) {
    return Error(Code::kCorrupt, "the accumulator's nodes do not give the root of version {}",
                 Number(lead_.header.version));
  }
  return frontier;
}

}  // namespace tallyfold
