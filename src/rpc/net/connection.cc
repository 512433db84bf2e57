#include "rpc/net/connection.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr std::size_t kTlsRecordBytes = 16 << 10;
// The other connections get their turn after this many.
constexpr int kReadsPerTurn = 16;

}  // namespace

void Connection::Start() {
  last_heard_ = loop_.Now();
  events_ = EPOLLIN | EPOLLOUT;
  loop_.Watch(socket_.number(), events_, [self = shared_from_this()] { self->OnReady(); });
}

void Connection::Flush() {
  if (!secured_ || is_blocked() || std::exchange(flush_posted_, true)) return;
  loop_.Post([self = shared_from_this()] {
    self->flush_posted_ = false;
    if (self->is_open()) self->Settle(self->Write());
  });
}

void Connection::Close(const Status& reason) {
  if (!is_open()) return;
  const std::shared_ptr<Connection> self = shared_from_this();
  Release();
  OnClosed(reason);
}

Socket Connection::Release() {
  loop_.Unwatch(socket_.number());
  return std::move(socket_);
}

void Connection::SetReading(bool reading) {
  if (std::exchange(reading_, reading) == reading || !reading) return;
  loop_.Post([self = shared_from_this()] { self->OnReady(); });
}

void Connection::OnReady() {
  if (is_open()) Settle(Advance());
}

Status Connection::Advance() {
  if (!secured_) {
    TF_ASSIGN(secured_, socket_.Handshake());
    if (!secured_) return {};
    OnSecured();
  }
  if (is_open()) TF_TRY(Read());
  return is_open() ? Write() : Status();
}

Status Connection::Read() {
  // The loop reports a broken socket whatever it is asked for, and would never sleep again.
  if (!reading_) return socket_.CheckUnbroken();
  std::array<char, kTlsRecordBytes> buffer;
  for (int count = 0; count < kReadsPerTurn; ++count) {
    TF_ASSIGN(const std::size_t size, socket_.Read(buffer));
    if (size == 0) return {};
    last_heard_ = loop_.Now();
    OnBytes({buffer.data(), size});
    if (!is_open() || !reading_ || (size < buffer.size() && !socket_.has_read_ahead())) return {};
  }
  if (socket_.has_read_ahead()) loop_.Post([self = shared_from_this()] { self->OnReady(); });
  return {};
}

Status Connection::Write() {
  bool more = true;
  if (!is_blocked()) more = Produce(output_);
  while (is_open() && is_blocked()) {
    TF_ASSIGN(const std::size_t size, socket_.Write(std::string_view(output_).substr(written_)));
    if (size == 0) return {};
    written_ += size;
  }
  written_ = 0;
  output_.clear();
  if (more) {
    Flush();
  } else {
    output_.shrink_to_fit();
  }
  return {};
}

void Connection::Settle(const Status& status) {
  if (!status.ok()) Close(status);
  if (!is_open()) return;
  std::uint32_t events = 0;
  if (reading_) events |= EPOLLIN;
  if (is_blocked() || socket_.wants_to_write()) events |= EPOLLOUT;
  if (std::exchange(events_, events) != events) loop_.Change(socket_.number(), events);
}

void Crowd::Admit(const std::shared_ptr<Connection>& newcomer) {
  if (connections_.size() >= limit_) {
    std::erase_if(connections_, [](const std::weak_ptr<Connection>& entry) {
      const std::shared_ptr<Connection> connection = entry.lock();
      return !connection || !connection->is_open();
    });
  }
  if (connections_.size() >= limit_) {
    const auto quietest =
        std::ranges::min_element(connections_, {}, [](const std::weak_ptr<Connection>& entry) {
          const std::shared_ptr<Connection> connection = entry.lock();
          return std::pair(connection->is_busy(), connection->last_heard());
        });
    quietest->lock()->Close(Error(Code::kOverloaded, "a newer connection needs its place"));
    connections_.erase(quietest);
  }
  connections_.push_back(newcomer);
  newcomer->Start();
}

void Crowd::CloseAll() {
  for (const std::weak_ptr<Connection>& entry : std::exchange(connections_, {})) {
    if (const std::shared_ptr<Connection> connection = entry.lock()) {
      connection->Close(Error(Code::kCancelled, "this node is stopping"));
    }
  }
}

void Crowd::CloseIf(const std::function<bool(const Socket&)>& is_unwelcome, const Status& reason) {
  for (const std::weak_ptr<Connection>& entry : std::vector(connections_)) {
    const std::shared_ptr<Connection> one = entry.lock();
    if (one && one->is_open() && is_unwelcome(one->socket())) one->Dismiss(reason);
  }
}

}  // namespace tallyfold
