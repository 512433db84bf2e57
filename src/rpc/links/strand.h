#pragma once

// One TLS connection of a link. It carries frames: a kind (1 byte), a length (4) and a body.

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "rpc/net/connection.h"

namespace tallyfold::links {

// The ALPN name by which a member asks for a link in place of gRPC. A change to the frames, the
// pieces or the records needs a new one.
inline constexpr std::string_view kProtocol = "tallyfold-links/2";

inline constexpr std::string_view kOtherRelease =
    "it runs a release before 0.3.0, or another whose links differ: upgrade every member";

// TCP doubles its wait after each loss, so after a long outage it would sleep through the end of
// it. A link is ended before that wait passes a second or so, and dialled afresh. The kernel
// answers for a process that is only busy, so a slow handshake is left to finish.
inline constexpr Duration kLongestUnanswered = std::chrono::seconds(2);

enum class FrameKind : std::uint8_t {
  kHello,    // The dialler's first: the link's id (8 bytes) and the lane (1).
  kWelcome,  // The answer, or else the next.
  kRefusal,  // The reason, as text.
  kWiden,    // To the dialler: a lane (1 byte), and how many strands it should have (1).
  kPiece,
  kTally,  // For the blocks' lane and the calls', the pieces sent and received, as varints.
};

void PutFrame(std::string& out, FrameKind kind, std::string_view body);

// Only the loop's thread may call it.
class Strand final : public Connection {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // An error from either of these closes the strand.
    virtual Status OnSecured(Strand& strand) = 0;
    virtual Status OnFrame(Strand& strand, FrameKind kind, std::string_view body) = 0;
    // Comes with any bytes, since on a thin link a whole frame may take long.
    virtual void OnHeard(Strand& /*strand*/) {}
    // Appends frames. Gives whether there are more.
    virtual bool Produce(Strand& /*strand*/, std::string& /*output*/) { return false; }
    virtual void OnClosed(Strand& /*strand*/, const Status& /*reason*/) {}
  };

  Strand(IoLoop& loop, Socket socket, std::shared_ptr<Owner> owner);

  // The strand keeps its owner until it closes.
  void PassTo(std::shared_ptr<Owner> owner) { owner_ = std::move(owner); }
  // It goes ahead of any piece.
  void Send(FrameKind kind, std::string_view body);
  // For the strand that dials a link, which nothing else watches yet.
  void HurryHandshake();

  using Connection::SetReading;
  using Connection::socket;

 private:
  void OnSecured() override;
  void OnBytes(std::string_view bytes) override;
  bool Produce(std::string& output) override;
  void OnClosed(const Status& reason) override;

  std::shared_ptr<Owner> owner_;
  std::string input_;   // The start of a frame.
  std::string urgent_;  // Whole frames.
};

}  // namespace tallyfold::links
