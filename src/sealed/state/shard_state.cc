#include "sealed/state/shard_state.h"

#include "base/check.h"
#include "merkle/subtree_hasher.h"

namespace tallyfold::sealed {
namespace {

class BaseWalk {
 public:
  BaseWalk(const BaseReader& read, const Stack::Visitor& visit)
      : read_(read), visit_(visit), has_ended_(!read) {}

  // Visits the entries before a key and passes over the key's own, or with no key visits the rest.
  // Returns whether the visitor wants more.
  Result<bool> VisitBefore(const Hash* key_hash) {
    for (; !has_ended_; ++next_) {
      if (next_ == entries_.size()) {
        TF_ASSIGN(entries_, read_());
        next_ = 0;
        has_ended_ = entries_.size() == 0;
        if (has_ended_) break;
      }
      const Hash& own = entries_.key_hashes[next_];
      if (key_hash != nullptr && own > *key_hash) break;
      if (key_hash != nullptr && own == *key_hash) continue;
      if (!visit_({{own}, entries_.keys[next_], entries_.values[next_]})) return false;
    }
    return true;
  }

 private:
  const BaseReader& read_;
  const Stack::Visitor& visit_;
  bool has_ended_;
  EntryList entries_;
  std::size_t next_ = 0;
};

}  // namespace

Status ScanShard(const Stack* stack, const BaseReader& base, const Prefix& prefix, Version version,
                 const Stack::Visitor& visit) {
  BaseWalk walk(base, visit);
  Result<bool> wants_more = true;
  const auto overlay = [&](const Entry& entry) {
    wants_more = walk.VisitBefore(&entry.position.key_hash);
    if (wants_more.ok() && *wants_more && entry.value) wants_more = visit(entry);
    return wants_more.ok() && *wants_more;
  };
  if (stack != nullptr) TF_TRY(stack->Scan(prefix, version, overlay));
  if (wants_more.ok() && *wants_more) wants_more = walk.VisitBefore(nullptr);
  return wants_more.status();
}

Status ProveSnapshot(const Table& snapshot, const Subtree& shard_root) {
  const Description& description = snapshot.description();
  SubtreeHasher hasher(Prefix::Nth(description.shard, kShardBits));
  TableCursor cursor(snapshot);
  std::optional<Hash> last;
  TF_ASSIGN(bool found, cursor.SeekFirst());
  while (found) {
    const Entry entry = cursor.entry();
    const Hash& key_hash = entry.position.key_hash;
    if (!entry.value || last >= key_hash || ShardOf(key_hash) != description.shard ||
        entry.position != Position{key_hash, description.last}) {
      break;
    }
    hasher.Add(key_hash, *entry.value);
    last = key_hash;
    TF_ASSIGN(found, cursor.Next());
  }
  if (!found && hasher.Finish().hash == shard_root.hash) return {};
  const std::string& path = snapshot.sectors().path();
  return Error(Code::kCorrupt, "{} does not give its shard's root", path).At({.file = path});
}

}  // namespace tallyfold::sealed
