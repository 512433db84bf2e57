#pragma once

// Reads from sealed files. The sealer is told of any trouble, and the answer is then left to the
// logs if they still hold the version.
//
// A key's value is its last write in the tables that lead up to the version with no gap. If they
// have none, it is the value in the newest snapshot or the shard's base, provided that they reach
// back to it.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/gate.h"
#include "sealed/stack.h"

namespace tallyfold {

// The indexes of the hashes, in order of hash.
std::vector<std::size_t> OrderOf(std::span<const Hash> key_hashes);

// For one call on one thread, while it holds the view's pass.
class SealedReads {
 public:
  SealedReads(const View& view, Version version)
      : SealedReads(view, version, view.PartAt(version)) {}
  SealedReads(const View& view, Version version, const Part& part);

  // It trusts checksums. `otherwise` is asked for the keys that the files cannot give, and for all
  // at a recent version.
  using ValueSource = std::function<Result<std::vector<Value>>(std::span<const Hash>)>;
  Result<std::vector<Value>> Values(std::span<const Hash> key_hashes, const ValueSource& otherwise);

  // As State::Changes, but it may leave out those before `since`. `places` is given every write of
  // those versions, newest first, and the changes end early once it has kLotPlaces. It opens no
  // table that is older than it needs.
  static constexpr std::size_t kLotPlaces = 10'000;
  std::optional<std::vector<Snapshot::Change>> Changes(
      const Hash& key_hash, std::size_t limit, Version since = {},
      std::vector<Snapshot::Place>* places = nullptr);
  // The index of the last transaction to write the key, in each version that that has met.
  const std::map<Version, std::uint32_t>& last_writers() const { return last_writers_; }
  // Whether it went all the way back, and sealed files had a say in the value at the floor.
  bool has_read_floor() const { return has_read_floor_; }
  // If it gave nothing: the floor for State::Changes, from which the files take over again.
  Result<Version> EndOfChains(const Hash& key_hash);

  // The rest fail if the files cannot answer. The last two are as in sealed::StateSource.
  Result<std::vector<Snapshot::EntrySize>> Sizes(std::span<const std::string_view> keys);
  Result<std::vector<Hash>> MarksOf(std::size_t shard);
  Status Scan(const Prefix& prefix, const sealed::Stack::Visitor& visit);

 private:
  const sealed::Catalog& catalog();
  // Why the files gave no answer.
  Status Trouble() const;
  Status ReadStack(const sealed::StackFiles& stack_files,
                   const std::function<Status(const sealed::Stack&)>& read);
  // For ascending keys of one shard that were not written from `first` to `last`.
  std::optional<std::vector<Value>> FromBase(std::span<const Hash> key_hashes, Version first,
                                             Version last);
  // For ascending keys of one shard. Each answer is empty if the files cannot give it.
  std::vector<std::optional<Value>> ValuesInShard(std::span<const Hash> key_hashes,
                                                  Version version);

  StoreSet& stores_;
  const Version version_;
  const Part part_;
  const Version floor_ = part_.first;
  const Version log_floor_;
  const bool is_recent_;
  Status trouble_;
  bool has_read_floor_ = false;
  std::map<Version, std::uint32_t> last_writers_;
  std::shared_ptr<const sealed::Catalog> catalog_;  // Pinned at the first need.
};

}  // namespace tallyfold
