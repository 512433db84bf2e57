#pragma once

// Operators are independent, so there is no certificate authority. Everyone makes a self-signed
// certificate, and is known by exactly that certificate.

#include <openssl/types.h>

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/status.h"

namespace tallyfold {

// Every member's certificate carries this name, so one check works at any address.
inline constexpr std::string_view kTlsServerName = "tallyfold";

// Both are PEM text.
struct TlsIdentity {
  std::string certificate;
  std::string private_key;
};

// When a certificate may be used.
struct Validity {
  // Fails with kInvalid, and names the date, if that is not now.
  Status Check() const;

  std::chrono::sys_seconds from;
  std::chrono::sys_seconds until;
};

// A certificate that a handshake has shown. The text is canonical, or empty if there was none.
struct ShownCertificate {
  std::string pem;
  Validity validity;
};
ShownCertificate Describe(const X509& certificate);

// The key is ECDSA P-256, which every gRPC library accepts. The certificate does not expire: it is
// withdrawn by taking it off the list that names it.
Result<TlsIdentity> GenerateTlsIdentity(std::string_view name);

// Each certificate in the text, in the one form that a TLS handshake reports, whatever its line
// endings. After the first, one that signed another is only part of a chain, and is left out.
// It does not look inside a lone certificate, which is slow for a list of hundreds.
Result<std::vector<std::string>> CanonicalCertificates(std::string_view pem);
// The same, where only one can be meant.
Result<std::string> CanonicalCertificate(std::string_view pem);
Result<Validity> ValidityOf(std::string_view pem);

// Fails unless gRPC's libraries can use the certificate today: a client's to show, and a member's
// as the only root of a connection to the name kTlsServerName.
Status CheckClientCertificate(std::string_view pem);
Status CheckMemberCertificate(std::string_view pem);

// Show, outside a handshake, that someone holds a certificate's key.
Result<std::string> SignAsHolder(const TlsIdentity& identity, std::string_view message);
bool IsSignedByHolder(std::string_view pem, std::string_view message, std::string_view signature);

// Checks that both parts parse, and that the key is the certificate's.
Status CheckTlsIdentity(const TlsIdentity& identity);
// The same, and has the context show it, with any certificates that follow the first.
Status UseTlsIdentity(const TlsIdentity& identity, SSL_CTX* context);

}  // namespace tallyfold
