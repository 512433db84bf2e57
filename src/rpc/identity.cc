#include "rpc/identity.h"

#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/x509.h>
#include <openssl/x509v3.h>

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

Buffer BufferOver(std::string_view text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string Contents(const Buffer& buffer) {
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

std::string ToPem(const Certificate& certificate) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  TF_CHECK(PEM_write_bio_X509(buffer.get(), certificate.get()) == 1);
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

}  // namespace

Result<TlsIdentity> GenerateTlsIdentity(std::string_view name) {
  const Key key(EVP_EC_gen("P-256"));
  const Certificate certificate(X509_new());
  if (!key || !certificate || !FillAndSign(certificate.get(), key.get(), name)) {
    return Error(Code::kInternal, "cannot make a TLS certificate");
  }
  return TlsIdentity{.certificate = ToPem(certificate), .private_key = ToPem(key)};
}

Result<std::string> CanonicalCertificate(std::string_view pem) {
  unsigned char* der = nullptr;
  long size = 0;
  if (PEM_bytes_read_bio(&der, &size, nullptr, PEM_STRING_X509, BufferOver(pem).get(), NoPassword,
                         nullptr) != 1) {
    return Error(Code::kInvalid, "this is not a PEM certificate");
  }
  const Buffer buffer(BIO_new(BIO_s_mem()));
  TF_CHECK(PEM_write_bio(buffer.get(), PEM_STRING_X509, "", der, size) > 0);
  OPENSSL_free(der);
  return Contents(buffer);
}

Status CheckTlsCertificate(std::string_view pem) { return ParseCertificate(pem).status(); }

Status CheckTlsIdentity(const TlsIdentity& identity) {
  TF_ASSIGN(const Certificate certificate, ParseCertificate(identity.certificate));
  const Buffer text = BufferOver(identity.private_key);
  const Key key(PEM_read_bio_PrivateKey(text.get(), nullptr, NoPassword, nullptr));
  if (!key) return Error(Code::kInvalid, "the TLS key is not an unencrypted PEM private key");
  if (X509_check_private_key(certificate.get(), key.get()) != 1) {
    return Error(Code::kMismatch, "the TLS key does not belong to the certificate");
  }
  return {};
}

}  // namespace tallyfold
