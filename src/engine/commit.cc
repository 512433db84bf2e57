#include "engine/commit.h"

#include <algorithm>

#include "base/check.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold {
namespace {

Status CheckBlock(const ExecutedBlock& block) {
  std::size_t total_bytes = 0;
  for (const ByteList* list :
       {block.transactions, block.outcomes, block.events, block.write_sets}) {
    if (list == nullptr || list->size() != block.transactions->size()) {
      return Error(Code::kInvalid, "a block needs four lists with one item for each transaction");
    }
    total_bytes += list->bytes().size() + list->size() * sizeof(Hash);
    if (list->bytes().size() <= kMaxRecordBytes) continue;
    for (std::size_t index = 0; index < list->size(); ++index) {
      if ((*list)[index].size() > kMaxRecordBytes) {
        return Error(Code::kInvalid, "transaction {} has a record of more than {} bytes", index,
                     kMaxRecordBytes);
      }
    }
  }
  if (total_bytes > kMaxBlockRecordsBytes) {
    return Error(Code::kInvalid, "a block's records pass {} bytes", kMaxBlockRecordsBytes);
  }
  if (std::ranges::adjacent_find(block.updates, std::greater_equal(), &Update::key_hash) !=
      block.updates.end()) {
    return Error(Code::kInvalid, "a block's updates must be in ascending order of key hash");
  }
  return {};
}

}  // namespace

Committer::Committer(const Site& site, StoreSet& stores, Gate& gate, CommitCounters& counters,
                     MarkerFiles marker_files, OverallMarker marker, Frontier frontier)
    : site_(site),
      stores_(stores),
      gate_(gate),
      counters_(counters),
      frontier_(std::move(frontier)),
      marker_mutex_(site.runtime),
      marker_files_(std::move(marker_files)),
      marker_(std::move(marker)),
      staged_or_stopping_(site.runtime.NewCondition()),
      synced_or_failed_(site.runtime.NewCondition()),
      staged_(marker_.commit_point()),
      synced_(staged_) {
  if (staged_) tip_ = marker_.committed.header;
  round_thread_ = site.runtime.Spawn("commit", [this] { RunRounds(); });
}

Committer::~Committer() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  staged_or_stopping_->NotifyAll();
  round_thread_.reset();
}

Result<Header> Committer::Prepare(const ExecutedBlock& block) {
  TF_TRY(error());
  TF_TRY(CheckBlock(block));
  TF_CHECK(tip_.has_value());
  const Header& parent = *tip_;
  AccumulatorLead lead{.header = {.ledger = parent.ledger,
                                  .validators = parent.validators,
                                  .version = Next(parent.version),
                                  .parent = HeaderHash(parent),
                                  .block = block.block_hash},
                       .parent = parent,
                       .start = frontier_};
  Header& header = lead.header;
  CompletedNodes nodes;
  BlockRecords records;

  WorkerPool& workers = *site_.workers;
  const auto apply_to_state = [&]() -> Status {
    TF_ASSIGN(header.state_root,
              stores_.Watch(stores_.state().Apply(header.version, block.updates)));
    return {};
  };
  const auto append_to_accumulator = [&]() -> Status {
    nodes = frontier_.Append(VersionLeafHashes(parent, block, &workers), &workers);
    header.accumulator_root = frontier_.Root();
    header.accumulator_size = frontier_.size();
    return {};
  };
  const auto copy_records = [&]() -> Status {
    records = {*block.transactions, *block.outcomes, *block.events, *block.write_sets};
    return {};
  };
  const std::array<std::function<Status()>, 3> steps = {apply_to_state, append_to_accumulator,
                                                        copy_records};
  TF_TRY(Latch(workers.TryEach(steps.size(), [&](std::size_t step) { return steps[step](); })));

  Stage(LedgerVersion::Of(lead, nodes, std::move(records)));
  return header;
}

void Committer::PrepareFirst(LedgerVersion version, Frontier frontier) {
  TF_CHECK(!tip_.has_value());
  frontier_ = std::move(frontier);
  Stage(std::move(version));
}

