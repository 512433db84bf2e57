#pragma once

// Changes the validators of a test cluster, as all of their operators would together.

#include <string>
#include <vector>

#include "cli/operator/departure.h"
#include "cli/operator/member_change.h"

namespace tallyfold {

inline constexpr std::string_view kNewKeysDirectory = "new-keys";

// Its steps may be repeated until they succeed. One thread at a time may call it.
class ClusterChange {
 public:
  // These have every validator in the directory sign. The added are followers there.
  static Result<ClusterChange> OfMembers(const Path& directory,
                                         const std::vector<std::string>& added,
                                         const std::vector<std::string>& removed);
  // The new keys wait in the member's directory, where a change that was cut short finds them.
  static Result<ClusterChange> OfKey(const Path& directory, const std::string& name);

  Status CheckHistoryStays() const { return tallyfold::CheckHistoryStays(target_, proposal_); }
  Status Submit(Duration timeout) const;
  // Gives the member its new keys, once the change holds and the member has stopped.
  Status Rekey() const;

 private:
  ClusterChange(Path directory, Target target)
      : directory_(std::move(directory)),
        target_(std::move(target)),
        proposal_(Proposal::After(target_.network)) {}

  Status List(const std::vector<std::string>& names, std::vector<Proposal::Party>& parties) const;
  Status SignAsEach();

  Path directory_;
  Target target_;
  Proposal proposal_;
  std::string rekeyed_;
  bool holds_already_ = false;
};

}  // namespace tallyfold
