#include "replica/lifecycle/earlier_versions.h"

#include "base/check.h"
#include "protocol/certificate.h"

namespace tallyfold {

bool HasOwnCertificate(const Committed& committed) {
  const Result<Confirmation> confirmation = DecodeConfirmation(committed.certificate);
  return confirmation.ok() && confirmation->path.empty();
}

Result<std::string> ConfirmEarlier(const Committed& anchor, const Header& earlier,
                                   std::span<const Hash> path) {
  TF_ASSIGN(const Confirmation later, DecodeConfirmation(anchor.certificate));
  TF_ASSIGN(const std::vector<Hash> extended,
            ExtendPath(earlier, path, anchor.header, later.path, later.certificate.header));
  return EncodeConfirmation(later.certificate, extended);
}

}  // namespace tallyfold
