#include "rpc/identity.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <memory>

#include "base/check.h"

namespace tallyfold {
namespace {

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};
template <typename T, auto Free>
using Owned = std::unique_ptr<T, Deleter<Free>>;
using Buffer = Owned<BIO, BIO_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Extension = Owned<X509_EXTENSION, X509_EXTENSION_free>;
using Digest = Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

const unsigned char* Unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

Buffer BufferOver(std::string_view text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string Contents(const Buffer& buffer) {
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

std::string ToPem(const X509& certificate) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  TF_CHECK(PEM_write_bio_X509(buffer.get(), &certificate) == 1);
  return Contents(buffer);
}

std::string ToPem(const Key& key) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  TF_CHECK(PEM_write_bio_PrivateKey(buffer.get(), key.get(), {}, {}, 0, {}, {}) == 1);
  return Contents(buffer);
}

// Without this, OpenSSL would prompt on the terminal for an encrypted key's password.
int NoPassword(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*context*/) { return -1; }

Result<Certificate> ParseCertificate(std::string_view pem) {
  Certificate certificate(PEM_read_bio_X509(BufferOver(pem).get(), nullptr, NoPassword, nullptr));
  if (!certificate) return Error(Code::kInvalid, "this is not a PEM certificate");
  return certificate;
}

bool IsSignedBy(const Certificate& subject, const Certificate& signer) {
  return X509_verify(subject.get(), X509_get0_pubkey(signer.get())) == 1;
}

// Bundles come in any order. The first is what the file is named for, so it always stays.
Result<std::vector<std::string>> WithoutIssuers(std::vector<std::string> pems) {
  if (pems.size() == 1) return pems;
  std::vector<Certificate> all;
  std::vector<std::size_t> issued;
  for (const std::string& pem : pems) {
    TF_ASSIGN(all.emplace_back(), ParseCertificate(pem));
    // A self-signed certificate has no other issuer, even if its renewal has the same key.
    if (!IsSignedBy(all.back(), all.back())) issued.push_back(all.size() - 1);
  }
  std::vector<std::string> holders;
  for (std::size_t i = 0; i < all.size(); ++i) {
    // Names are compared first, since a signature check for each pair would be slow.
    const auto has_issued = [&](std::size_t subject) {
      return X509_NAME_cmp(X509_get_issuer_name(all[subject].get()),
                           X509_get_subject_name(all[i].get())) == 0 &&
             IsSignedBy(all[subject], all[i]);
    };
    if (i == 0 || std::ranges::none_of(issued, has_issued)) holders.push_back(std::move(pems[i]));
  }
  ERR_clear_error();
  return holders;
}

bool AddExtension(X509* certificate, int kind, const std::string& value) {
  const Extension extension(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool FillAndSign(X509* certificate, EVP_PKEY* key, std::string_view name) {
  X509_NAME* subject = X509_get_subject_name(certificate);
  const auto* name_bytes = reinterpret_cast<const unsigned char*>(name.data());
  const std::string hosts = fmt::format("DNS:{},DNS:localhost,IP:127.0.0.1,IP:::1", kTlsServerName);
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
         X509_NAME_add_entry_by_NID(subject, NID_commonName, MBSTRING_UTF8, name_bytes,
                                    static_cast<int>(name.size()), -1, 0) == 1 &&
         X509_set_issuer_name(certificate, subject) == 1 &&
         X509_set_pubkey(certificate, key) == 1 &&
         AddExtension(certificate, NID_subject_alt_name, hosts) &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

std::chrono::sys_seconds TimeOf(const ASN1_TIME* time) {
  std::tm parts{};
  return std::chrono::sys_seconds(
      std::chrono::seconds(ASN1_TIME_to_tm(time, &parts) == 1 ? timegm(&parts) : 0));
}

std::string Text(std::chrono::sys_seconds time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ",
                          absl::FromUnixSeconds(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

// gRPC's own builds use BoringSSL, whose handshake offers no other kind of key.
Status CheckKeyKind(const X509& certificate) {
  const EVP_PKEY* key = X509_get0_pubkey(&certificate);
  const int kind = key == nullptr ? EVP_PKEY_NONE : EVP_PKEY_get_base_id(key);
  std::array<char, 64> curve{};
  if (kind == EVP_PKEY_EC) EVP_PKEY_get_group_name(key, curve.data(), curve.size(), nullptr);
  const std::string_view name = curve.data();
  if (name == SN_X9_62_prime256v1 || name == SN_secp384r1 ||
      (kind == EVP_PKEY_RSA && EVP_PKEY_get_bits(key) >= 2048)) {
    return {};
  }
  return Error(Code::kInvalid,
               "gRPC needs a key that is P-256, P-384, or RSA of 2048 bits or more");
}

// OpenSSL passes over one that does not start its line. A `#` before it shows that this is meant.
std::size_t CountCertificates(std::string_view pem) {
  std::size_t count = 0;
  for (const absl::string_view line : absl::StrSplit(std::string(pem), '\n')) {
    if (line.find("-----BEGIN CERTIFICATE-----") < line.find('#')) ++count;
  }
  return count;
}

}  // namespace

Status Validity::Check() const {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  if (now > until) return Error(Code::kInvalid, "the certificate expired at {}", Text(until));
  if (now < from) return Error(Code::kInvalid, "the certificate is not valid until {}", Text(from));
  return {};
}

ShownCertificate Describe(const X509& certificate) {
  return {ToPem(certificate),
          {TimeOf(X509_get0_notBefore(&certificate)), TimeOf(X509_get0_notAfter(&certificate))}};
}

Result<TlsIdentity> GenerateTlsIdentity(std::string_view name) {
  const Key key(EVP_EC_gen("P-256"));
  const Certificate certificate(X509_new());
  if (!key || !certificate || !FillAndSign(certificate.get(), key.get(), name)) {
    return Error(Code::kInternal, "cannot make a TLS certificate");
  }
  return TlsIdentity{.certificate = ToPem(*certificate), .private_key = ToPem(key)};
}

Result<std::vector<std::string>> CanonicalCertificates(std::string_view pem) {
  const Buffer text = BufferOver(pem);
  std::vector<std::string> certificates;
  unsigned char* der = nullptr;
  long size = 0;
  while (PEM_bytes_read_bio(&der, &size, nullptr, PEM_STRING_X509, text.get(), NoPassword,
                            nullptr) == 1) {
    const Buffer buffer(BIO_new(BIO_s_mem()));
    const bool written = PEM_write_bio(buffer.get(), PEM_STRING_X509, "", der, size) > 0;
    OPENSSL_free(der);
    if (!written) return Error(Code::kInvalid, "a PEM certificate is empty");
    certificates.push_back(Contents(buffer));
  }
  const bool is_whole = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  if (certificates.empty()) return Error(Code::kInvalid, "this is not a PEM certificate");
  if (!is_whole) return Error(Code::kInvalid, "a PEM certificate after the first is malformed");
  if (pem.find('\0') != std::string_view::npos || CountCertificates(pem) > certificates.size()) {
    return Error(Code::kInvalid,
                 "a PEM certificate does not start its line, or is not in UTF-8: remove any indent "
                 "or byte order mark before it");
  }
  return WithoutIssuers(std::move(certificates));
}

Result<std::string> CanonicalCertificate(std::string_view pem) {
  TF_ASSIGN(std::vector<std::string> certificates, CanonicalCertificates(pem));
  if (certificates.size() == 1) return std::move(certificates.front());
  return Error(Code::kInvalid, "this holds {} certificates, where only one can be used",
               certificates.size());
}

Result<Validity> ValidityOf(std::string_view pem) {
  TF_ASSIGN(const Certificate certificate, ParseCertificate(pem));
  return Describe(*certificate).validity;
}

Status CheckClientCertificate(std::string_view pem) {
  TF_ASSIGN(const Certificate certificate, ParseCertificate(pem));
  TF_TRY(Describe(*certificate).validity.Check());
  return CheckKeyKind(*certificate);
}

Status CheckMemberCertificate(std::string_view pem) {
  TF_TRY(CheckClientCertificate(pem));
  TF_ASSIGN(const Certificate certificate, ParseCertificate(pem));
  const Owned<X509_STORE, X509_STORE_free> roots(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  TF_CHECK(X509_STORE_add_cert(roots.get(), certificate.get()) == 1 &&
           X509_STORE_CTX_init(check.get(), roots.get(), certificate.get(), nullptr) == 1 &&
           X509_STORE_CTX_set_purpose(check.get(), X509_PURPOSE_SSL_SERVER) == 1 &&
           X509_VERIFY_PARAM_set1_host(X509_STORE_CTX_get0_param(check.get()),
                                       kTlsServerName.data(), kTlsServerName.size()) == 1);
  if (X509_verify_cert(check.get()) == 1) return {};
  return Error(
      Code::kInvalid, "gRPC needs a self-signed server's certificate with the DNS name {}: {}",
      kTlsServerName, X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

Result<std::string> SignAsHolder(const TlsIdentity& identity, std::string_view message) {
  const Key key(PEM_read_bio_PrivateKey(BufferOver(identity.private_key).get(), nullptr, NoPassword,
                                        nullptr));
  const Digest digest(EVP_MD_CTX_new());
  std::size_t size = key ? EVP_PKEY_get_size(key.get()) : 0;
  std::string signature(size, '\0');
  if (!key || EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key.get()) != 1 ||
      EVP_DigestSign(digest.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                     Unsigned(message), message.size()) != 1) {
    return Error(Code::kInvalid, "cannot sign with the TLS key");
  }
  signature.resize(size);
  return signature;
}

bool IsSignedByHolder(std::string_view pem, std::string_view message, std::string_view signature) {
  const Result<Certificate> certificate = ParseCertificate(pem);
  EVP_PKEY* const key = certificate.ok() ? X509_get0_pubkey(certificate->get()) : nullptr;
  const Digest digest(EVP_MD_CTX_new());
  const bool is_signed =
      key != nullptr &&
      EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr, key) == 1 &&
      EVP_DigestVerify(digest.get(), Unsigned(signature), signature.size(), Unsigned(message),
                       message.size()) == 1;
  ERR_clear_error();
  return is_signed;
}

Status CheckTlsIdentity(const TlsIdentity& identity) {
  const Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
  return UseTlsIdentity(identity, context.get());
}

Status UseTlsIdentity(const TlsIdentity& identity, SSL_CTX* context) {
  const Buffer chain = BufferOver(identity.certificate);
  const auto next = [&] {
    return Certificate(PEM_read_bio_X509(chain.get(), nullptr, NoPassword, nullptr));
  };
  const Certificate certificate = next();
  if (!certificate) return Error(Code::kInvalid, "this is not a PEM certificate");
  const Buffer text = BufferOver(identity.private_key);
  const Key key(PEM_read_bio_PrivateKey(text.get(), nullptr, NoPassword, nullptr));
  if (!key) return Error(Code::kInvalid, "the TLS key is not an unencrypted PEM private key");
  if (X509_check_private_key(certificate.get(), key.get()) != 1) {
    return Error(Code::kMismatch, "the TLS key does not belong to the certificate");
  }
  bool used = SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1) == 1;
  while (const Certificate issuer = next()) {
    used = used && SSL_CTX_add1_chain_cert(context, issuer.get()) == 1;
  }
  return used ? Status()
              : Error(Code::kInvalid, "OpenSSL finds the key or its certificate too weak");
}

}  // namespace tallyfold
