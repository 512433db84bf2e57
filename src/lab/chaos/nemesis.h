#pragma once

// Draws faults from a seed and runs them side by side, each on members of its own.
//
// Fewer than a third of the validators are ever lost. One counts as lost from when a fault that can
// cost it data begins until it serves again, which it does only once it has healed (A8).
// Where each host has a nemesis, none knows what the others have done. Then only the first
// validators, fewer than a third, ever lose data.

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "lab/chaos/faults.h"

namespace tallyfold::chaos {

// The most that is still less than a third of `count`.
std::size_t UnderAThird(std::size_t count);

// Runs a fault on all its victims at once, and returns when it has ended on each.
void StrikeAll(Arena& arena, const FaultKind& kind, const std::vector<MemberIndex>& victims,
               Duration duration, std::uint64_t seed);

class Nemesis {
 public:
  // A fault begins about every `gap`. Each of the kinds comes early once, and then by its weight.
  Nemesis(Arena& arena, std::vector<FaultKind> kinds, Duration gap, Dice dice);
  // Returns once every fault has been undone and every member runs.
  ~Nemesis();

 private:
  struct Episode {
    std::atomic<bool> over = false;
    std::unique_ptr<Thread> thread;
  };
  struct Use {
    bool busy = false;
    bool lost = false;
  };

  void Direct(Dice dice);
  FaultKind DrawKind(Dice& dice) const;
  // Gives nothing if the fault cannot begin now.
  std::vector<MemberIndex> Claim(Aim aim, Dice& dice);
  std::vector<MemberIndex> ClaimNodes(Aim aim, Dice& dice);
  bool TryClaim(const std::vector<MemberIndex>& members);
  void Release(const std::vector<MemberIndex>& members);
  void Play(const FaultKind& kind, const std::vector<MemberIndex>& victims, Dice dice);
  void AwaitHealed(const std::vector<MemberIndex>& validators);
  // Returns when the condition holds, or healing begins.
  void Until(const std::function<bool()>& condition);
  void ReviveIdleMembers();

  Arena& arena_;
  Session& session_;
  const std::vector<FaultKind> kinds_;
  const Duration gap_;
  std::mutex mutex_;
  std::vector<Use> uses_;        // By member. Guarded by mutex_.
  std::size_t turns_ = 0;        // Of Aim::kNextValidator. Guarded by mutex_.
  std::list<Episode> episodes_;  // Only the director's thread uses it.
  std::unique_ptr<Thread> director_;
};

}  // namespace tallyfold::chaos
