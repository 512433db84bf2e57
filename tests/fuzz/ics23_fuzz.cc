// Whatever decodes must encode to the same bytes, and must not pass for a root that it never saw.

#include "base/check.h"
#include "merkle/ics23.h"
#include "merkle/verify.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  const Result<StateProof> proof = DecodeIcs23("k", bytes);
  if (!proof.ok()) return 0;
  TF_CHECK(EncodeIcs23("k", *proof) == bytes);
  TF_CHECK(!VerifyStateProof(Sha256("no tree's root"), "k", *proof).ok());
  return 0;
}
