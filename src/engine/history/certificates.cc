#include "engine/history/certificates.h"

#include <set>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

constexpr std::string_view kPrefix = "certificate-";
constexpr std::size_t kDigits = 16;

std::string FileNameOf(const Hash& header) {
  return std::string(kPrefix) + ToHex(header).substr(0, kDigits);
}

std::string NotedCertificate(const sealed::Catalog& catalog, const OlderRange& range) {
  for (const sealed::ListedFile& file : catalog.listed()) {
    if (!file.certificate.empty() && file.description.last_header == range.last_header)
      return file.certificate;
  }
  return {};
}

}  // namespace

bool IsCertificateFileName(std::string_view name) {
  name = WithoutDraftSuffix(name);
  return name.size() == kPrefix.size() + kDigits && name.starts_with(kPrefix) &&
         FromHex(name.substr(kPrefix.size())).ok();
}

Status KeepCertificate(const Site& site, const Hash& header, const std::string& certificate) {
  const std::string path = JoinPath(site.options.directory, FileNameOf(header));
  if (certificate.empty() || ReadCheckedFile(site.disk, path).ok()) return {};
  return WriteCheckedFile(site.disk, path, certificate);
}

Status KeepCertificates(const Site& site, const OverallMarker& marker,
                        const sealed::Catalog& catalog) {
  for (const std::vector<OlderRange>* ranges : {&marker.older, &marker.set_aside}) {
    for (const OlderRange& range : *ranges) {
      TF_TRY(KeepCertificate(site, range.last_header, NotedCertificate(catalog, range)));
    }
  }
  return {};
}

Result<std::string> FindCertificate(const Site& site, const sealed::Catalog& catalog,
                                    const OlderRange& range) {
  if (std::string noted = NotedCertificate(catalog, range); !noted.empty()) return noted;
  Result<std::string> kept =
      ReadCheckedFile(site.disk, JoinPath(site.options.directory, FileNameOf(range.last_header)));
  const Code code = kept.status().code();
  return code == Code::kNotFound || code == Code::kCorrupt ? std::string() : kept;
}

Status RemoveOtherCertificates(const Site& site, const OverallMarker& marker) {
  std::set<std::string, std::less<>> kept;
  for (const std::vector<OlderRange>* ranges : {&marker.older, &marker.set_aside}) {
    for (const OlderRange& range : *ranges) kept.insert(FileNameOf(range.last_header));
  }
  const NameTest is_other = [&](std::string_view name) {
    return IsCertificateFileName(name) && !kept.contains(name);
  };
  TF_ASSIGN(const auto others, ListOwnFiles(site.disk, site.options.directory, is_other));
  return others.empty() ? Status() : RemoveOwnFiles(site.disk, site.options.directory, is_other);
}

}  // namespace tallyfold
