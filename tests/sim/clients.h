#pragma once

// Clients that submit and read at random replicas, and show the oracle all that they are told.

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sim/cluster.h"

namespace tallyfold::sim {

// Runs from its construction until Stop, on threads of its own.
class Clients {
 public:
  // Each client rests for up to `pause` between requests.
  Clients(Cluster& cluster, std::uint64_t seed, Duration pause);
  ~Clients() { Stop(); }
  void Stop();

  std::uint64_t acknowledged() const { return acknowledged_; }
  std::uint64_t retried() const { return retried_; }  // And given an earlier version's receipt.
  std::uint64_t signed_batches() const { return signed_batches_; }
  std::uint64_t reads() const { return reads_; }

 private:
  using Random = std::mt19937_64;

  // Sends each submission until it is acknowledged, wherever it can.
  void SubmitNumbered(Random random, const std::string& client);
  // The same under covers that soon expire, some of which it renews for a retry.
  void SubmitSigned(Random random, const std::string& client);
  void SubmitWholeBlocks(Random random);
  // Every such client sends the same block, again and again.
  void SubmitLookalikes(Random random);
  void NoteSender(Version version, RequestId request);
  // Sends each once, since nothing would stop it from running twice.
  void SubmitUnnumbered(Random random);
  // Every such client sends the same repeat and the same unnumbered transaction, in one request.
  void SubmitMixed(Random random);
  // Sends a new client's second number before its first, once.
  void SubmitOutOfTurn(Random random);
  void Read(Random random);

  Result<Acknowledgement> Submit(Random& random, const Submission& submission);
  Result<Version> ReadOnce(Random& random);
  // A transaction that is like no other.
  std::string UniqueTransaction();
  NodeId AnyReplica(Random& random) const;
  bool Rest(Random& random);

  Cluster& cluster_;
  const Duration pause_;
  std::atomic<bool> stopping_ = false;
  std::atomic<std::uint64_t> acknowledged_ = 0;
  std::atomic<std::uint64_t> retried_ = 0;
  std::atomic<std::uint64_t> reads_ = 0;
  std::atomic<std::uint64_t> signed_batches_ = 0;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::vector<std::string> unique_;
  std::map<Version, RequestId> senders_;
  std::map<RequestId, Version> versions_;
  std::set<std::pair<Version, std::uint32_t>> mixed_places_;
  std::vector<std::string> out_of_order_;

  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tallyfold::sim
