#pragma once

// Faults as one line of text, such as "fail op=sync store=state_03 after=10".

#include <string>
#include <string_view>

#include "disk/fault_disk.h"
#include "tallyfold/status.h"

namespace tallyfold {

// The commands and their settings, for --help.
std::string_view FaultCommandHelp();

// kInvalid, naming the word at fault, unless RunFaultCommand would understand the text.
Status CheckFaultCommand(std::string_view text);

// Returns one line that says what was done.
Result<std::string> RunFaultCommand(FaultDisk& disk, std::string_view text);

}  // namespace tallyfold
