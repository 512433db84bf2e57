#pragma once

// What is recorded once the faults and the load have stopped.

#include <cstdint>
#include <vector>

#include "lab/chaos/ledger_copy.h"
#include "lab/chaos/machine.h"

namespace tallyfold::chaos {

// Waits until every node serves one version, and notes whether they came to. Gives the highest.
std::uint64_t AwaitConvergence(Session& session, Duration patience);

// Asks every node for its status, its state and its history at the last version. Each then reads
// its stores back, so that no damage is left to wait for the scrub.
void RecordFinalLedgers(Session& session, const Workload& workload, std::uint64_t last,
                        Duration patience);

// Stops the members, and notes what their disks and logs hold.
Status RecordFinalDisks(const Machines& machines, NoteFile& notes);

}  // namespace tallyfold::chaos
