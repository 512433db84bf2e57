#pragma once

// Operators are independent, so there is no certificate authority. Everyone makes a self-signed
// certificate, and is known by exactly that certificate.

#include <string>
#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold {

// Every member's certificate carries this name, so one check works at any address.
inline constexpr std::string_view kTlsServerName = "tallyfold";

// Both are PEM text.
struct TlsIdentity {
  std::string certificate;
  std::string private_key;
};

// The key is ECDSA P-256, which every gRPC library accepts. The certificate does not expire: it is
// withdrawn by taking it off the list that names it.
Result<TlsIdentity> GenerateTlsIdentity(std::string_view name);

// The certificate in the one form that a TLS handshake reports, whatever its line endings. It does
// not look inside, which is slow for a list of hundreds.
Result<std::string> CanonicalCertificate(std::string_view pem);
Status CheckTlsCertificate(std::string_view pem);

// Checks that both parts parse, and that the key is the certificate's.
Status CheckTlsIdentity(const TlsIdentity& identity);

}  // namespace tallyfold
