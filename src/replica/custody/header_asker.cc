#include "replica/custody/header_asker.h"

#include <utility>

#include "base/check.h"
#include "sync/remote_source.h"

namespace tallyfold::replica {

template <typename Answer>
void HeaderAsker::Run(std::function<Result<Answer>(Duration timeout)> ask,
                      std::function<void(const Answer&)> answered) {
  if (!std::exchange(started_, true)) thread_.Start("header-asker");
  busy_ = true;
  thread_.Post([this, ask = std::move(ask), answered = std::move(answered)] {
    context_.loop.Post([this, answered, answer = ask(2 * context_.timing.takeover)] {
      busy_ = false;
      if (answer.ok()) answered(*answer);
    });
  });
}

void HeaderAsker::Ask(NodeId peer, Version version, std::function<void(const Header&)> answered) {
  const auto ask = [this, peer = context_.view->LinkOf(peer),
                    version](Duration timeout) -> Result<Header> {
    // Of a sync's requests, a lease is the one whose answer is a header and little else.
    const Sources sources = PeerSources(context_.messenger.transport(), {&peer, 1});
    TF_ASSIGN(const SnapshotHead head, sources[0]->Lease({version, version}, timeout));
    std::ignore = sources[0]->Release(version, context_.timing.takeover / 4);
    return head.header;
  };
  Run<Header>(ask, std::move(answered));
}

void HeaderAsker::AskToReadBack(NodeId peer, std::uint64_t ticket,
                                std::function<void(const ReadBackProgress&)> answered) {
  const auto ask = [this, peer = context_.view->LinkOf(peer), ticket](Duration timeout) {
    return tallyfold::AskToReadBack(PeerCall(context_.messenger.transport(), peer), ticket,
                                    timeout);
  };
  Run<ReadBackProgress>(ask, std::move(answered));
}

}  // namespace tallyfold::replica
