#pragma once

// The one place that decides which versions an engine can give.
//
//   the engine knows of                       the hole is   it may close until
//   a gap between its ranges                  absent        no peer has had any more of it
//   cold records that are out of reach        away          for ever
//   lost records that the logs do not have    damaged       no peer has given them
//   bad frames that no whole file has         damaged       a repair has had to leave them
//   a lost table or snapshot, or a bad base   stateless     never: it only says where not to start
//   bad frames in the state's logs            stateless     the same
//   any other cold file that is out of reach  stateless     for ever
//
// An engine that only reads mends nothing, so only a volume that comes back closes its holes.

#include "engine/gate.h"

namespace tallyfold {

// For the view of a live engine. Does no I/O. The holes are in the order of their first versions.
HistoryMap MapHistory(const View& view, Access access);

}  // namespace tallyfold
