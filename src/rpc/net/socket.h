#pragma once

#include <openssl/types.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "rpc/identity.h"
#include "rpc/net/address.h"
#include "rpc/net/descriptor.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// One end's TLS settings. The handshake proves that the other end holds the key of the certificate
// that it shows, if it shows one. Whether that certificate is welcome is for the caller to decide.
// Any thread may use it.
class TlsContext {
 public:
  enum class Side : std::uint8_t { kAccepting, kDialling };

  // `protocols` are the ALPN names that it speaks, best first. The identity has been checked,
  // or is empty for a dialler that shows none.
  TlsContext(Side side, const TlsIdentity& identity, std::span<const std::string_view> protocols);
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

  // For the sockets that are made from now on. No other thread may be making one.
  void Show(const TlsIdentity& identity);

 private:
  friend class Socket;

  const Side side_;
  std::string protocols_;  // As they are sent.
  SSL_CTX* context_ = nullptr;
};

// What the kernel knows of a TCP connection.
struct SocketFacts {
  Duration round_trip{};        // Smoothed. It includes the other end's delay in acknowledging.
  Duration least_round_trip{};  // Of the last five minutes.
  std::uint64_t unacknowledged_bytes = 0;
  std::uint64_t acknowledged_bytes = 0;
  bool awaits_acknowledgement = false;  // Of bytes that have left, and so had room.
  std::uint64_t sent_packets = 0;
  std::uint64_t resent_packets = 0;
  std::uint64_t received_packets = 0;
  std::uint64_t received_data_packets = 0;
};

// A TCP connection that never blocks, with or without TLS. One thread at a time may use it. Every
// error is kUnavailable, and so is the other end's closing.
class Socket {
 public:
  Socket() = default;
  // A null `tls` leaves it plain.
  Socket(Descriptor descriptor, const TlsContext* tls);
  // The connection goes on being made during Handshake.
  static Result<Socket> Dial(const SocketAddress& address, const TlsContext& tls);

  bool is_open() const { return descriptor_.is_open(); }
  int number() const { return descriptor_.number(); }

  // Gives whether the handshake is complete.
  Result<bool> Handshake();
  // These give zero when they would block. A write that did must be repeated with the same bytes.
  Result<std::size_t> Read(std::span<char> buffer);
  Result<std::size_t> Write(std::string_view bytes);
  // For a socket that is not being read.
  Status CheckUnbroken() const;
  // Whether TLS waits for room in the socket.
  bool wants_to_write() const;
  // Whether TLS holds bytes that the socket will not announce again.
  bool has_read_ahead() const;

  // These are empty if the other end gave none.
  std::string_view protocol() const;
  ShownCertificate certificate() const;

  // Has the kernel probe the other end after `silence`, and end the connection once a probe has
  // gone unanswered for `patience`.
  void DetectLossWhenIdle(Duration silence, Duration patience);
  // The same, and also once data has waited that long, even behind a window that is merely shut.
  void DetectLoss(Duration silence, Duration patience);
  // Asks for BBR, which holds its rate on a path that loses packets. Gives whether it was granted.
  bool AskForBbr();
  // Makes writes block while the kernel holds this much that it cannot send yet. Zero ends that.
  void LimitUnsent(int bytes);
  SocketFacts Measure() const;

 private:
  struct FreeSession {
    void operator()(SSL* session) const;
  };

  Result<std::size_t> Outcome(long result) const;
  void SetOption(int level, int option, int value);

  Descriptor descriptor_;
  std::unique_ptr<SSL, FreeSession> session_;
};

}  // namespace tallyfold
