#include "replica/lifecycle/earlier_versions.h"

#include "base/check.h"
#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "protocol/certificate.h"

namespace tallyfold {

bool HasOwnCertificate(const Committed& committed) {
  const Result<Confirmation> confirmation = DecodeConfirmation(committed.certificate);
  return confirmation.ok() && confirmation->path.empty();
}

Result<std::string> ConfirmEarlier(const Committed& anchor, const Header& earlier,
                                   std::span<const Hash> path) {
  TF_ASSIGN(const Confirmation later, DecodeConfirmation(anchor.certificate));
  if (later.path.empty()) return EncodeConfirmation(later.certificate, path);
  // A node that stopped while it caught up has only a later version's certificate for its newest.
  const Hash leaf = HeaderLeafHash(anchor.header);
  TF_ASSIGN(const std::vector<Hash> extended,
            ExtendInclusion(earlier.accumulator_size, path,
                            {anchor.header.accumulator_size, leaf, later.path},
                            later.certificate.header.accumulator_size));
  return EncodeConfirmation(later.certificate, extended);
}

}  // namespace tallyfold
