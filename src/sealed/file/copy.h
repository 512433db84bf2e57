#pragma once

#include "sealed/file/sectors.h"

namespace tallyfold::sealed {

// Writes the same content under another identity, as a ".new" file. It then reads that back, and
// compares it with a second reading of the source (H6).
Status CopyFile(const SectorReader& source, Disk& disk, const Address& address);

}  // namespace tallyfold::sealed
