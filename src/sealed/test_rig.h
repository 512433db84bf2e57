#pragma once

// For tests only: a fault disk in memory, and a random history beside the naive model of it.

#include <algorithm>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "base/check.h"
#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "sealed/merging.h"
#include "sealed/sealing.h"
#include "sealed/stack.h"
#include "support/expect.h"
#include "support/model.h"

namespace tallyfold::sealed {

inline std::string RandomBytes(std::mt19937_64& random, std::size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

inline std::string EightBytes(std::uint64_t number) {
  std::string bytes;
  PutFixed64(bytes, number);
  return bytes;
}

inline FoundWrite Keep(const Entry& entry) {
  return {entry.position, std::string(entry.key), Value(entry.value)};
}

// What the model says stands between a version and the next.
inline Boundary BoundaryAfter(const Model& model, Version version) {
  Boundary boundary{.header = model.header(version)};
  const KeyValues state = model.StateAt(version);
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    boundary.shard_roots[shard] =
        RootOf(ModelEntries(state, Prefix::Nth(shard, kShardBits)), kShardBits);
  }
  boundary.frontier.Append(std::span(model.leaf_hashes()).first(boundary.header.accumulator_size));
  return boundary;
}

inline std::vector<Hash> ShallowMarks(const Model& model, std::size_t shard, std::uint64_t number) {
  constexpr auto kDepth = static_cast<std::size_t>(MarksDepth::kShallow);
  std::vector<KeyValues> parts(MarkCount(MarksDepth::kShallow));
  for (const auto& entry : model.StateAt(Version{number})) {
    const Hash key_hash = ModelSha256(entry.first);
    if (ShardOf(key_hash) == shard)
      parts[(key_hash.top() >> (64 - kDepth)) % parts.size()].insert(entry);
  }
  std::vector<Hash> marks;
  marks.reserve(parts.size());
  for (const KeyValues& part : parts) marks.push_back(RootOf(ModelEntries(part), kDepth).hash);
  return marks;
}

inline MarksPiece MarksIn(const Model& model, std::size_t shard, std::uint64_t first,
                          std::uint64_t last) {
  MarksPiece piece{.depth = MarksDepth::kShallow,
                   .first = Version{first},
                   .marks = ShallowMarks(model, shard, first - 1)};
  for (std::uint64_t number = first; number <= last; ++number) {
    const std::vector<Hash> before = std::exchange(piece.marks, ShallowMarks(model, shard, number));
    for (std::size_t slot = 0; slot < before.size(); ++slot) {
      if (before[slot] != piece.marks[slot])
        piece.replaced.push_back({static_cast<std::uint16_t>(slot), before[slot]});
    }
    piece.ends.push_back(piece.replaced.size());
  }
  return piece;
}

// Every write of the model, in a table's order.
inline std::map<Position, FoundWrite> WritesOf(const Model& model) {
  std::map<Position, FoundWrite> all;
  for (Version version{1}; version <= model.tip(); version = Next(version)) {
    const ByteList& write_sets = model.block(version).records.write_sets;
    for (std::uint32_t index = 0; index < write_sets.size(); ++index) {
      const std::vector<Write> writes = *DecodeWriteSet(write_sets[index]);
      for (const Write& write : writes) {
        const Position position{ModelSha256(write.key), version, index};
        all[position] = Keep({position, write.key, write.value});
      }
    }
  }
  return all;
}

class Rig {
 public:
  explicit Rig(std::uint64_t seed = 1) : random(seed) {
    TF_CHECK(CreateDirectories(*disk, kFolder).ok());
    workshop.table_folders.fill(kFolder);
  }

  Address NewAddress() { return {kFolder, {random(), random()}}; }

  // Keys are busy and rare, short, empty and hex. Blocks are empty, small and long.
  void Grow(std::size_t versions) {
    for (std::size_t i = 0; i < versions; ++i) {
      TestBlock block{.hash = ModelSha256(RandomBytes(random, 8))};
      const std::size_t count = random() % 4 == 0 ? random() % 40 : random() % 3;
      for (std::size_t index = 0; index < count; ++index) AddTransaction(block);
      model.Apply(block);
    }
  }

  Result<std::vector<ListedFile>> Seal(std::uint64_t first, std::uint64_t last) {
    TF_ASSIGN(RangeSealer sealer, RangeSealer::Begin(workshop, After(first - 1)));
    for (std::uint64_t number = first; number <= last; ++number) {
      TF_TRY(sealer.Add(model.header(Version{number}), After(number).shard_roots,
                        model.block(Version{number}).records));
    }
    return sealer.Finish();
  }

  const Boundary& After(std::uint64_t number) {
    while (boundaries_.size() <= number) {
      boundaries_.push_back(BoundaryAfter(model, Version{boundaries_.size()}));
    }
    return boundaries_[number];
  }

  template <typename Opened>
  std::shared_ptr<const Opened> Open(const ListedFile& file) {
    return std::make_shared<Opened>(*Opened::Open(*disk, workshop.AddressOf(file), compressor));
  }

  static constexpr const char* kFolder = "/sealed";
  std::mt19937_64 random;
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Disk> base_disk = NewMemoryDisk();
  std::function<void(Operations)> on_operation = [](Operations) {};
  std::function<void(const std::string&)> on_path = [](const std::string&) {};
  const std::unique_ptr<FaultDisk> disk =
      NewFaultDisk(*base_disk, *runtime,
                   {.seed = random(),
                    .survival = Survival::kNothing,
                    .observe = [this](Operations operation, const std::string& path) {
                      on_operation(operation);
                      on_path(path);
                    }});
  Compressor compressor;
  Workshop workshop{*disk, *runtime, compressor, kFolder};
  Model model{{{"m/ledger", "test"}}, ModelSha256("ledger"), ModelSha256("validators")};

 private:
  void AddTransaction(TestBlock& block) {
    std::vector<std::pair<std::string, Value>> owned(random() % 5);
    std::string text = RandomBytes(random, random() % 4);
    for (auto& [key, value] : owned) {
      const std::uint64_t number = random() % (1 + random() % 80);
      const std::string hex = ToHex(ModelSha256(std::to_string(number)));
      key = std::string(number % 2 == 0 ? "" : "a/") + hex.substr(0, number);
      if (random() % 3 != 0) text += key.substr(std::min(key.size(), std::size_t{2})) + "|";
      if (random() % 8 == 0) continue;
      value = random() % 3 == 0 ? RandomBytes(random, random() % 20)
                                : EightBytes(random() >> random() % 64);
    }
    std::vector<Write> writes;
    writes.reserve(owned.size());
    for (const auto& [key, value] : owned) writes.push_back({key, value});
    block.AddTransaction(writes, text, RandomBytes(random, random() % 2), text + text);
  }

  std::vector<Boundary> boundaries_;
};

}  // namespace tallyfold::sealed
