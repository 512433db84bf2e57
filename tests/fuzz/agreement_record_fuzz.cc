#include "base/check.h"
#include "protocol/halt_record.h"
#include "protocol/members.h"
#include "replica/voting/vote_log.h"

using namespace tallyfold;

// Certificates, markers' evidence, changes, handovers, vote log frames and halt records. Whatever
// decodes must encode to the same bytes, and nothing that a fuzzer can make is a good certificate.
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
  if (const auto change = DecodeChange(bytes); change.ok()) {
    TF_CHECK(EncodeChange(*change) == bytes);
    TF_CHECK(!CheckChange(genesis.Founders(), *change).ok());
  }
  if (const auto handover = DecodeHandover(bytes); handover.ok()) {
    TF_CHECK(EncodeHandover(*handover) == bytes && size <= kMaxHandoverBytes);
    TF_CHECK(!MemberChain(genesis.Founders()).Add(*handover).ok());
  }
  if (const auto record = replica::DecodeVoteRecord(bytes); record.ok()) {
    // Its format may be an earlier one, and zstd has many spellings of a block.
    const std::string encoded = replica::EncodeVoteRecord(*record);
    const replica::VoteRecord again = *replica::DecodeVoteRecord(encoded);
    TF_CHECK(replica::EncodeVoteRecord(again) == encoded);
    TF_CHECK(again.voted.size() == record->voted.size());
    for (const auto& [version, vote] : record->voted) {
      TF_CHECK(again.voted.at(version).term == vote.term);
      TF_CHECK(again.voted.at(version).block->hash == vote.block->hash);
    }
    // One of the first format gains the two bytes that name the present one, and its origins.
    // One of the next two gains an empty list of seats and an empty note of the pin.
    TF_CHECK(!record->voted.empty() || encoded == bytes ||
             encoded.substr(2) == std::string(bytes.substr(2)).append(3, '\0') ||
             encoded.substr(2).starts_with(bytes));
  }
  if (const auto record = DecodeHaltRecord(bytes); record.ok()) {
    TF_CHECK(EncodeHaltRecord(*record) == bytes);
  }
  return 0;
}