void Committer::Stage(LedgerVersion version) {
  tip_ = version.summary.header;
  stores_.ledger().Stage(std::move(version));
  {
    const std::lock_guard lock(mutex_);
    uncommitted_.push_back(*tip_);
    staged_ = tip_->version;
  }
  staged_or_stopping_->NotifyOne();
}

void Committer::RunRounds() {
  std::unique_lock lock(mutex_);
  while (true) {
    staged_or_stopping_->Wait(lock, [this] { return stopping_ || staged_ > synced_; });
    if (stopping_ || !error_.ok()) return;
    const Version version = *staged_;
    lock.unlock();
    const Result<StoresSynced> round =
        stores_.Flush(version, [this](const Status& error) { static_cast<void>(Latch(error)); });
    if (!round.ok()) return;
    ++counters_.sync_rounds;
    lock.lock();
    last_round_ = *round;
    synced_ = version;
    synced_or_failed_->NotifyAll();
  }
}

Result<Version> Committer::WaitSynced(Version version) {
  std::unique_lock lock(mutex_);
  TF_TRY(error_);
  if (staged_ < version) {
    return Error(Code::kInvalid, "version {} has not been prepared", Number(version));
  }
  synced_or_failed_->Wait(lock, [&] { return !error_.ok() || synced_ >= version; });
  TF_TRY(error_);
  return *synced_;
}

Status Committer::Commit(const Header& header, std::string_view certificate) {
  if (certificate.size() > kMaxCertificateBytes) {
    return Error(Code::kInvalid, "a certificate has at most {} bytes", kMaxCertificateBytes);
  }
  TF_TRY(WaitSynced(header.version).status());
  const std::lock_guard marker_lock(marker_mutex_);
  TF_ASSIGN(const StoresSynced synced, TakePrepared(header));

  OverallMarker marker = marker_;
  if (marker.phase != Phase::kLive) {
    // This one write ends a genesis or a restore (S3).
    marker.phase = Phase::kLive;
    marker.floor = header.version;
    marker.frontier.clear();
  }
  marker.committed = {.header = header, .certificate = std::string(certificate)};
  marker.progress = stores_.ProgressAt(synced, header.version);
  TF_TRY(WriteMarker(marker));

  stores_.OnCommitted(header.version);
  Publish(std::move(marker));
  return {};
}

Result<StoresSynced> Committer::TakePrepared(const Header& header) {
  const std::lock_guard lock(mutex_);
  TF_TRY(error_);
  const auto prepared = std::ranges::find(uncommitted_, header.version, &Header::version);
  if (prepared == uncommitted_.end()) {
    return Error(Code::kExists, "version {} is already committed", Number(header.version));
  }
  if (*prepared != header) {
    return Error(Code::kMismatch, "the header to commit at version {} is not the one prepared",
                 Number(header.version));
  }
  uncommitted_.erase(uncommitted_.begin(), prepared + 1);
  return *last_round_;
}

Status Committer::Amend(const std::function<void(OverallMarker&)>& change) {
  const std::lock_guard marker_lock(marker_mutex_);
  TF_TRY(error());
  OverallMarker marker = marker_;
  change(marker);
  TF_CHECK(marker.commit_point() == marker_.commit_point());
  TF_TRY(WriteMarker(marker));
  Publish(std::move(marker));
  return {};
}

Status Committer::WriteMarker(const OverallMarker& marker) {
  ++counters_.marker_writes;
  return Latch(marker_files_.Write(marker));
}

void Committer::Publish(OverallMarker marker) {
  marker_ = marker;
  gate_.Publish(std::move(marker));
}

Status Committer::Latch(Status status) {
  if (status.ok()) return status;
  {
    const std::lock_guard lock(mutex_);
    if (!error_.ok()) return status;
    error_ = status;
  }
  synced_or_failed_->NotifyAll();
  site_.runtime.Log(Severity::kWarning, "commits stop until a rollback: " + status.ToString());
  return status;
}

Status Committer::error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

CommitPoint Committer::prepared() const {
  const std::lock_guard lock(mutex_);
  return staged_;
}

}  // namespace tallyfold
