#pragma once

// Tells when so many validators refuse a term's blocks that it cannot go on (A14). Every stub keeps
// count, so a standby needs no word from the one that orders. Safety does not depend on it.

#include <map>
#include <optional>

#include "orderer/stub_context.h"

namespace tallyfold::orderer {

// Runs on the stub's loop.
class Objections {
 public:
  explicit Objections(StubContext& context) : context_(context) {}

  // Gives the objection to the lowest version, once enough have stood for a takeover time. It then
  // counts afresh.
  std::optional<wire::Objection> Note(NodeId from, const wire::Objection& objection, Time now);
  void Forget() { standing_.clear(); }

 private:
  struct Standing {
    wire::Objection objection;
    Time since;
    Time heard_at;
  };

  StubContext& context_;
  std::map<NodeId, Standing> standing_;
};

}  // namespace tallyfold::orderer
