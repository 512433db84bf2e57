#include "engine/accumulator_nodes.h"

#include <algorithm>

#include "base/check.h"

namespace tallyfold {

AccumulatorNodes::AccumulatorNodes(const View& view, const Header& header)
    : view_(view), versions_by_size_{{header.accumulator_size, header.version}} {}

Status AccumulatorNodes::StartAt(std::uint64_t leaf_index) {
  if (const std::optional<Frontier> before = sealed_.FrontierBefore(leaf_index)) {
    auto peak = before->peaks().begin();
    for (const auto [level, index] : SubtreesOf(0, before->size()))
      known_[{level, index}] = *peak++;
    return {};
  }
  return OpenLogged(leaf_index);
}

Status AccumulatorNodes::OpenLogged(std::uint64_t leaf_index) {
  if (const Version floor = sealed_.FloorOf(leaf_index); floor < view_.floor()) {
    return sealed_.Trouble(floor);
  }
  TF_ASSIGN(const Version version, VersionOf(leaf_index));
  if (frames_.contains(version)) return {};
  TF_ASSIGN(Ledger* const ledger, sealed_.Logs(version));
  TF_ASSIGN(AccumulatorFrame frame, ledger->Accumulator(version));
  // The search trusted the metadata alone.
  const AccumulatorLead& lead = frame.lead();
  if (leaf_index >= lead.header.accumulator_size ||
      (leaf_index < lead.start.size() && version != view_.floor())) {
    return ledger->Disagreement(version, "the metadata and the accumulator differ in size");
  }
  frames_.emplace(version, std::move(frame));
  return {};
}

Result<const AccumulatorLead*> AccumulatorNodes::Open(Version version) {
  if (!frames_.contains(version)) {
    TF_ASSIGN(Ledger* const ledger, sealed_.Logs(version));
    TF_ASSIGN(AccumulatorFrame frame, ledger->Accumulator(version));
    if (frame.lead().header.version != version) {
      return ledger->Disagreement(version, "the accumulator holds another version's header");
    }
    frame.ExpectManyNodes();
    TF_TRY(Learn(version, frame.lead().header.accumulator_size));
    frames_.emplace(version, std::move(frame));
  }
  return &frames_.at(version).lead();
}

void AccumulatorNodes::ForgetAbove(Version version) {
  frames_.erase(frames_.upper_bound(version), frames_.end());
  known_.clear();
}

Result<Hash> AccumulatorNodes::Node(AccumulatorNode node) {
  const std::pair key(node.level, node.index);
  if (const auto known = known_.find(key); known != known_.end()) return known->second;
  TF_ASSIGN(const Hash hash, Read(node));
  known_.emplace(key, hash);
  return hash;
}

Result<Hash> AccumulatorNodes::Read(AccumulatorNode node) {
  const auto holds = [&](const auto& open) { return open.second.Holds(node); };
  if (std::ranges::none_of(frames_, holds)) {
    if (const std::optional<Hash> sealed = sealed_.Node(node)) return *sealed;
    for (const OlderRange& range : view_.marker->older) {
      if (const std::optional<Hash> bridged = range.BridgeNode(node)) return *bridged;
    }
    const std::uint64_t last_leaf = ((node.index + 1) << node.level) - 1;
    // Of older nodes, only the peaks that the floor's version started from are left.
    TF_TRY(sealed_.IsBelowFloor(last_leaf) ? StartAt(last_leaf) : OpenLogged(last_leaf));
    if (const auto peak = known_.find({node.level, node.index}); peak != known_.end())
      return peak->second;
  }
  if (const auto open = std::ranges::find_if(frames_, holds); open != frames_.end()) {
    return open->second.Node(node);
  }
  return Error(Code::kPruned, "the proof needs versions below the history floor, which is {}",
               Number(view_.floor()));
}

Result<Version> AccumulatorNodes::VersionOf(std::uint64_t leaf_index) {
  // Blocks tend to be of like size, so most probes are a guess from the sizes on each side. Every
  // fourth halves the range, which bounds the search whatever the sizes are.
  for (std::size_t probes = 1;; ++probes) {
    const auto above = versions_by_size_.upper_bound(leaf_index);
    TF_CHECK(above != versions_by_size_.end());
    const auto [high_size, high] = *above;
    if (above == versions_by_size_.begin()) {
      if (high == view_.floor()) return high;
      // Most proofs are of the newest version. Older leaves than the logs' come here only if their
      // file cannot be read.
      const Version logged = view_.marker->log_floor();
      const Version low = high > logged ? logged : view_.floor();
      const Status probed = Probe(versions_by_size_.size() == 1 ? Previous(high) : low);
      // The oldest logged version needs no file below it, since its frame says where it starts.
      if (probed.code() == Code::kCorrupt && high == logged) {
        TF_ASSIGN(const AccumulatorLead* const lead, Open(high));
        if (leaf_index >= lead->start.size()) return high;
      }
      TF_TRY(probed);
      continue;
    }
    const auto [low_size, low] = *std::prev(above);
    const std::uint64_t span = Number(high) - Number(low);
    if (span == 1) return high;
    const double share = probes % 4 != 0 ? static_cast<double>(leaf_index - low_size) /
                                               static_cast<double>(high_size - low_size)
                                         : 0.5;
    const auto step = static_cast<std::uint64_t>(share * static_cast<double>(span));
    TF_TRY(Probe(Version{Number(low) + std::clamp<std::uint64_t>(step, 1, span - 1)}));
  }
}

Status AccumulatorNodes::Probe(Version version) {
  Ledger& ledger = view_.stores->ledger();
  const bool is_logged = view_.IsLogged(version);
  const Result<VersionSummary> summary =
      is_logged ? ledger.UncheckedSummary(version) : SummaryAt(view_, version);
  if (summary.ok()) return Learn(version, summary->header.accumulator_size);
  // A search may pass any version, so one bad frame of metadata must not end it.
  if (!is_logged || summary.status().code() != Code::kCorrupt) return summary.status();
  TF_ASSIGN(const AccumulatorFrame frame, ledger.Accumulator(version));
  return Learn(version, frame.lead().header.accumulator_size);
}

Status AccumulatorNodes::Learn(Version version, std::uint64_t size) {
  const auto [entry, added] = versions_by_size_.emplace(size, version);
  if (!added && entry->second == version) return {};
  const auto next = std::next(entry);
  if (added && next != versions_by_size_.end() && version < next->second &&
      (entry == versions_by_size_.begin() || std::prev(entry)->second < version)) {
    return {};
  }
  return Disagreement(view_, version, "the accumulator's size is out of order");
}

}  // namespace tallyfold
