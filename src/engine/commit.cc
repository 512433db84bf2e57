#include "engine/commit.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/io_purpose.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold {
namespace {

constexpr Duration kLongRound = std::chrono::milliseconds(50);
// Hashing fewer leaves than this costs less than waking a thread.
constexpr std::size_t kLeavesPerThread = 500;

Status CheckBlock(const ExecutedBlock& block) {
  if (block.write_sets == nullptr) {
    return Error(Code::kInvalid,
                 "a block has no list of write sets, as after a put or a delete that follows its "
                 "last transaction");
  }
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
  for (const Update& update : block.updates) {
    TF_TRY(CheckEntrySize(update.key.size() + (update.value ? update.value->size() : 0)));
  }
  return {};
}

}  // namespace

Committer::Committer(const Site& site, StoreSet& stores, Gate& gate, CommitCounters& counters,
                     MarkerFiles marker_files, Stamper stamper, OverallMarker marker,
                     Frontier frontier)
    : site_(site),
      stores_(stores),
      gate_(gate),
      counters_(counters),
      frontier_(std::move(frontier)),
      marker_mutex_(site.runtime),
      marker_files_(std::move(marker_files)),
      stamper_(std::move(stamper)),
      marker_(std::move(marker)),
      staged_or_stopping_(site.runtime.NewCondition()),
      staged_or_failed_(site.runtime.NewCondition()),
      synced_or_failed_(site.runtime.NewCondition()),
      staged_(marker_.commit_point()),
      synced_(staged_) {
  if (staged_) {
    tip_ = marker_.committed.header;
    next_run_ = Next(*staged_);
  }
  round_thread_ = site.runtime.Spawn("commit", [this] { RunRounds(); });
}

Status Committer::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  staged_or_stopping_->NotifyAll();
  round_thread_.reset();
  return error();
}

Result<std::vector<Header>> Committer::Prepare(std::span<const ExecutedBlock* const> blocks,
                                               const std::function<void()>& on_room) {
  TF_TRY(error());
  TF_CHECK(prepared().has_value());
  std::vector<Header> headers;
  if (blocks.empty()) return headers;
  const Time began = site_.runtime.Now();
  std::vector<std::span<const Update>> updates;
  std::size_t transactions = 0;
  for (const ExecutedBlock* block : blocks) {
    TF_TRY(CheckBlock(*block));
    updates.emplace_back(block->updates);
    transactions += block->transactions->size();
  }

  const Version first = std::exchange(next_run_, Version{Number(next_run_) + blocks.size()});
  std::vector<Hash> state_roots;
  std::vector<std::vector<Hash>> leaves(blocks.size());
  std::vector<BlockRecords> records(blocks.size());
  std::vector<std::optional<RecordFrames>> packed(blocks.size());
  WorkerPool& workers = *site_.workers;
  // Step 0 is the state's, and each later one is a block's.
  const auto step = [&](std::size_t index) -> Status {
    if (index-- == 0) {
      TF_ASSIGN(state_roots, stores_.Watch(stores_.state().ApplyRun(first, updates, on_room)));
      return {};
    }
    const ExecutedBlock& block = *blocks[index];
    leaves[index] = VersionLeafHashes(Header{}, block, &workers);
    packed[index] = stores_.ledger().PackIfLarge(block);
    if (packed[index]) return {};
    records[index] = {*block.transactions, *block.outcomes, *block.events, *block.write_sets};
    return {};
  };
  TF_TRY(Latch(workers.TryEach(1 + blocks.size(), step, 1 + transactions / kLeavesPerThread)));

  TF_TRY(AwaitStaged(Previous(first)));
  std::vector<LedgerVersion> versions;
  for (std::size_t i = 0; i < blocks.size(); ++i) {
    versions.push_back(
        Extend(*blocks[i], state_roots[i], std::move(leaves[i]), std::move(records[i])));
    headers.push_back(*tip_);
  }
  Stage(std::move(versions), std::move(packed));
  busy_ns_ += (site_.runtime.Now() - began).count();
  return headers;
}

Status Committer::AwaitStaged(Version version) {
  std::unique_lock lock(mutex_);
  staged_or_failed_->Wait(lock, [&] { return !error_.ok() || staged_ == version; });
  return staged_ == version ? Status() : error_;
}

