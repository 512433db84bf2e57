#pragma once

// Checksummed records, end to end in a file. An append that a kill or an error cut short runs past
// the end of the file, and is dropped. Any other bad record is damage.
//
//   record   the body's length and its complement in four bytes each, the body, a checksum
//
// An append writes the file's last sector again, so the machine's own power cut may damage it.

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/disk.h"

namespace tallyfold::thin {

struct RecordPlace {
  std::uint64_t position = 0;
  std::uint32_t body_bytes = 0;

  std::uint64_t end() const;
};

// Visits the whole records, in order.
Status ScanRecords(File& file, const std::function<Status(RecordPlace, std::string_view)>& visit);

Result<std::string> ReadRecord(File& file, RecordPlace place);

// Puts these records in place of all that the file has from `end` on, where a record must end.
Result<std::vector<RecordPlace>> AppendRecords(File& file, std::uint64_t end,
                                               std::span<const std::string> bodies);

}  // namespace tallyfold::thin
