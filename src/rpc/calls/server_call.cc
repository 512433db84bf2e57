#include "rpc/calls/server_call.h"

#include <future>
#include <utility>

#include "base/check.h"
#include "rpc/calls/call_connection.h"
#include "rpc/errors.h"

namespace tallyfold {

ServerCall::ServerCall(IoLoop& loop, std::weak_ptr<CallConnection> connection,
                       std::int32_t stream_id, const Caller& caller, Right right, Deadline deadline)
    : loop_(loop),
      connection_(std::move(connection)),
      stream_id_(stream_id),
      caller_(caller),
      right_(right),
      deadline_(deadline) {}

bool ServerCall::IsCancelled() const { return over_ || Deadline::clock::now() > deadline_; }

template <typename Action>
void ServerCall::OnConnection(Action action) {
  loop_.Post([weak = connection_, id = stream_id_, action = std::move(action)]() mutable {
    if (const std::shared_ptr<CallConnection> connection = weak.lock()) action(*connection, id);
  });
}

Status ServerCall::WritePiece(OutgoingMessage piece, const std::function<void()>& meanwhile) {
  constexpr std::chrono::milliseconds kStep(50);
  TF_TRY(CheckRight());
  // Dropping the promise ends the wait.
  auto hold = std::make_shared<std::promise<void>>();
  const std::future<void> dropped = hold->get_future();
  piece.hold = std::move(hold);
  Send(std::move(piece));
  if (meanwhile) {
    do {
      meanwhile();
    } while (dropped.wait_for(kStep) == std::future_status::timeout);
  }
  dropped.wait();
  return IsCancelled() ? Error(Code::kCancelled, "the reader has gone") : Status();
}

void ServerCall::Send(OutgoingMessage message) {
  OnConnection([message = std::move(message)](CallConnection& connection, std::int32_t id) mutable {
    connection.Send(id, std::move(message));
  });
}

void ServerCall::Finish(const Status& status, std::optional<OutgoingMessage> last) {
  // A client that has its answer may at once send another request, which needs this one's room.
  request_hold_.reset();
  OnConnection([ending = ToGrpc(status), last = std::move(last)](CallConnection& connection,
                                                                 std::int32_t id) mutable {
    if (last) connection.Send(id, *std::move(last));
    connection.Finish(id, ending);
  });
}

void ServerCall::TryCancel() {
  over_ = true;
  OnConnection([](CallConnection& connection, std::int32_t id) { connection.Cancel(id); });
}

}  // namespace tallyfold
