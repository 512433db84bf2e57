#include "sync/chunk_fetch.h"

#include <utility>

#include "base/check.h"
#include "base/worker_pool.h"
#include "sync/checks.h"
#include "sync/chunk_plan.h"

namespace tallyfold {
namespace {

Chunk CutDown(const Chunk& whole, const Prefix& prefix) {
  Chunk part{.prefix = prefix};
  const EntryList& entries = whole.entries;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (prefix.Contains(entries.key_hashes[i])) {
      part.entries.Add(entries.key_hashes[i], entries.keys[i], entries.values[i]);
    }
  }
  return part;
}

// Rule S2: the workers share only the plan, which gives each subtree to one of them.
class ChunkWorkers {
 public:
  ChunkWorkers(SyncSession& session, const Header& header, std::span<const Prefix> done,
               const ChunkSink& sink)
      : session_(session),
        header_(header),
        sink_(sink),
        changed_(session.runtime().NewCondition()),
        plan_(done),
        share_before_(1 - plan_.share()) {}

  Status Run() {
    WorkerPool workers(session_.runtime(), "chunks", session_.requests());
    workers.ForEach(session_.requests(), [this](std::size_t) {
      while (const std::optional<Prefix> asked = Take()) {
        if (const Status status = Transfer(*asked); !status.ok()) Fail(*asked, status);
      }
    });
    return error_;
  }
  const std::vector<Prefix>& failed() const { return failed_; }

 private:
  // An answer in flight may leave more to take, so an empty plan is not yet the end.
  std::optional<Prefix> Take() {
    std::unique_lock lock(mutex_);
    changed_->Wait(lock, [this] { return !error_.ok() || !plan_.empty() || asking_ == 0; });
    if (!error_.ok() || plan_.empty()) return std::nullopt;
    ++asking_;
    return plan_.Take();
  }

  Status Transfer(const Prefix& asked) {
    TF_ASSIGN(const Chunk chunk, FetchChunk(session_, header_, asked));
    {
      const std::lock_guard lock(mutex_);
      plan_.Reopen(asked, chunk.prefix);
      --asking_;
      changed_->NotifyAll();
    }
    TF_TRY(sink_(chunk));
    Count(chunk);
    return {};
  }

  // Key hashes are uniform, so the bytes under the prefixes seen so far tell the whole.
  void Count(const Chunk& chunk) {
    const std::lock_guard lock(mutex_);
    const std::size_t bytes =
        chunk.entries.keys.bytes().size() + chunk.entries.values.bytes().size();
    bytes_ += bytes;
    share_ += ShareOf(chunk.prefix);
    const double total = std::min(static_cast<double>(bytes_) / share_, 1e18);
    session_.meter().Update(bytes, static_cast<std::uint64_t>(total * (share_before_ + share_)),
                            static_cast<std::uint64_t>(total));
  }

  void Fail(const Prefix& asked, const Status& error) {
    const std::lock_guard lock(mutex_);
    failed_.push_back(asked);
    if (error_.ok()) error_ = error;
    changed_->NotifyAll();
  }

  SyncSession& session_;
  const Header& header_;
  const ChunkSink& sink_;

  std::mutex mutex_;  // Guards everything below.
  const std::unique_ptr<Condition> changed_;
  ChunkPlan plan_;
  std::size_t asking_ = 0;
  Status error_;
  std::vector<Prefix> failed_;
  const double share_before_;
  double share_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace

Result<Chunk> FetchChunk(SyncSession& session, const Header& header, const Prefix& asked) {
  const ChunkRequest request{
      .version = header.version, .prefix = asked, .limit_bytes = session.piece_bytes()};
  Chunk chunk;
  TF_TRY(session.pool().Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(chunk, source.ReadChunk(request, timeout));
    TF_TRY(CheckChunk(chunk, asked, header).During(NameOf(chunk.prefix)));
    return EntryBytes(chunk.entries);
  }));
  if (chunk.prefix.length < asked.length) return CutDown(chunk, asked);
  return chunk;
}

Status FetchChunks(SyncSession& session, const Header& header, std::span<const Prefix> done,
                   const ChunkSink& sink, std::vector<Prefix>* failed) {
  session.meter().Begin(SyncPhase::kSnapshot, header.version);
  ChunkWorkers workers(session, header, done, sink);
  Status status = workers.Run();
  if (failed != nullptr) *failed = workers.failed();
  return status;
}

}  // namespace tallyfold
