#include "replica/header_asker.h"

#include <utility>

#include "sync/remote_source.h"

namespace tallyfold::replica {

void HeaderAsker::Ask(NodeId peer, Version version, std::function<void(const Header&)> answered) {
  if (!std::exchange(started_, true)) thread_.Start("header-asker");
  busy_ = true;
  thread_.Post([this, peer, version, answered = std::move(answered)] {
    // Of a sync's requests, a lease is the one whose answer is a header and little else.
    const Sources sources = PeerSources(context_.messenger.transport(), {&peer, 1});
    const Duration timeout = 2 * context_.timing.takeover;
    const Result<SnapshotHead> head = sources[0]->Lease({version, version}, timeout);
    if (head.ok()) std::ignore = sources[0]->Release(version, context_.timing.takeover / 4);
    context_.loop.Post([this, head, answered] {
      busy_ = false;
      if (head.ok()) answered(head->header);
    });
  });
}

}  // namespace tallyfold::replica
