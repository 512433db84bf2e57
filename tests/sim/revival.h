#pragma once

// Steps for tests in which a network goes on by permits.

#include <string>
#include <vector>

#include "protocol/era.h"
#include "replica/voting/permit.h"
#include "sim/scenario.h"

namespace tallyfold::sim {

inline const std::string kData(kDataDirectory);
inline constexpr Term kSecondEra = NextEra(Term{0});

// Everyone commits up to `last` and is stopped. The validators are then put back to `kept`.
void PutBack(Scenario& s, const std::vector<NodeId>& validators, Version kept, Version last,
             Cluster::Image image = Cluster::Image::kWholeMachine);

// These need stopped validators.
void Empty(Scenario& s, const std::vector<NodeId>& validators);
void RemoveVoteLogs(Scenario& s, const std::vector<NodeId>& validators);

void GivePermits(Scenario& s, const std::vector<NodeId>& validators, const replica::Permit& permit);

// A block for the version after `at`'s. It is unnumbered, since the payer's last numbers may have
// been given up.
Submission NextWrite(Scenario& s, NodeId at);
// Submits one, and returns its version.
Version Write(Scenario& s, NodeId at);

// It must halt as contradicted without ever serving.
void AwaitContradiction(Scenario& s, NodeId member);

}  // namespace tallyfold::sim
