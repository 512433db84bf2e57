#pragma once

// The certificates of the versions that older ranges end with, which their backups need. Each is
// DIR/certificate-HASH, where HASH is the first 16 digits of its header's hash. The catalog's notes
// have them too, and either may be lost.

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "engine/marker.h"
#include "engine/site.h"

namespace tallyfold {

bool IsCertificateFileName(std::string_view name);

// Durable on return. It writes nothing if the file is already whole.
Status KeepCertificate(const Site& site, const Hash& header, const std::string& certificate);
// The same for those that the catalog has of the marker's ranges.
Status KeepCertificates(const Site& site, const OverallMarker& marker,
                        const sealed::Catalog& catalog);
// Of the range's last version. Empty if there is none.
Result<std::string> FindCertificate(const Site& site, const sealed::Catalog& catalog,
                                    const OlderRange& range);

// Damage may end a range at a version whose own certificate is long gone. A later one confirms it.
struct LaterCertificate {
  Committed later;
  std::vector<Hash> path;  // Of the range's last header in that version.
};
// For the ranges of `after` that have no certificate, by their last headers, as far as the stores
// at the live marker `before` can still prove them. It writes nothing.
std::map<Hash, LaterCertificate> ProveEnds(const Site& site, const OverallMarker& before,
                                           const sealed::Catalog& catalog,
                                           const OverallMarker& after);
// Its file is named as a certificate's is, after the hash of the header's hash.
Status KeepLaterCertificate(const Site& site, const Hash& header, const LaterCertificate& proof);
Result<std::optional<LaterCertificate>> FindLaterCertificate(const Site& site, const Hash& header);

// Leaves those of the marker's ranges.
Status RemoveOtherCertificates(const Site& site, const OverallMarker& marker);

}  // namespace tallyfold
