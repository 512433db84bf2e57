#pragma once

namespace tallyfold {

// Gives the allocator's free pages back to the kernel now. Any thread may call it.
void PurgeAllocator();

}  // namespace tallyfold
