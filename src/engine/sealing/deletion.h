#pragma once

// The one rule by which sealed files are deleted. Unknown means keep.
//
//   the durable catalog   the file goes
//   has retired it        always: Catalog::With saw that others cover it, or that it had expired
//   lists it              if the durable marker has given up all its versions
//   does not know it      if it is a draft

#include <optional>
#include <string>

#include "engine/marker.h"

namespace tallyfold {

// The first version of the file's range. There is none if the marker no longer names that range.
std::optional<Version> FirstKept(const OverallMarker& marker, const sealed::ListedFile& file);
// False once a window or a drop has passed the file. The state may rest on any table of a range.
bool MayNeed(const OverallMarker& marker, const sealed::ListedFile& file);
// Also false once its range is set aside and starts above it. A discard deletes such a file, though
// the catalog lists it until the next live engine has retired it.
bool MayNeed(const OverallMarker& marker, const sealed::Catalog& catalog,
             const sealed::ListedFile& file);

// kInvalid unless the rule allows it. A missing file is success. The caller syncs the folder.
Status DeleteSealedFile(Disk& disk, const OverallMarker& durable, const sealed::Catalog& catalog,
                        const std::string& path);
// The same for a caller that deletes no listed file.
Status DeleteSealedFile(Disk& disk, const sealed::Catalog& catalog, const std::string& path);

}  // namespace tallyfold
