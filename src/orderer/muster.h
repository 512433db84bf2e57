#pragma once

// Rule M2.1: before a change is ordered, the validators that it lists must show that they could go
// on. A quorum of them must serve, be level with the ledger and have its rules. And since an added
// key begins blank, enough must be healed validators already for one more disk to be lost (A9).
// A quorum of the present validators must also be able to close.

#include <cstdint>
#include <map>
#include <optional>

#include "orderer/stub_context.h"

namespace tallyfold::orderer {

// Runs on the stub's loop.
class Muster {
 public:
  Muster(StubContext& context, MemberRecord next, Version acknowledged, Time now);

  void OnMustered(NodeId from, const wire::Mustered& answer);
  // Empty until there is a verdict. A refusal gives its reason.
  std::optional<Status> Drive(Time now);

 private:
  struct Listed {
    PublicKey key;
    std::optional<NodeId> member;  // Empty if the stub has no link to it.
  };

  // Empty if it is ready.
  std::string Lack(const Listed& listed) const;
  Status JudgeNewList() const;
  Status JudgeClosers() const;

  StubContext& context_;
  const MemberRecord next_;
  const Version acknowledged_;
  const std::uint64_t nonce_;
  const Time refuse_at_;
  Time ask_at_ = Time::min();
  std::vector<Listed> listed_;
  std::map<NodeId, std::optional<wire::Mustered>> answers_;  // Of everyone in either list.
};

}  // namespace tallyfold::orderer
