#include "protocol/shards.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>

#include "base/check.h"
#include "merkle/accumulator.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMostGatherings = 256;
// Fewer would too often leave under a third of the holders alive.
constexpr std::size_t kLeastShards = 30;
// The share of dead holders varies less among more, so twice the need will do, with this margin.
constexpr std::size_t kSpareShards = 10;
// A holder's votes wait behind its copies of a shard, and a lossy link's window may hold only ten
// packets. Smaller shards would add messages.
constexpr std::size_t kUsualShardBytes = 7 << 10;

using Matrix = std::vector<std::uint8_t>;  // Row by row, over GF(256).

std::size_t NeededShards(const wire::ShardLabel& label) {
  const std::size_t shards = label.shards;
  return shards <= kLeastShards ? (shards + 2) / 3 : (shards - kSpareShards) / 2;
}

std::size_t ShardBytes(const wire::ShardLabel& label) {
  return (label.bytes + NeededShards(label) - 1) / NeededShards(label);
}

std::uint8_t* Unsigned(char* bytes) { return reinterpret_cast<std::uint8_t*>(bytes); }

// A row for each shard. The first rows are the identity, so those shards are the bulletin's pieces.
Matrix CodingMatrix(const wire::ShardLabel& label) {
  Matrix matrix(label.shards * NeededShards(label));
  gf_gen_cauchy1_matrix(matrix.data(), label.shards, static_cast<int>(NeededShards(label)));
  return matrix;
}

// `rows` has one row for each output, and one column for each input.
void Multiply(std::span<std::uint8_t> rows, std::span<std::uint8_t*> inputs,
              std::span<std::uint8_t*> outputs, std::size_t bytes) {
  if (outputs.empty()) return;
  constexpr std::size_t kTableBytes = 32;
  std::vector<std::uint8_t> tables(kTableBytes * rows.size());
  const auto width = static_cast<int>(inputs.size());
  const auto height = static_cast<int>(outputs.size());
  ec_init_tables(width, height, rows.data(), tables.data());
  ec_encode_data(static_cast<int>(bytes), width, height, tables.data(), inputs.data(),
                 outputs.data());
}

wire::Bytes Rebuild(const wire::ShardLabel& label, std::map<std::size_t, std::string>& shards) {
  const std::size_t needed = NeededShards(label);
  const std::size_t size = ShardBytes(label);
  const auto add_row = [needed](Matrix& to, const Matrix& from, std::size_t index) {
    const std::span row = std::span(from).subspan(index * needed, needed);
    to.insert(to.end(), row.begin(), row.end());
  };

  const Matrix coding = CodingMatrix(label);
  Matrix held;
  std::vector<std::uint8_t*> inputs;
  for (auto& [index, bytes] : shards) {
    add_row(held, coding, index);
    inputs.push_back(Unsigned(bytes.data()));
  }
  Matrix inverse(held.size());
  TF_CHECK(gf_invert_matrix(held.data(), inverse.data(), static_cast<int>(needed)) == 0);

  std::string bulletin(needed * size, '\0');
  Matrix lacking;
  std::vector<std::uint8_t*> outputs;
  for (std::size_t index = 0; index < needed; ++index) {
    char* const piece = bulletin.data() + index * size;
    if (const auto found = shards.find(index); found != shards.end()) {
      found->second.copy(piece, size);
    } else {
      add_row(lacking, inverse, index);
      outputs.push_back(Unsigned(piece));
    }
  }
  Multiply(lacking, inputs, outputs, size);
  bulletin.resize(label.bytes);
  return std::make_shared<const std::string>(std::move(bulletin));
}

Status CheckLabel(const wire::Shard& shard) {
  const wire::ShardLabel& label = shard.label;
  if (label.shards == 0 || label.shards > kMostShards || label.bytes > wire::kMostPackedBytes) {
    return Error(Code::kCorrupt, "a shard is of an impossible bulletin");
  }
  if (!IsSignedBy(label.stub, wire::LabelMessage(label), shard.signature)) {
    return Error(Code::kCorrupt, "a shard is not signed by a stub");
  }
  return {};
}

}  // namespace

std::size_t ShardsFor(std::size_t bytes) {
  return std::clamp(2 * (bytes / kUsualShardBytes) + kSpareShards, kLeastShards, kMostShards);
}

