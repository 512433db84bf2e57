#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "disk/fault_disk.h"
#include "state/model_checks.h"

namespace tallyfold {

// Keys whose hashes start with `zero_bits` zeros. A few of them make a deep tree in one shard.
std::vector<std::string> CrowdedKeys(std::size_t count, std::size_t zero_bits);

// The paged layout at its tiniest on a simulated runtime and a fault disk, beside its model. Most
// keys crowd one corner of shard 0, so a short history splits buckets and logs tier nodes.
class PagedRig {
 public:
  // Loads the genesis, and runs `body` as a fiber.
  static void Run(std::uint64_t seed, const std::function<void(PagedRig&)>& body);

  PagedRig(Runtime& runtime, std::uint64_t seed);

  // Commits the block after the driver's tip, which is a new one unless the model has it.
  Status CommitNext();
  void CommitBlocks(int count);
  // Commits and prunes until shard 0 has a base above the genesis.
  void CommitAndRebase();
  // Closes the state, brings the disk back, recovers, and commits what the model has beyond.
  void Restart();
  // Every read of the floor, the tip and one version between, and then a verification.
  void ExpectWhole();

  // The files whose paths contain `part`.
  std::vector<std::string> Files(std::string_view part = {}) const;
  std::string Read(const std::string& path) const;
  void Write(const std::string& path, std::string_view bytes) const;
  // What is on the disk, to be put back while the state is closed.
  using Image = std::map<std::string, std::string>;
  Image Save(std::string_view part = {}) const;
  void Restore(const Image& image, std::string_view part = {}) const;

  Runtime& runtime;
  const std::unique_ptr<Disk> base_disk;
  const std::unique_ptr<FaultDisk> disk;
  const std::vector<std::string> keys;
  std::mt19937_64 random{7};
  Model model;
  StateDriver driver;

 private:
  std::string RandomValue();
  KeyValues MakeGenesis();
};

}  // namespace tallyfold