LedgerVersion Committer::Extend(const ExecutedBlock& block, const Hash& state_root,
                                std::vector<Hash> leaves, BlockRecords records) {
  const Header& parent = *tip_;
  AccumulatorLead lead{.header = {.ledger = parent.ledger,
                                  .validators = block.validators.value_or(parent.validators),
                                  .version = Next(parent.version),
                                  .parent = HeaderHash(parent),
                                  .block = block.block_hash,
                                  .state_root = state_root},
                       .parent = parent,
                       .start = frontier_};
  // The parent's header was not yet known when the other leaves were hashed.
  leaves.front() = HeaderLeafHash(parent);
  const CompletedNodes nodes = frontier_.Append(leaves, site_.workers.get());
  lead.header.accumulator_root = frontier_.Root();
  lead.header.accumulator_size = frontier_.size();
  tip_ = lead.header;
  return LedgerVersion::Of(lead, nodes, std::move(records));
}

void Committer::PrepareFirst(LedgerVersion version, Frontier frontier) {
  TF_CHECK(!tip_.has_value());
  tip_ = version.summary.header;
  next_run_ = Next(tip_->version);
  frontier_ = std::move(frontier);
  std::vector<LedgerVersion> versions;
  versions.push_back(std::move(version));
  Stage(std::move(versions), {std::nullopt});
}

void Committer::Stage(std::vector<LedgerVersion> versions,
                      std::vector<std::optional<RecordFrames>> packed) {
  std::vector<Header> headers;
  for (std::size_t i = 0; i < versions.size(); ++i) {
    headers.push_back(versions[i].summary.header);
    if (packed[i]) {
      stores_.ledger().StagePacked(versions[i], *std::move(packed[i]));
    } else {
      stores_.ledger().Stage(std::move(versions[i]));
    }
  }
  {
    const std::lock_guard lock(mutex_);
    uncommitted_.insert(uncommitted_.end(), headers.begin(), headers.end());
    staged_ = headers.back().version;
  }
  staged_or_stopping_->NotifyOne();
  staged_or_failed_->NotifyAll();
}

void Committer::RunRounds() {
  const IoPurposeScope purpose(IoPurpose::kLog);
  std::unique_lock marker_lock(marker_mutex_);
  bool stamped = stamper_.raised();
  marker_lock.unlock();
  for (std::unique_lock lock(mutex_);; stamped = true) {
    staged_or_stopping_->Wait(lock, [this] { return stopping_ || staged_ > synced_; });
    if (stopping_ || !error_.ok()) return;
    const Version version = *staged_;
    lock.unlock();
    if (!stamped && !StampBeforeFirstRound().ok()) return;
    const Time began = site_.runtime.Now();
    const Result<StoresSynced> round =
        stores_.Flush(version, [this](const Status& error) { static_cast<void>(Latch(error)); });
    if (!round.ok()) return;
    ++counters_.sync_rounds;
    const Duration taken = site_.runtime.Now() - began;
    if (taken > kLongRound) busy_ns_ += taken.count();
    lock.lock();
    last_round_ = *round;
    synced_ = version;
    synced_or_failed_->NotifyAll();
  }
}

// Recovery found no room for a stamp, and a tail in a folder with none would lock its owner out.
Status Committer::StampBeforeFirstRound() {
  const std::lock_guard marker_lock(marker_mutex_);
  return Latch(stamper_.Raise(marker_));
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
  const IoPurposeScope purpose(IoPurpose::kMarker);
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
  TF_TRY(Latch(stamper_.Raise(marker)));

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
  const IoPurposeScope purpose(IoPurpose::kMarker);
  const std::lock_guard marker_lock(marker_mutex_);
  TF_TRY(error());
  OverallMarker marker = marker_;
  change(marker);
  TF_CHECK(marker.commit_point() == marker_.commit_point());
  TF_TRY(WriteMarker(marker));
  // A stamp that finds no room must not stop the deletions that free some.
  const Status stamped = stamper_.Raise(marker);
  if (stamped.code() != Code::kDiskFull) TF_TRY(Latch(stamped));
  Publish(std::move(marker));
  return {};
}

Status Committer::MendMarker() {
  const IoPurposeScope purpose(IoPurpose::kMarker);
  const std::lock_guard marker_lock(marker_mutex_);
  TF_TRY(error());
  TF_ASSIGN(MarkerFiles files, MarkerFiles::Read(site_.watched_disk, site_.options.directory));
  if (files.FoundInBoth(marker_)) return {};
  // Files that have been removed or replaced are for a recovery to judge (C7).
  TF_TRY(stores_.CheckFiles());
  site_.runtime.Log(Severity::kWarning, "the overall marker is damaged, and is written again");
  // These know which copy must be written first.
  marker_files_ = std::move(files);
  return WriteMarker(marker_);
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
  staged_or_failed_->NotifyAll();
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
