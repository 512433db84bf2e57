#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/transport.h"
#include "protocol/signing.h"

namespace tallyfold {

// The stubs and followers, under some numbering. Any thread may call it.
class Peers {
 public:
  struct Entry {
    NodeId id{};
    std::optional<PublicKey> stub_key;  // Empty for a follower.
    std::uint32_t tag = 0;              // What members whose lists differ all call it.
    bool may_submit = false;
    std::optional<PublicKey> replica_key;  // By which a change may make a follower a validator.
  };

  virtual ~Peers() = default;
  // Those that are listed now and match, in the order of the operator's files.
  virtual std::vector<NodeId> Select(const std::function<bool(const Entry&)>& matches) const = 0;
  virtual std::optional<Entry> Find(NodeId node) const = 0;
  // Null unless it was ever listed as a stub. The key lasts as long as the list.
  virtual const PublicKey* StubKeyOf(NodeId node) const = 0;
};

// The stubs and followers of a process whose operator may change them while it runs. A number is
// never given to a second member, so nothing that was promised to one can pass to another, and
// taking one off the list is no more than losing its messages. Any thread may call it.
class PeerList final : public Peers {
 public:
  void Replace(std::vector<Entry> listed) {
    const std::lock_guard lock(mutex_);
    listed_ = std::move(listed);
    for (const Entry& entry : listed_) {
      if (entry.stub_key) stub_keys_.emplace(entry.id, *entry.stub_key);
    }
  }

  std::vector<NodeId> Select(const std::function<bool(const Entry&)>& matches) const override {
    const std::lock_guard lock(mutex_);
    std::vector<NodeId> selected;
    for (const Entry& entry : listed_) {
      if (matches(entry)) selected.push_back(entry.id);
    }
    return selected;
  }

  std::optional<Entry> Find(NodeId node) const override {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(listed_, node, &Entry::id);
    return found == listed_.end() ? std::nullopt : std::optional(*found);
  }

  const PublicKey* StubKeyOf(NodeId node) const override {
    const std::lock_guard lock(mutex_);
    const auto found = stub_keys_.find(node);
    return found == stub_keys_.end() ? nullptr : &found->second;
  }

 private:
  mutable std::mutex mutex_;  // Guards everything below.
  std::vector<Entry> listed_;
  std::map<NodeId, PublicKey> stub_keys_;
};

}  // namespace tallyfold
