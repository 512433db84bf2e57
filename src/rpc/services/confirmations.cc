#include "rpc/services/confirmations.h"

#include <utility>

#include "base/check.h"
#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "rpc/messages.h"

namespace tallyfold {
namespace {

// A header's leaf is the first one of the next version. So the leaves between the first header and
// the last are those of every version but the first.
Result<std::vector<std::vector<Hash>>> ProveHeaders(const Snapshot& anchor,
                                                    std::span<const VersionRecords> run) {
  const Header& last = run.back().header;
  TF_ASSIGN(std::vector<Hash> last_path, anchor.ProveInclusion(last.accumulator_size));
  if (run.size() == 1) return std::vector<std::vector<Hash>>{std::move(last_path)};

  TF_ASSIGN(const Frontier start,
            Frontier::FromPeaks(run[0].header.accumulator_size, run[1].parent_frontier));
  std::vector<Hash> leaves;
  std::vector<std::uint64_t> indexes;
  for (const VersionRecords& version : run.subspan(1)) {
    indexes.push_back(version.parent.accumulator_size);
    const std::vector<Hash> added = VersionLeafHashes(version.parent, version.records);
    leaves.insert(leaves.end(), added.begin(), added.end());
  }
  indexes.push_back(last.accumulator_size);
  leaves.push_back(HeaderLeafHash(last));
  return ProveFromLastLeaf({start, leaves, last_path}, indexes, anchor.header().accumulator_size);
}

}  // namespace

Status Confirm(const Replica& replica, const Header& header, v1::Confirmation& out) {
  const VersionRecords alone{.header = header};
  TF_ASSIGN(const RunConfirmations run, RunConfirmations::Of(replica, {&alone, 1}));
  run.Confirm(header, out);
  return {};
}

Result<RunConfirmations> RunConfirmations::Of(const Replica& replica,
                                              std::span<const VersionRecords> run) {
  TF_ASSIGN(CertifiedSnapshot anchor, replica.ReadCertified());
  const Version certified = anchor.snapshot->header().version;
  const Version last = run.back().header.version;
  if (certified < last) {
    return Error(Code::kNotReady, "no certificate covers version {} yet", Number(last));
  }
  RunConfirmations confirmations;
  confirmations.first_ = run.front().header.version;
  confirmations.certificate_ = std::move(anchor.certificate);
  if (certified == last) run = run.first(run.size() - 1);
  if (!run.empty()) {
    TF_ASSIGN(confirmations.paths_, ProveHeaders(*anchor.snapshot, run));
  }
  if (anchor.path.empty()) return confirmations;
  for (std::size_t index = 0; index < run.size(); ++index) {
    std::vector<Hash>& path = confirmations.paths_[index];
    TF_ASSIGN(path, ExtendPath(run[index].header, path, anchor.snapshot->header(), anchor.path,
                               confirmations.certificate_->header));
  }
  if (certified == last) confirmations.paths_.push_back(std::move(anchor.path));
  return confirmations;
}

void RunConfirmations::Confirm(const Header& header, v1::Confirmation& out) const {
  ToMessage(header, *out.mutable_header());
  if (certificate_) ToMessage(*certificate_, *out.mutable_certificate());
  const std::size_t index = Number(header.version) - Number(first_);
  if (index < paths_.size()) ToMessage(paths_[index], *out.mutable_path());
}

// The parent may be pruned or in a lost file, but its header is also in its child's records.
Result<Header> ParentOf(const Engine& engine, const Snapshot& snapshot, ReadRoom::Claim& claim) {
  Result<Header> parent = engine.HeaderAt(Previous(snapshot.header().version));
  const Code code = parent.status().code();
  if (code != Code::kPruned && code != Code::kCorrupt) return parent;
  TF_ASSIGN(const Snapshot::ReadingBytes reading, snapshot.BytesToRead());
  TF_TRY(claim.AddWhile(reading.version, [&]() -> Status {
    TF_ASSIGN(const VersionRecords version, snapshot.ExportRecords());
    if (HeaderHash(version.parent) == snapshot.header().parent) parent = version.parent;
    return {};
  }));
  return parent;
}

}  // namespace tallyfold
