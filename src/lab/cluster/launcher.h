#pragma once

// Starts and stops the processes of a cluster on this machine. Each holds a lock on the pid file
// in its member's directory for as long as it lives, and the kernel says who holds that lock. So a
// stale file, or a process id that was reused, is never taken for a running node.

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "node/host/local_files.h"
#include "tallyfold/status.h"

namespace tallyfold {

// Where the process's output goes.
Path LogPath(const Path& member_directory);

std::optional<pid_t> RunningProcess(const Path& member_directory);
// Does nothing if none runs there.
void SignalProcess(const Path& member_directory, int signal);

// Runs this program with the arguments, detached from the caller, unless a process is running
// there already. Returns once it runs.
Status StartProcess(const Path& member_directory, const std::vector<std::string>& arguments);

// Asks each process to stop, kills any that has not after a grace period, and returns when all
// are gone.
Status StopProcesses(std::span<const Path> member_directories);

}  // namespace tallyfold
