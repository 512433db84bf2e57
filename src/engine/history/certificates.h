#pragma once

// The certificates of the versions that older ranges end with, which their backups need. Each is
// DIR/certificate-HASH, where HASH is the first 16 digits of its header's hash. The catalog's notes
// have them too, and either may be lost.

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
// Leaves those of the marker's ranges.
Status RemoveOtherCertificates(const Site& site, const OverallMarker& marker);

}  // namespace tallyfold
