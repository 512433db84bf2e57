#include "stores/paged/history/shard_history.h"

#include <algorithm>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/format/record.h"
#include "stores/paged/history/shard_view.h"

namespace tallyfold::paged {
namespace {

constexpr std::uint64_t kLargeShardBuckets = 16 << 10;  // A million keys, as buckets usually are.
constexpr std::uint64_t kMostLogBytes = 2 << 20;
// Reading this much log costs about as much as following one chain.
constexpr std::uint64_t kScanBytesPerChain = 32 << 10;
constexpr std::size_t kBaseReadBytes = 256 << 10;

// Appends the tier nodes at `depth` below a tier node or the root, from left to right. Returns
// false if a bucket lay at or above that depth when the log ended at `bound`.
Result<bool> CollectTiers(Tree& tree, std::uint64_t bound, const Place& top, std::size_t depth,
                          std::vector<OldPiece>& level) {
  // The way down one edge has the whole of the other half beside it.
  for (const std::uint64_t edge : {top.last(), top.bits}) {
    TF_ASSIGN(Tree::OldDescent descent, tree.DescendOld(bound, edge, top.depth + 1));
    if (descent.bucket) return false;
    for (OldPiece& piece : descent.siblings.back()) {
      if (!piece.tier) return false;
      if (piece.place.depth == depth) {
        level.push_back(std::move(piece));
        continue;
      }
      TF_ASSIGN(const bool is_deep_enough, CollectTiers(tree, bound, piece.place, depth, level));
      if (!is_deep_enough) return false;
    }
  }
  return true;
}

std::optional<ShardHistory::ReplacedNode> ReplacedAt(std::size_t depth, const Record& record) {
  if (record.kind != Record::Kind::kTier || record.place.depth != depth) return std::nullopt;
  const std::uint64_t slot = (record.place.bits << kShardBits) >> (64 + kShardBits - depth);
  return {{static_cast<std::uint16_t>(slot), record.before}};
}

Result<Subtree> ReadFrame(const Shard& shard, const Result<Frame>& frame,
                          const ShardHistory::ChangeVisitor& visit,
                          ShardHistory::Replaced* replaced) {
  if (replaced != nullptr) replaced->nodes.clear();
  const auto take = [&](const Record& record) {
    if (record.kind == Record::Kind::kPut) visit(record.version, {record.key, record.value});
    if (record.kind == Record::Kind::kDelete) visit(record.version, {record.key, std::nullopt});
    if (replaced == nullptr) return;
    if (const auto node = ReplacedAt(replaced->depth, record)) replaced->nodes.push_back(*node);
  };
  const Result<Subtree> root = frame.ok() ? DecodeFrame(*frame, take) : frame.status();
  TF_TRY(shard.Blame(root.status()));
  if (replaced != nullptr)
    std::ranges::sort(replaced->nodes, {}, &ShardHistory::ReplacedNode::slot);
  return *root;
}

// Takes each node from its first record after `bound`, for as long as reading on is cheaper than
// following their chains. Those that it settles are left with no chain.
Status SettleByReadingOn(const Log& log, std::uint64_t bound, std::span<OldPiece> level) {
  std::uint64_t end = bound + kMostLogBytes / 8;
  const auto meet = [&](const Record& record) {
    const auto node = ReplacedAt(level.front().place.depth, record);
    if (!node || level[node->slot].tier->chain.empty()) return;
    level[node->slot].tier = {{node->before, {}}};
    end += kScanBytesPerChain;
  };
  LogScanner scanner(log, bound, kMostLogBytes / 8);
  for (std::uint64_t position = bound; position < end;) {
    TF_ASSIGN(const std::optional<Frame> frame, scanner.Next());
    if (!frame) break;
    TF_TRY(DecodeFrame(*frame, meet).status());
    position = frame->info.progress.end_position;
    end = std::min(end, position + kMostLogBytes);
  }
  return {};
}

class PagedHistory final : public ShardHistory {
 public:
  explicit PagedHistory(Shard& shard) : shard_(shard) {}

  Version base_version() const override { return shard_.base()->version(); }

  bool has_earlier_format() const override { return shard_.base()->earlier_format() != nullptr; }

  PruningBytes MeasurePruning() const override { return shard_.MeasurePruning(); }

  Result<BaseValues> ReadBase(std::span<const Hash> key_hashes) const override {
    const std::shared_ptr<const Base> base = shard_.base();
    BaseValues found{base->version(), base->newest(), std::vector<Value>(key_hashes.size())};
    const auto keep = [&](std::size_t index, std::string_view, std::string_view value) {
      found.values[index].emplace(value);
      return Status();
    };
    TF_TRY(shard_.Blame(base->FindAny(key_hashes, keep)));
    return found;
  }

