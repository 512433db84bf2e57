#include "sync/backup/history_writer.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/shortage.h"
#include "sync/backup/contents.h"
#include "sync/wire.h"

namespace tallyfold::backup {

HistoryWriter::HistoryWriter(const Parts& parts, SyncSession& session)
    : parts_(parts),
      piece_bytes_(session.piece_bytes()),
      changed_(session.runtime().NewCondition()) {
  const std::size_t width = parts.store().width();
  if (width == 1) return;
  std::ignore = SpawnUpTo(session.runtime(), "backup", std::min(width, session.requests()),
                          writers_, [this] { WriteUntilClosed(); });
}

HistoryWriter::~HistoryWriter() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  changed_->NotifyAll();
}

Status HistoryWriter::Add(HistoryBatch batch) {
  if (!parts_.folder().manifest->packed) return Write(batch);
  Header parent = batch.parent;
  for (HistoryVersion& version : batch.versions) {
    const std::size_t bytes = version.bytes();
    if (pack_bytes_ + bytes > piece_bytes_) TF_TRY(SendPack());
    if (pack_.versions.empty()) pack_.parent = parent;
    parent = version.header;
    pack_.versions.push_back(std::move(version));
    pack_bytes_ += bytes;
    // Nothing else is fetched while a large version is held.
    if (bytes > kOrdinaryFileBytes) TF_TRY(Flush());
    if (pack_.versions.size() == kMostPackedVersions) TF_TRY(SendPack());
  }
  return {};
}

Status HistoryWriter::Flush() {
  TF_TRY(SendPack());
  std::unique_lock lock(mutex_);
  changed_->Wait(lock, [this] { return unwritten_ == 0; });
  return error_;
}

Status HistoryWriter::Write(const HistoryBatch& batch) {
  const HistoryFile file{.after = batch.parent.version, .last = batch.last().header.version};
  const std::string ends = EncodeHeader(batch.parent) + EncodeHeader(batch.last().header);
  return parts_.Write(file.name(), wire::Encode(batch), ends);
}

Status HistoryWriter::SendPack() {
  if (pack_.versions.empty()) return {};
  HistoryBatch pack = std::exchange(pack_, {});
  pack_bytes_ = 0;
  if (writers_.empty()) return Write(pack);
  std::unique_lock lock(mutex_);
  changed_->Wait(lock, [this] { return unwritten_ < writers_.size(); });
  TF_TRY(error_);
  waiting_.push_back(std::move(pack));
  ++unwritten_;
  changed_->NotifyAll();
  return {};
}

void HistoryWriter::WriteUntilClosed() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_->Wait(lock, [this] { return closed_ || !waiting_.empty(); });
    if (closed_) return;
    HistoryBatch pack = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    const Status written = Write(std::exchange(pack, {}));
    lock.lock();
    if (error_.ok()) error_ = written;
    --unwritten_;
    changed_->NotifyAll();
  }
}

}  // namespace tallyfold::backup
