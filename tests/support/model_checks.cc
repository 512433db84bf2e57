#include "support/model_checks.h"

#include <bit>
#include <limits>

#include "support/expect.h"
#include "support/history.h"

namespace tallyfold {
namespace {

// The model recomputes a tree for each proof, so only a few keys are proved at each version.
constexpr std::size_t kSampledKeys = 2;

class Comparison {
 public:
  Comparison(Version version, Refusals refusals) : version_(version), refusals_(refusals) {}

  std::size_t refused() const { return refused_; }

  template <typename T>
  bool Answered(const Result<T>& answer, std::string_view what) {
    if (answer.ok()) return true;
    ++refused_;
    EXPECT_TRUE(refusals_ == Refusals::kAllowed)
        << what << " at version " << Number(version_) << ": " << answer.status().ToString();
    return false;
  }

  void Expect(bool right, std::string_view what) const {
    EXPECT_TRUE(right) << "wrong " << what << " at version " << Number(version_);
  }

 private:
  const Version version_;
  const Refusals refusals_;
  std::size_t refused_ = 0;
};

// Where a statement ends depends on the floor, so this asks only that it be true and gapless.
bool IsTrueStatement(const std::vector<Snapshot::Change>& changes, const Model& model,
                     Version version, std::string_view key) {
  if (changes.empty()) return !model.Get(version, key);
  for (const Snapshot::Change& change : changes) {
    if (change.version > version) return false;
    for (; version > change.version; version = Previous(version)) {
      if (model.Get(version, key) != change.value) return false;
    }
    if (model.Get(version, key) != change.value) return false;
    if (version > Version{0}) version = Previous(version);
  }
  return true;
}

}  // namespace

std::size_t ExpectSnapshotMatches(const Snapshot& snapshot, const Model& model, Refusals refusals) {
  const Version version = snapshot.header().version;
  Comparison compare(version, refusals);
  compare.Expect(snapshot.header() == model.header(version), "header");

  std::vector<std::string> names = model.Keys();
  names.push_back(RandomHistory::Key(std::numeric_limits<std::uint32_t>::max()));
  const std::vector<std::string_view> keys(names.begin(), names.end());
  if (const auto values = snapshot.Get(keys); compare.Answered(values, "values")) {
    for (std::size_t i = 0; i < keys.size(); ++i) {
      compare.Expect((*values)[i] == model.Get(version, keys[i]), names[i]);
    }
  }

  // Only a scan shows a key that the model has never heard of.
  const EntryList entries = ModelEntries(model.StateAt(version));
  std::size_t next = 0;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    EntryList expected;
    for (; next < entries.size() && ShardOf(entries.key_hashes[next]) == shard; ++next) {
      expected.Add(entries.key_hashes[next], entries.keys[next], entries.values[next]);
    }
    const auto chunk = snapshot.Export(Prefix::Nth(shard, kShardBits), 64 << 20);
    if (compare.Answered(chunk, "a shard's entries")) {
      compare.Expect(*chunk && (*chunk)->entries == expected, "entries of a shard");
    }
  }

  for (std::size_t sample = 0; sample < kSampledKeys; ++sample) {
    const std::string_view key = keys[(Number(version) * kSampledKeys + sample) * 7 % keys.size()];
    if (const auto proofs = snapshot.Prove({&key, 1}); compare.Answered(proofs, "a proof")) {
      compare.Expect(proofs->front() == model.Prove(version, key), "proof");
    }
    if (const auto changes = snapshot.History(key, 1000);
        compare.Answered(changes, "a statement")) {
      compare.Expect(IsTrueStatement(*changes, model, version, key), "statement");
    }
  }

  // A version that was restored from a snapshot may have come without its records.
  const Result<BlockRecords> records = snapshot.Records();
  if (records.status().code() != Code::kPruned && compare.Answered(records, "records")) {
    compare.Expect(*records == model.block(version).records, "records");
    const Result<std::vector<VersionRecords>> run = snapshot.RecordsOnward(model.tip(), 4 << 10);
    if (compare.Answered(run, "a run of records")) {
      compare.Expect(!run->empty(), "a run's length");
      Version next = version;
      for (const VersionRecords& one : *run) {
        compare.Expect(one.header == model.header(next) && one.records == model.block(next).records,
                       "a run of records");
        next = Next(next);
      }
    }
  }
  if (const auto frontier = snapshot.Frontier(); compare.Answered(frontier, "the frontier")) {
    std::vector<Hash> expected;
    auto leaf = model.leaf_hashes().begin();
    for (std::uint64_t left = snapshot.header().accumulator_size; left > 0;) {
      const std::uint64_t width = std::bit_floor(left);
      expected.push_back(ModelAccumulatorRoot({leaf, leaf + static_cast<std::ptrdiff_t>(width)}));
      leaf += static_cast<std::ptrdiff_t>(width);
      left -= width;
    }
    compare.Expect(*frontier == expected, "frontier");
  }
  return compare.refused();
}

std::size_t ExpectEngineMatches(const Engine& engine, const Model& model, Refusals refusals) {
  const Version last = engine.committed()->header.version;
  EXPECT_EQ(engine.committed()->header, model.header(last));
  EXPECT_FALSE(engine.ReadAt(Next(last)).ok());
  std::size_t refused = 0;
  for (Version version = engine.floor().value_or(last); version <= last; version = Next(version)) {
    const auto snapshot = engine.ReadAt(version);
    // The floor may be rising.
    if (snapshot.status().code() == Code::kPruned && engine.floor() > version) continue;
    refused += Comparison(version, refusals).Answered(snapshot, "a snapshot")
                   ? ExpectSnapshotMatches(**snapshot, model, refusals)
                   : 1;
  }
  return refused;
}

}  // namespace tallyfold
