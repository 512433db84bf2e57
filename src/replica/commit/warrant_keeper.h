#pragma once

// Lets a term's bulletins through only once that term's warrant has been checked (A15).
//
// The first bulletin carries it. Any that overtake that one wait for it, and a node that has missed
// it asks whoever passed the others on, and the stub.

#include <deque>
#include <optional>
#include <vector>

#include "protocol/warrant.h"
#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class WarrantKeeper {
 public:
  WarrantKeeper(Context& context, const KeyTables& tables) : context_(context), tables_(tables) {}

  struct Arrival {
    NodeId from{};
    wire::Bulletin bulletin;
    wire::Bytes bytes;
  };
  // Whether the node may act on the bulletin now. One of a term below the node's `own_term` needs
  // no warrant, since it is not followed.
  bool Admit(NodeId from, const wire::Bulletin& bulletin, const wire::Bytes& bytes, Term own_term);
  // Those that waited for the warrant that it now has, as they came.
  std::vector<Arrival> TakeReleased();
  // As much of an admitted bulletin's fence as the warrant bears out (A11).
  Fence FenceIn(const wire::Bulletin& bulletin) const;
  // Null unless this is the newest term that it has checked.
  const Heritage* HeritageOf(Term term) const;

  void OnWant(NodeId from);
  void Drive(Time now);
  // For when terms may be used again, in another epoch or history.
  void Forget();

 private:
  struct Checked {
    Term term{};
    NodeId stub{};
    Heritage heritage;
    wire::Bytes first_bulletin;
  };

  bool Covers(const wire::Bulletin& bulletin) const;
  void Hold(Arrival arrival);

  Context& context_;
  const KeyTables& tables_;
  std::optional<Checked> checked_;
  std::deque<Arrival> held_;
  Time held_at_;  // The newest of them.
  Time ask_at_;
  std::size_t questions_ = 0;
  Time warn_at_ = Time::min();
};

}  // namespace tallyfold::replica
