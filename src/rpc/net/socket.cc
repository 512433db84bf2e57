#include "rpc/net/socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>

#include <cerrno>
#include <system_error>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold {
namespace {

// A stranger chooses how much of this the handshake holds.
constexpr long kMaxCertificateChainBytes = 16 << 10;

const unsigned char* BytesOf(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

int ChooseProtocol(SSL* /*session*/, const unsigned char** chosen, unsigned char* chosen_size,
                   const unsigned char* offered, unsigned int offered_size, void* own) {
  const auto& spoken = *static_cast<const std::string*>(own);
  const int outcome = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size,
                                            BytesOf(spoken), spoken.size(), offered, offered_size);
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

Status LastSystemError() { return {Code::kUnavailable, std::generic_category().message(errno)}; }

// OpenSSL reports a failure through both of these, and clears neither.
void ClearErrors() {
  ERR_clear_error();
  errno = 0;
}

}  // namespace

TlsContext::TlsContext(Side side, const TlsIdentity& identity,
                       std::span<const std::string_view> protocols)
    : side_(side) {
  for (const std::string_view name : protocols) PutBytes(protocols_, name);
  Show(identity);
}

void TlsContext::Show(const TlsIdentity& identity) {
  // Each session keeps the context that it was made from.
  SSL_CTX_free(context_);
  context_ = SSL_CTX_new(TLS_method());
  TF_CHECK(context_ != nullptr);
  TF_CHECK(identity.certificate.empty() || UseTlsIdentity(identity, context_).ok());
  SSL_CTX_set_min_proto_version(context_, TLS1_2_VERSION);
  SSL_CTX_set_options(context_, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context_, 0);
  SSL_CTX_set_mode(context_, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context_, 1);
  SSL_CTX_set_max_cert_list(context_, kMaxCertificateChainBytes);
  if (protocols_.empty()) return;

  // What is skipped is the search for an authority. Lists of certificates take its place.
  SSL_CTX_set_verify(context_, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_cert_verify_callback(context_, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  if (side_ == Side::kAccepting) {
    SSL_CTX_set_alpn_select_cb(context_, ChooseProtocol, &protocols_);
  } else {
    TF_CHECK(SSL_CTX_set_alpn_protos(context_, BytesOf(protocols_), protocols_.size()) == 0);
  }
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

void Socket::FreeSession::operator()(SSL* session) const { SSL_free(session); }

Socket::Socket(Descriptor descriptor, const TlsContext* tls) : descriptor_(std::move(descriptor)) {
  SetOption(IPPROTO_TCP, TCP_NODELAY, 1);
  if (tls == nullptr) return;
  session_.reset(SSL_new(tls->context_));
  TF_CHECK(session_ && SSL_set_fd(session_.get(), number()) == 1);
  if (tls->side_ == TlsContext::Side::kAccepting) {
    SSL_set_accept_state(session_.get());
  } else {
    SSL_set_connect_state(session_.get());
  }
}

Result<Socket> Socket::Dial(const SocketAddress& address, const TlsContext& tls) {
  Descriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() ||
      (connect(descriptor.number(), address.get(), address.size) != 0 && errno != EINPROGRESS)) {
    return LastSystemError();
  }
  return Socket(std::move(descriptor), &tls);
}

Result<bool> Socket::Handshake() {
  if (!session_) return true;
  ClearErrors();
  TF_ASSIGN(const std::size_t done, Outcome(SSL_do_handshake(session_.get())));
  return done == 1;
}

Result<std::size_t> Socket::Read(std::span<char> buffer) {
  ClearErrors();
  return Outcome(session_ ? SSL_read(session_.get(), buffer.data(), static_cast<int>(buffer.size()))
                          : read(number(), buffer.data(), buffer.size()));
}

Result<std::size_t> Socket::Write(std::string_view bytes) {
  ClearErrors();
  return Outcome(session_ ? SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size()))
                          : write(number(), bytes.data(), bytes.size()));
}

Result<std::size_t> Socket::Outcome(long result) const {
  if (result > 0) return static_cast<std::size_t>(result);
  if (session_) {
    const int error = SSL_get_error(session_.get(), static_cast<int>(result));
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return std::size_t{0};
    if (const char* reason = ERR_reason_error_string(ERR_peek_error())) {
      return Error(Code::kUnavailable, "TLS: {}", reason);
    }
  } else if (errno == EAGAIN) {
    return std::size_t{0};
  }
  return errno == 0 ? Error(Code::kUnavailable, "the other end closed") : LastSystemError();
}

Status Socket::CheckUnbroken() const {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(number(), SOL_SOCKET, SO_ERROR, &error, &size);
  errno = error;
  return error == 0 ? Status() : LastSystemError();
}

bool Socket::wants_to_write() const { return session_ && SSL_want_write(session_.get()); }

bool Socket::has_read_ahead() const { return session_ && SSL_has_pending(session_.get()) == 1; }

std::string_view Socket::protocol() const {
  const unsigned char* name = nullptr;
  unsigned int size = 0;
  SSL_get0_alpn_selected(session_.get(), &name, &size);
  return {reinterpret_cast<const char*>(name), size};
}

ShownCertificate Socket::certificate() const {
  const X509* certificate = SSL_get0_peer_certificate(session_.get());
  return certificate == nullptr ? ShownCertificate() : Describe(*certificate);
}

void Socket::DetectLossWhenIdle(Duration silence, Duration patience) {
  using namespace std::chrono_literals;
  SetOption(SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(silence / 1s));
  SetOption(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  SetOption(IPPROTO_TCP, TCP_KEEPCNT, static_cast<int>(patience / 1s));
}

void Socket::DetectLoss(Duration silence, Duration patience) {
  using namespace std::chrono_literals;
  DetectLossWhenIdle(silence, patience);
  SetOption(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(patience / 1ms));
}

bool Socket::AskForBbr() {
  constexpr std::string_view kName = "bbr";
  return setsockopt(number(), IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size()) == 0;
}

void Socket::LimitUnsent(int bytes) { SetOption(IPPROTO_TCP, TCP_NOTSENT_LOWAT, bytes); }

SocketFacts Socket::Measure() const {
  tcp_info facts{};
  socklen_t size = sizeof(facts);
  int unacknowledged = 0;
  getsockopt(number(), IPPROTO_TCP, TCP_INFO, &facts, &size);
  ioctl(number(), SIOCOUTQ, &unacknowledged);
  return {std::chrono::microseconds(facts.tcpi_rtt),
          std::chrono::microseconds(facts.tcpi_min_rtt),
          static_cast<std::uint64_t>(unacknowledged),
          facts.tcpi_bytes_acked,
          facts.tcpi_unacked > 0,
          facts.tcpi_data_segs_out,
          facts.tcpi_total_retrans,
          facts.tcpi_segs_in,
          facts.tcpi_data_segs_in};
}

// These only tune a connection, so one that the kernel refuses is no reason to end it.
void Socket::SetOption(int level, int option, int value) {
  setsockopt(number(), level, option, &value, sizeof(value));
}

}  // namespace tallyfold
