#include "base/check.h"
#include "protocol/halt_record.h"
#include "replica/voting/vote_log.h"

using namespace tallyfold;

// Certificates, markers' evidence, vote log frames and halt records. Whatever decodes must encode
// to the same bytes, and nothing that a fuzzer can make is a good certificate.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  static const Genesis genesis{"fuzz", {SigningKey::Insecure("validator").public_key()}};

  if (const auto certificate = DecodeCertificate(bytes); certificate.ok()) {
    TF_CHECK(EncodeCertificate(*certificate) == bytes);
    TF_CHECK(GenuineVotes(genesis, *certificate).empty());
  }
  if (const auto confirmation = DecodeConfirmation(bytes); confirmation.ok()) {
    TF_CHECK(EncodeConfirmation(confirmation->certificate, confirmation->path) == bytes);
    TF_CHECK(!CheckCommitted(genesis, {{}, std::string(bytes)}).ok());
  }
  if (const auto record = replica::DecodeVoteRecord(bytes); record.ok()) {
    // One of the first format gains the two bytes that name the present one, and its origins.
    const std::string encoded = replica::EncodeVoteRecord(*record);
    TF_CHECK(encoded == bytes || encoded.substr(2).starts_with(bytes));
  }
  if (const auto record = DecodeHaltRecord(bytes); record.ok()) {
    TF_CHECK(EncodeHaltRecord(*record) == bytes);
  }
  return 0;
}
