#pragma once

#include <optional>
#include <utility>

#include "base/check.h"
#include "base/worker_pool.h"
#include "orderer/orderer.h"
#include "orderer/pacer.h"
#include "orderer/quorum_clock.h"
#include "protocol/handover_exchange.h"
#include "protocol/messenger.h"
#include "protocol/seats.h"

namespace tallyfold::orderer {

// What the parts of one stub share. They all run on its one loop.
struct StubContext {
  StubContext(OrdererOptions stub_options, Runtime& runtime, Transport& transport)
      : options(std::move(stub_options)),
        view(EpochView::First(options.genesis, options.epochs, options.self)),
        genesis(view->genesis()),
        timing(options.timing),
        badge(wire::BadgeOf(options.genesis, options.self)),
        runtime(runtime),
        messenger(transport, view),
        workers(runtime, "votes", options.threads) {}

  template <typename... Arguments>
  void Log(Severity severity, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    runtime.Log(severity, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void EndStage(BlockStage stage, Version version) const {
    if (options.on_stage) options.on_stage(stage, version);
  }
  NodeId self() const { return view->self(); }

  // Moves to the newest epoch that it knows of. No campaign or term may be under way.
  void Enter() {
    const std::shared_ptr<const EpochView> earlier =
        std::exchange(view, std::make_shared<EpochView>(options.genesis, options.epochs,
                                                        options.self, handovers.chain()));
    genesis = view->genesis();
    messenger.Enter(view);
    seats = seats.CarriedOver(view->chain(), earlier->epoch());
    clock = QuorumClock(genesis.quorum());
    returned.reset();
  }

  // A question that every validator answers, whether or not it has healed.
  wire::Ask NewAsk() {
    return {.nonce = runtime.Random(), .of_unhealed_too = true, .badge = badge};
  }
  // Its place in its own list of stubs. Another stub's list may give that one the same.
  std::size_t rank() const { return RankOf(self()); }
  std::size_t RankOf(NodeId stub) const {
    const std::vector<NodeId> stubs = genesis.ListedStubs();
    return std::ranges::find(stubs, stub) - stubs.begin();
  }

  const OrdererOptions options;
  std::shared_ptr<const EpochView> view;
  Genesis genesis;  // The view's.
  const Timing& timing;
  const wire::Badge badge;
  Runtime& runtime;
  Messenger messenger;
  WorkerPool workers;
  HandoverExchange handovers{view->chain(), timing, runtime, messenger};
  Seats seats;
  Pacer pacer{timing};               // What it knows of the links outlasts a term.
  Time had_spares_at = Time::min();  // When it last had well over a quorum that could vote.
  QuorumClock clock{genesis.quorum()};
  // Checked, and later than all that the last term inherited. The next begins from it.
  std::optional<Certificate> returned;
  OrdererStatus status;
};

}  // namespace tallyfold::orderer
