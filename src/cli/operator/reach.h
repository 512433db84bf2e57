#pragma once

// How far the ledger is known to have got, by one member's answer and by its files. What cannot be
// found out is an error, and is never taken for an empty disk.

#include <functional>
#include <optional>

#include "cli/operator/survey.h"
#include "protocol/fence.h"
#include "protocol/members.h"

namespace tallyfold {

struct Reach {
  CommitPoint held;
  Term confirmed_in{};  // The term of the certificate that confirms `held`.
  Version known{};   // No lower than `held`. The member once held it, or was restored from backups
                     // of it.
  Version heard{};   // It has only a certificate or a fence of it, so a permit may give it up.
  Version pinned{};  // By its pin, if that is on this machine and was not given up.
  Term term{};       // The highest that it has seen.
  // A restore left it to go back, but not over the pin that it has now, whose version that would
  // give up.
  bool outlived_going_back = false;
};

// Gives a member's configuration, if it is on this machine.
using Locate = std::function<std::optional<Path>(const Member&)>;

// Brings the network up to the newest handover that any member has, in its files or by its answer,
// and gives the survey of its members then. The functions below go by the network's handovers.
std::vector<Sighting> SurveyNewestEpoch(Network& network, const Locate& locate,
                                        const std::function<std::vector<Sighting>()>& survey);

// A validator's closing of the newest epoch, by its answer or its pin. It fails if the pin is of a
// later epoch.
Result<std::optional<Handover>> FindClosing(const Network& network, const Sighting& sighting,
                                            const std::optional<Path>& config_path);

// These two are rule M7.1.
Status CheckNotBelowHandover(Version floor, Version version);
Status CheckNotBelowClosing(const std::string& name, const Handover& closing, Version version);

// `config_path` is the member's configuration, if that is on this machine. What a handover, the
// fence or the member's own voids was given up, and does not count.
Result<Reach> FindReach(const Network& network, const Sighting& sighting,
                        const std::optional<Path>& config_path, const Fence& fence);

// What a member knows to have been given up, and if it is on this machine, what it means to.
// Nothing if that cannot be found out.
replica::FenceRecord FindFences(const Network& network, const Sighting& sighting,
                                const std::optional<Path>& config_path);

}  // namespace tallyfold
