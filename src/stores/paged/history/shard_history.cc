#include "stores/paged/history/shard_history.h"

#include "base/check.h"
#include "stores/paged/format/record.h"

namespace tallyfold::paged {
namespace {

class PagedHistory final : public ShardHistory {
 public:
  explicit PagedHistory(const Shard& shard) : shard_(shard) {}

  Version base_version() const override { return shard_.base()->version(); }

  Result<BaseValues> ReadBase(std::span<const Hash> key_hashes) const override {
    const std::shared_ptr<const Base> base = shard_.base();
    BaseValues found{base->version(), std::vector<Value>(key_hashes.size())};
    const auto keep = [&](std::size_t index, std::string_view, std::string_view value) {
      found.values[index].emplace(value);
      return Status();
    };
    TF_TRY(shard_.Blame(base->FindAny(key_hashes, keep)));
    return found;
  }

  Result<std::vector<Subtree>> ReadChanges(Version first, std::size_t count,
                                           const ChangeVisitor& visit) const override {
    const auto take = [&](const Record& record) {
      if (record.kind == Record::Kind::kPut) visit(record.version, {record.key, record.value});
      if (record.kind == Record::Kind::kDelete) visit(record.version, {record.key, std::nullopt});
    };
    FrameStream frames(shard_.log(), first);
    std::vector<Subtree> roots;
    while (roots.size() < count) {
      const Result<Frame> frame = frames.Next();
      const Result<Subtree> root = frame.ok() ? DecodeFrame(*frame, take) : frame.status();
      TF_TRY(shard_.Blame(root.status()));
      roots.push_back(*root);
    }
    return roots;
  }

 private:
  const Shard& shard_;
};

}  // namespace

std::unique_ptr<ShardHistory> NewShardHistory(const Shard& shard) {
  return std::make_unique<PagedHistory>(shard);
}

}  // namespace tallyfold::paged