std::vector<wire::Shard> CutIntoShards(std::string_view bulletin, wire::ShardLabel label,
                                       const SigningKey& stub_key) {
  TF_CHECK(label.shards > 0 && label.shards <= kMostShards);
  label.bytes = static_cast<std::uint32_t>(bulletin.size());
  label.stub = stub_key.public_key();
  const std::size_t needed = NeededShards(label);
  const std::size_t size = ShardBytes(label);

  std::vector<wire::Shard> shards(label.shards);
  std::vector<std::uint8_t*> pieces;
  for (wire::Shard& shard : shards) {
    shard.index = static_cast<std::uint8_t>(pieces.size());
    shard.bytes = bulletin.substr(std::min(shard.index * size, bulletin.size()), size);
    shard.bytes.resize(size);
    pieces.push_back(Unsigned(shard.bytes.data()));
  }
  Matrix coding = CodingMatrix(label);
  Multiply(std::span(coding).subspan(needed * needed), std::span(pieces).first(needed),
           std::span(pieces).subspan(needed), size);

  std::vector<Hash> leaves;
  leaves.reserve(shards.size());
  for (const wire::Shard& shard : shards) leaves.push_back(AccumulatorLeafHash(shard.bytes));
  Frontier tree;
  const CompletedNodes nodes = tree.Append(leaves);
  label.root = tree.Root();
  const Signature signature = stub_key.Sign(wire::LabelMessage(label));
  for (wire::Shard& shard : shards) {
    shard.label = label;
    shard.signature = signature;
    shard.proof = *ProveInclusion(shard.index, label.shards, [&](AccumulatorNode node) {
      return Result<Hash>(nodes.levels[node.level].hashes[node.index]);
    });
  }
  return shards;
}

std::size_t LeastRoomForShards(const Genesis& genesis) {
  return std::max<std::size_t>(genesis.ListedStubs().size(), 1) * wire::kMostPackedBytes;
}

Result<ShardCollector::Outcome> ShardCollector::Add(NodeId from, wire::Shard shard) {
  const wire::ShardLabel& label = shard.label;
  const std::optional<NodeId> stub = genesis_.FindStub(label.stub);
  if (!stub) return Error(Code::kDenied, "a shard is of a stub that is not listed");

  const std::lock_guard lock(mutex_);
  if (const auto known = gatherings_.find(label); known == gatherings_.end()) {
    TF_TRY(CheckLabel(shard));
  } else if (known->second.is_rebuilt && from != stub) {
    return Outcome{};
  }
  if (shard.bytes.size() != ShardBytes(label) || shard.index >= label.shards) {
    return Error(Code::kCorrupt, "a shard does not fit its label");
  }
  const Hash leaf = AccumulatorLeafHash(shard.bytes);
  TF_TRY(VerifyInclusion({label.shards, label.root}, shard.index, leaf, shard.proof));

  Gathering& gathering = gatherings_[label];
  Outcome outcome{.pass_on = from == stub && !gathering.passed_on[shard.index]};
  if (outcome.pass_on) gathering.passed_on.set(shard.index);
  if (gathering.is_rebuilt) return outcome;
  if (gathering.shards.try_emplace(shard.index, std::move(shard.bytes)).second) {
    pending_bytes_ += ShardBytes(label);
  }
  if (gathering.shards.size() == NeededShards(label)) {
    outcome.bulletin = Rebuild(label, gathering.shards);
    gathering.is_rebuilt = true;
    Release(gathering);
  }
  while (gatherings_.size() > kMostGatherings || pending_bytes_ > limit_bytes_) ForgetOne();
  return outcome;
}

std::size_t ShardCollector::pending_bytes() const {
  const std::lock_guard lock(mutex_);
  return pending_bytes_;
}

// A label's term is only its stub's word, so labels are compared within one stub's.
void ShardCollector::ForgetOne() {
  const bool lacks_bytes = pending_bytes_ > limit_bytes_;
  std::map<PublicKey, std::size_t> shares;
  for (const auto& [label, gathering] : gatherings_) {
    shares[label.stub] += lacks_bytes ? gathering.shards.size() * ShardBytes(label) : 1;
  }
  const auto largest =
      std::ranges::max_element(shares, {}, [](const auto& share) { return share.second; });
  const auto oldest = std::ranges::find(gatherings_, largest->first,
                                        [](const auto& entry) { return entry.first.stub; });
  Release(oldest->second);
  gatherings_.erase(oldest);
}

void ShardCollector::Release(Gathering& gathering) {
  for (const auto& [index, bytes] : gathering.shards) pending_bytes_ -= bytes.size();
  gathering.shards.clear();
}

}  // namespace tallyfold
