#include "stores/paged/history/replacement.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "merkle/subtree_hasher.h"
#include "stores/paged/history/base_writer.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kReadBackBytes = 256 << 10;
// With its header and its last entry, a chunk then usually fills two groups of sectors and no more.
constexpr std::size_t kChunkBytes = 2 * parity::kGroupPayloadBytes - 2 * kPageBytes;
constexpr std::size_t kChunkEntries = 16 << 10;

std::uint64_t Digest(std::uint64_t before, std::string_view key, std::string_view value) {
  return Checksum(value, Checksum(key, before));
}

// Takes entries in order. It opens the file once the first of them have shown how dense they are.
class Draft {
 public:
  Draft(const BaseFolder& folder, const Replacement& wanted, const std::atomic<bool>& interrupted)
      : folder_(folder), wanted_(wanted), interrupted_(interrupted), place_(wanted.widest) {}

  // False at the end of the file's place, or after an error.
  bool Add(const Hash& key_hash, std::string_view key, std::string_view value) {
    if (!status_.ok() || key_hash.top() > place_.last()) return false;
    entries_.Add(key_hash, key, value);
    bytes_ += key.size() + value.size() + 2;
    if (bytes_ >= kChunkBytes || entries_.size() >= kChunkEntries) {
      status_ = WriteChunk(key_hash.top());
    }
    return status_.ok();
  }

  Result<std::shared_ptr<const BaseFile>> Finish() {
    TF_TRY(status_);
    TF_TRY(WriteChunk(place_.last()));
    return writer_->Finish(wanted_.age);
  }

  std::uint64_t digest() const { return digest_; }

 private:
  Status WriteChunk(std::uint64_t reached) {
    if (interrupted_) return PruningInterrupted();
    if (writer_ == nullptr) {
      const std::size_t depth = folder_.DepthFor(bytes_, 1.0 + (reached - place_.bits));
      place_.depth = std::max<std::size_t>(place_.depth, std::min(depth, wanted_.deepest));
      TF_ASSIGN(const std::uint64_t serial, folder_.NextSerial());
      TF_ASSIGN(writer_, BaseWriter::Open(folder_, {wanted_.version, place_, serial}));
    }
    const EntryList entries = std::exchange(entries_, {});
    bytes_ = 0;
    if (entries.size() == 0) return {};
    for (std::size_t i = 0; !wanted_.is_right && i < entries.size(); ++i) {
      if (place_.Contains(entries.key_hashes[i].top()))
        digest_ = Digest(digest_, entries.keys[i], entries.values[i]);
    }
    // These chunks are never taken up again, so a prefix only has to put them in order.
    return writer_->Append(Prefix::Of(entries.key_hashes[0], kMaxTreeDepth), entries,
                           /*sync=*/false);
  }

  const BaseFolder& folder_;
  const Replacement& wanted_;
  const std::atomic<bool>& interrupted_;
  Place place_;
  std::unique_ptr<BaseWriter> writer_;
  EntryList entries_;
  std::size_t bytes_ = 0;
  std::uint64_t digest_ = 0;
  Status status_;
};

Result<bool> ReadsBack(const BaseFile& file, const Replacement& wanted,
                       std::uint64_t written_digest, const std::atomic<bool>& interrupted) {
  const Place& place = file.name().place;
  SubtreeHasher hasher(place.ToPrefix());
  std::uint64_t digest = 0;
  std::optional<Hash> last;
  TF_TRY(file.ReadIndex());
  for (BlockList::Range rest{0, file.blocks().size()}; rest.begin < rest.end;) {
    if (interrupted) return PruningInterrupted();
    const Result<EntryList> read = file.Read(rest, kReadBackBytes, BaseFile::BadSectors::kRefused);
    if (read.status().code() == Code::kCorrupt) return false;
    TF_TRY(read.status());
    for (std::size_t i = 0; i < read->size(); ++i) {
      const Hash& key_hash = read->key_hashes[i];
      if (last >= key_hash || !place.Contains(key_hash.top())) return false;
      last = key_hash;
      if (wanted.is_right) {
        hasher.Add(key_hash, read->values[i]);
      } else {
        digest = Digest(digest, read->keys[i], read->values[i]);
      }
    }
  }
  return wanted.is_right ? wanted.is_right(place, hasher.Finish()) : digest == written_digest;
}

}  // namespace

Result<std::shared_ptr<const BaseFile>> WriteReplacement(const BaseFolder& folder,
                                                         const Replacement& wanted,
                                                         const std::atomic<bool>& interrupted) {
  Draft draft(folder, wanted, interrupted);
  TF_TRY(wanted.source(wanted.widest, std::bind_front(&Draft::Add, &draft)));
  TF_ASSIGN(std::shared_ptr<const BaseFile> file, draft.Finish());
  TF_ASSIGN(const bool is_right, ReadsBack(*file, wanted, draft.digest(), interrupted));
  if (!is_right) {
    return Error(Code::kIo, "the new base of version {} does not read back as it was written",
                 Number(wanted.version));
  }
  TF_TRY(file->Publish());
  return file;
}

Result<bool> VisitLists(const std::function<Result<EntryList>()>& next,
                        const SealedShard::Visitor& visit) {
  while (true) {
    TF_ASSIGN(const EntryList entries, next());
    if (entries.size() == 0) return true;
    for (std::size_t i = 0; i < entries.size(); ++i) {
      if (!visit(entries.key_hashes[i], entries.keys[i], entries.values[i])) return false;
    }
  }
}

}  // namespace tallyfold::paged
