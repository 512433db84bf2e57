#pragma once

// A finite model of what clients are told while pins lag behind markers (A6, A7, A13). It shares no
// code with the node, and tries every schedule of four validators and one certified version.
//
// Either any number of data directories are put back, or any number of pins go missing, with or
// without a disk that then heals.

#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class ReaderClause : std::uint8_t {
  kReportAwaitsPin,   // An acknowledgement waits for pins,
  kReadAwaitsPin,     // and so does a read,
  kQuorumOfPins,      // for those of a quorum.
  kPinCoversStart,    // A pin stands for no marker that an earlier process may have reported,
  kPinCoversHealing,  // though its disk has lost that marker.
};

enum class ReaderHarm : std::uint8_t { kNone, kTakenBackUnasked, kStaleRead };

ReaderHarm SearchReaders(std::optional<ReaderClause> without = {});

}  // namespace tallyfold::agreement_model
