#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cli/client/proved_ledger.h"
#include "protocol/cover_signing.h"

namespace tallyfold {

// None, or as many distinct keys as a cover may have.
Result<std::vector<SigningKey>> LoadSigners(std::span<const std::string> key_files);

// kDenied unless the client has an owner whose threshold the keys meet. With no owner a cover would
// fail, and its batch would use up its numbers as if nobody had signed.
Status CheckSigners(ProvedLedger& ledger, std::string_view client,
                    std::span<const SigningKey> signers);

}  // namespace tallyfold
