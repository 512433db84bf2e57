#pragma once

#include <cstddef>
#include <cstdint>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/transport.h"
#include "rpc/endpoint.h"
#include "rpc/links/backlog.h"
#include "rpc/links/link.h"
#include "rpc/memory/call_threads.h"
#include "rpc/memory/turnstile.h"

namespace tallyfold {

struct PeerTraffic {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t dropped_messages = 0;
  std::uint64_t wire_bytes_per_second = 0;  // Sent in the last whole second, after compression.
  std::optional<links::LinkFacts> link;
  std::string problem;  // Why the last dial failed, until a link opens.
};

namespace links {

// What all the peers of one member share.
struct PeerContext {
  // Any thread may call it.
  void NoteDeparture(const std::shared_ptr<const std::string>& message) const;

  Link::Shared links;
  Runtime& runtime;
  std::size_t queue_bytes = 0;
  Backlog backlog;
  std::size_t max_reply_bytes = 0;
  std::map<NodeId, std::size_t> largest_offers;  // Each validator's, of a reply.
  Turnstile& replies;                            // Room for large ones on their way in.
  std::optional<CallThreads> threads;            // For name servers and for the receiver's calls.
  Receiver* receiver = nullptr;
  // The replies that were given up as too slow, until one as large has come from any peer.
  struct {
    int count = 0;
    std::size_t missing_bytes = 0;  // The most that one of them lacked.
  } crawlers;
};

// One other member: its links, what waits for one, and the calls to it. Only the loop's thread may
// call it.
class Peer final : public Link::Peer {
 public:
  Peer(PeerContext& context, NodeId id, Endpoint endpoint);

  const Endpoint& endpoint() const { return endpoint_; }
  // Ends the links if the certificate is another, or the member has gone.
  void Update(Endpoint endpoint);
  void Adopt(Socket socket);
  void Send(Lane lane, std::shared_ptr<const std::string> message);
  // The call lasts until it is answered, its link ends, or OnTimeout ends it.
  std::future<Result<std::string>> Call(std::uint64_t id,
                                        std::shared_ptr<const std::string> request,
                                        Duration timeout);
  // Comes each time that the call has waited for its timeout. It ends the call, unless its reply,
  // or one reply that is ahead of that, is arriving at a fair pace. A reply that is far from its
  // end at that pace is given up too, but not a third in a row: then no peer seems to be faster.
  void OnTimeout(std::uint64_t id, Duration timeout);
  // Ends the links that hold a large message, since only that stops one that has begun.
  void Shed(bool arrivals_too);
  // For good.
  void Disconnect();

  bool IsArriving() const;
  PeerTraffic Traffic();

 private:
  class Greeter;

  struct PendingCall {
    std::promise<Result<std::string>> answer;
    const Link* link = nullptr;           // Null while it waits for one.
    bool answering = false;               // Its answer has begun to arrive.
    std::optional<PartialReply> seen;     // What was arriving at its last timeout.
    std::optional<Turnstile::Pass> room;  // For a large answer.
    std::shared_ptr<void> counted;        // The same, beside the node's other large work.
  };

  Status Recognize(const Socket& socket) const override;
  void OnOpen(const std::shared_ptr<Link>& link) override;
  bool Wants(const RecordHeader& header, std::size_t bytes) override;
  bool HasRoomForLargeMessage() const override;
  void OnRecord(Link& link, const RecordHeader& header, std::string body) override;
  void OnSent(std::size_t wire_bytes) override;
  void OnClosed(Link& link, const Status& reason) override;

  Status Greet(Strand& strand, const Hello& hello);
  Backlog::Message Admit(Backlog::Message message);
  void Route(Lane lane, OutgoingRecord record);
  void Answer(Link& link, const RecordHeader& header, std::string request);
  void CloseLinks(const Status& reason);
  void WatchDates();
  void DialSoon();
  void DialNext(const Status& last_failure);
  void GiveUpWaiting(const Status& reason);
  Status AdmitReply(PendingCall& call, std::size_t bytes);
  bool IsVouchedFor(std::size_t reply_bytes);
  void CloseIfOpen(const Link* link, const Status& reason);
  void OnCrawl(const Link& link, std::size_t missing_bytes);
  void EndCall(std::uint64_t id, Result<std::string> result);
  void EndCallsOn(const Link* link, const Status& reason);

  PeerContext& context_;
  IoLoop& loop_;
  const NodeId id_;
  Endpoint endpoint_;

  std::vector<std::shared_ptr<Link>> links_;  // Those that are open, oldest first.
  Crowd accepted_;
  std::vector<std::pair<Lane, OutgoingRecord>> waiting_;  // For a link.
  std::size_t waiting_bytes_ = 0;
  std::map<std::uint64_t, PendingCall> calls_;
  Turnstile incoming_calls_;

  // A dial pauses, resolves the name, and tries each of its addresses in turn.
  bool dialling_ = false;
  Time next_dial_;
  std::vector<SocketAddress> untried_;
  std::shared_ptr<Link> attempt_;
  bool disconnected_ = false;
  bool watches_dates_ = false;

  PeerTraffic traffic_;
  std::int64_t second_ = 0;  // On the loop's clock. The next counts what was sent in it.
  std::uint64_t wire_bytes_in_second_ = 0;
};

}  // namespace links
}  // namespace tallyfold
