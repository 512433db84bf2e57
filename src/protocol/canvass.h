#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "protocol/messenger.h"

namespace tallyfold {

// Who is asked when a question is repeated.
enum class Audience : std::uint8_t { kSilent, kEveryone };
// Who is not to be asked yet.
using IsDeferred = std::function<bool(NodeId)>;

// Puts one question to every validator but the asker, and puts it again to those that are silent.
// The question and its replies carry a nonce, so that no reply to an earlier one is counted. One
// thread at a time may use it.
template <typename Reply>
class Canvass {
 public:
  // The wait before each repeat doubles from `first_wait` up to `longest_wait`.
  template <typename Question>
  Canvass(const Genesis& genesis, NodeId self, const Question& question, Duration first_wait,
          Duration longest_wait)
      : validators_(genesis.validators.size()),
        skipped_{self},
        nonce_(question.nonce),
        question_(wire::Encode(question, genesis.epoch())),
        wait_(first_wait),
        longest_wait_(longest_wait) {}

  void Drive(Messenger& messenger, Time now, Audience audience = Audience::kSilent,
             const IsDeferred& is_deferred = {}) {
    if (now < ask_at_) return;
    bool has_asked = false;
    for (std::size_t i = 0; i < validators_; ++i) {
      const NodeId validator = Genesis::Validator(i);
      const bool settled = audience == Audience::kSilent && replies_.contains(validator);
      if (settled || skipped_.contains(validator) || (is_deferred && is_deferred(validator))) {
        continue;
      }
      messenger.Send(validator, question_);
      has_asked = true;
    }
    if (is_deferred && !has_asked) return;
    ask_at_ = now + wait_;
    wait_ = std::min(wait_ * 2, longest_wait_);
  }

  // Returns false for a repeat, a reply to another question, or one that is not a validator's.
  bool Add(NodeId from, const Reply& reply) {
    return !replies_.contains(from) && Update(from, reply);
  }
  // The same, but a repeat replaces the earlier reply.
  bool Update(NodeId from, const Reply& reply) {
    if (reply.nonce != nonce_ || Number(from) >= validators_) return false;
    replies_.insert_or_assign(from, reply);
    return true;
  }
  // The validator will not be asked again.
  void Skip(NodeId validator) { skipped_.insert(validator); }
  // The validator will be asked again.
  void Reject(NodeId from) { replies_.erase(from); }

  void RejectIf(const auto& is_void) {
    std::erase_if(replies_, [&](const auto& entry) { return is_void(entry.first, entry.second); });
  }

  std::uint64_t nonce() const { return nonce_; }
  const std::map<NodeId, Reply>& replies() const { return replies_; }

 private:
  std::size_t validators_;
  std::set<NodeId> skipped_;
  std::uint64_t nonce_;
  wire::Bytes question_;
  Duration wait_;
  Duration longest_wait_;
  Time ask_at_ = Time::min();
  std::map<NodeId, Reply> replies_;
};

}  // namespace tallyfold