  Result<std::vector<Subtree>> ReadChanges(Version first, std::size_t count,
                                           const ChangeVisitor& visit) const override {
    const ChangeReader read = FollowChanges(first, FrameStream::kReadBytes);
    std::vector<Subtree> roots(count);
    for (Subtree& root : roots) {
      TF_ASSIGN(root, read(visit, nullptr));
    }
    return roots;
  }

  ChangeReader FollowChanges(Version first, std::size_t read_bytes) const override {
    const auto frames = std::make_shared<FrameStream>(shard_.log(), first, read_bytes);
    return [&shard = shard_, frames](const ChangeVisitor& visit, Replaced* replaced) {
      return ReadFrame(shard, frames->Next(), visit, replaced);
    };
  }

  BaseScan ScanBase(const Prefix& prefix) const override {
    return paged::ScanBase(shard_, shard_.base(), prefix);
  }

  Result<BaseScan> ScanStoredBase() const override {
    TF_ASSIGN(const std::shared_ptr<const Base> base, Base::Open(shard_.base_folder()));
    return paged::ScanBase(shard_, base, shard_.place().ToPrefix());
  }

  Result<std::uint64_t> LogEnd(Version version) const override {
    const Result<FrameInfo> frame = shard_.log().Find(version);
    TF_TRY(shard_.Blame(frame.status()));
    return frame->progress.end_position;
  }

  bool is_large() const override {
    return shard_.tree().summary().key_count >
           kLargeShardBuckets * shard_.options().tuning.bucket_keys;
  }

  Result<bool> LogsLevel(std::optional<Version> version, std::size_t depth) const override {
    TF_ASSIGN(const std::uint64_t bound, version ? LogEnd(*version) : UINT64_MAX);
    std::vector<OldPiece> level;
    return CollectTiers(shard_.tree(), bound, shard_.place(), depth, level);
  }

  Result<std::vector<Subtree>> ReadLevel(Version version, std::size_t depth) const override {
    TF_ASSIGN(const std::uint64_t bound, LogEnd(version));
    std::vector<OldPiece> pieces;
    TF_ASSIGN(const bool is_logged,
              CollectTiers(shard_.tree(), bound, shard_.place(), depth, pieces));
    if (!is_logged) {
      return Error(Code::kInvalid, "{} did not log depth {} at version {}", shard_.name(), depth,
                   Number(version));
    }
    TF_TRY(shard_.Blame(SettleByReadingOn(shard_.log(), bound, pieces)));
    TF_TRY(shard_.Blame(ShardView(shard_, version).ResolveTiers(PointersTo(std::span(pieces)))));
    std::vector<Subtree> level;
    level.reserve(pieces.size());
    for (const OldPiece& piece : pieces) level.push_back(piece.tier->subtree);
    return level;
  }

  Result<bool> ReadReplaced(Version first, std::size_t depth,
                            const ReplacedVisitor& visit) const override {
    Replaced replaced{depth};
    const ChangeVisitor ignore = [](Version, const Write&) {};
    // The last frame runs over the limit, which should not cost one more read.
    FrameStream frames(shard_.log(), first, kMostLogBytes / 4 + kMostLogBytes / 128);
    for (std::uint64_t bytes = 0; bytes < kMostLogBytes;) {
      const Result<Frame> frame = frames.Next();
      TF_TRY(ReadFrame(shard_, frame, ignore, &replaced).status());
      if (!visit(replaced.nodes)) return false;
      bytes += frame->info.progress.end_position - frame->info.position;
    }
    return true;
  }

 private:
  Shard& shard_;
};

}  // namespace

BaseScan ScanBase(const Shard& shard, const std::shared_ptr<const Base>& base,
                  const Prefix& prefix) {
  const std::uint64_t first = prefix.bits.top();
  const std::uint64_t last = first | (prefix.length < 64 ? UINT64_MAX >> prefix.length : 0);
  const auto next = [&shard, prefix,
                     walk = BaseWalk(base, {first, last})]() mutable -> Result<EntryList> {
    while (true) {
      Result<EntryList> read = walk.Next(kBaseReadBytes);
      TF_TRY(shard.Blame(read.status()));
      if (prefix.length <= 64 || read->size() == 0) return read;
      EntryList inside;
      for (std::size_t i = 0; i < read->size(); ++i) {
        if (prefix.Contains(read->key_hashes[i]))
          inside.Add(read->key_hashes[i], read->keys[i], read->values[i]);
      }
      if (inside.size() > 0) return inside;
    }
  };
  return {.version = base->version(),
          .newest = base->newest(),
          .base_bytes = base->data_bytes(),
          .next = next};
}

std::unique_ptr<ShardHistory> NewShardHistory(Shard& shard) {
  return std::make_unique<PagedHistory>(shard);
}

}  // namespace tallyfold::paged
