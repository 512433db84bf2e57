#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/net/io_loop.h"
#include "rpc/net/socket.h"

namespace tallyfold {

// Moves bytes between a socket and the protocol that derives from it. The protocol is asked for
// bytes only when the socket can take them, so it decides what goes next as late as possible. Only
// the loop's thread may call it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(IoLoop& loop, Socket socket) : loop_(loop), socket_(std::move(socket)) {}
  virtual ~Connection() = default;

  // The loop keeps the connection from now until it closes. Nothing is called back before it
  // returns.
  void Start();
  // Has Produce called soon.
  void Flush();
  void Close(const Status& reason);
  // The same, but the protocol may take a moment to tell the other end why.
  virtual void Dismiss(const Status& reason) { Close(reason); }

  bool is_open() const { return socket_.is_open(); }
  // Whether the socket has refused some of what was produced.
  bool is_blocked() const { return written_ < output_.size(); }
  Time last_heard() const { return last_heard_; }
  // Whether closing it would end work that is under way.
  virtual bool is_busy() const { return false; }

 protected:
  // Comes first, once any handshake is complete.
  virtual void OnSecured() {}
  virtual void OnBytes(std::string_view bytes) = 0;
  // Appends a few dozen KiB at most. Gives whether it should be called again.
  virtual bool Produce(std::string& output) = 0;
  // Comes last, unless the socket is released or the loop stops.
  virtual void OnClosed(const Status& /*reason*/) {}

  void SetReading(bool reading);
  // Ends this object's use of the socket, and leaves it open.
  Socket Release();

  IoLoop& loop() const { return loop_; }
  Socket& socket() { return socket_; }
  const Socket& socket() const { return socket_; }

 private:
  friend class Crowd;

  void OnReady();
  Status Advance();
  Status Read();
  Status Write();
  void Settle(const Status& status);

  IoLoop& loop_;
  Socket socket_;
  std::string output_;
  std::size_t written_ = 0;
  Time last_heard_;
  std::uint32_t events_ = 0;  // Those that the loop watches for.
  bool secured_ = false;
  bool reading_ = true;
  bool flush_posted_ = false;
};

// Bounds the connections of one kind. A newcomer is never refused, since then a crowd could keep
// everyone out by doing nothing. It takes the place of the one that has been quiet the longest, and
// of an idle one before a busy one. Only the loop's thread may call it.
class Crowd {
 public:
  explicit Crowd(std::size_t limit) : limit_(limit) {}

  // Starts the connection.
  void Admit(const std::shared_ptr<Connection>& newcomer);
  void CloseAll();
  void CloseIf(const std::function<bool(const Socket&)>& is_unwelcome, const Status& reason);

 private:
  const std::size_t limit_;
  std::vector<std::weak_ptr<Connection>> connections_;
};

}  // namespace tallyfold
