#pragma once

// What every command takes from the process that it runs in.

#include <cstddef>
#include <cstdint>

#include "tallyfold/status.h"

namespace tallyfold {

// The engine's share of a bound on a command's process. The rest is for code, stacks, blocks in
// flight and the allocator's slack. A bound that leaves too little is kInvalid.
Result<std::uint64_t> EngineMemory(std::uint64_t process_bytes);
// The same for a member, which also serves its clients and this many peers, and holds `held_bytes`
// for as long as it runs. The benchmark takes a validator's share too.
Result<std::uint64_t> MemberEngineMemory(std::uint64_t process_bytes, std::size_t peers,
                                         std::uint64_t held_bytes = 0);

// The state's tree stays in memory. kInvalid if that of so many keys cannot fit the bound.
Status CheckTreeFits(std::uint64_t process_bytes, std::uint64_t keys);

// kInvalid if the process's control group would end it before it reached this bound.
Status CheckControlGroup(std::uint64_t process_bytes);
// The bound of a command that is given none: 1 GiB, or its control group's limit if that is lower.
std::uint64_t DefaultMemory();

// One for each core that the process and its control group may use, up to one for each shard.
std::size_t DefaultThreads();
// The same, but fewer under a small bound on the process, since each thread has buffers.
std::size_t DefaultThreads(std::uint64_t process_bytes);

}  // namespace tallyfold
