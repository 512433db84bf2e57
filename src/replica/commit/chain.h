#pragma once

// The blocks that a replica has in memory. A block's hash covers its parent's, so one trusted
// BlockId, from a stub or a certificate, proves every block behind it, whoever sent them.
//
//   recent ... base | links ... tip          strays
//   committed         being applied          arrived, but not yet known to follow the tip

#include <cstddef>
#include <deque>
#include <map>
#include <optional>

#include "protocol/block_check.h"
#include "protocol/wire.h"

namespace tallyfold::replica {

using wire::BlockId;

// One thread at a time may use it.
class Chain {
 public:
  struct Link {
    BlockPointer block;
    std::optional<Time> arrived;  // Empty for a block out of history.
    // These two are set once all 22 stores have synced the version.
    std::optional<Header> header;
    ByteList outcomes;
    std::optional<BlockFindings> findings;
    bool is_admitted = false;  // It may be logged and run (A14), and has findings.
  };

  // Bounds the links, and the recent blocks, to about this many bytes each.
  explicit Chain(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  BlockId base() const { return base_; }
  BlockId tip() const { return links_.empty() ? base_ : wire::IdOf(*links_.back().block); }
  // The links up to here are certified.
  Version settled() const { return certified_; }
  bool full() const;
  // A link, or a recent block. Null if there is none.
  const Link* At(Version version) const;
  Link* At(Version version);
  // Looks among the strays too.
  BlockPointer Find(const BlockId& id) const;

  void AddStray(BlockPointer block, Time arrived);

  enum class Authority : std::uint8_t {
    kStub,         // Replaces any link that is not certified.
    kCertificate,  // Replaces any link.
  };
  struct Reached {
    // The chain is the target's up to here. It stops short of the target if it fills.
    std::optional<Version> through;
    std::optional<BlockId> missing;  // The newest block on the way that has not arrived.
    bool contradicts = false;        // The target does not descend from what is settled.
    std::size_t replaced = 0;        // Links that were dropped.
    Version kept{};                  // The newest link that was not.
  };
  // Makes the links lead towards `target`, out of the strays.
  Reached Follow(const BlockId& target, Authority authority, bool past_limit = false);

  // The same for a block that is known to be certified, whatever the limits. A large one
  // drives the large strays out.
  Reached Extend(BlockPointer block);

  // Moves the base to a commit point. Links that do not follow it become strays.
  void Rebase(const BlockId& base);
  // For when a certificate that it has followed proves to be forged.
  void Unsettle() { certified_ = base_.version; }
  // After a rollback.
  void ForgetExecution();

 private:
  // Nothing for a version that is not the base, a link or a recent block.
  std::optional<Hash> HashAt(Version version) const;
  void Keep(BlockPointer block, std::optional<Time> arrived);
  void DropLinksAbove(Version version);
  void EvictStrays();

  const std::size_t limit_bytes_;
  BlockId base_;
  Version certified_{};
  std::deque<Link> recent_;
  std::deque<Link> links_;
  std::map<BlockId, Link> strays_;
  // Where the chain may be about to grow: the last target of each authority, and the last arrival.
  BlockId stubs_target_;
  BlockId certified_target_;
  BlockId last_arrival_;
  std::size_t recent_bytes_ = 0;
  std::size_t link_bytes_ = 0;
  std::size_t stray_bytes_ = 0;
};

}  // namespace tallyfold::replica
