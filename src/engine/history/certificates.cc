#include "engine/history/certificates.h"

#include <set>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "engine/accumulator_nodes.h"
#include "engine/repair/frame_source.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

constexpr std::string_view kPrefix = "certificate-";
constexpr std::size_t kDigits = 16;

std::string FileNameOf(const Hash& header) {
  return std::string(kPrefix) + ToHex(header).substr(0, kDigits);
}

Hash KeyOfLater(const Hash& header) {
  std::string bytes;
  PutHash(bytes, header);
  return Sha256(bytes);
}

Result<std::string> ReadIfWhole(const Site& site, const Hash& key) {
  Result<std::string> kept =
      ReadCheckedFile(site.disk, JoinPath(site.options.directory, FileNameOf(key)));
  const Code code = kept.status().code();
  return code == Code::kNotFound || code == Code::kCorrupt ? std::string() : kept;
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
  return ReadIfWhole(site, range.last_header);
}

std::map<Hash, LaterCertificate> ProveEnds(const Site& site, const OverallMarker& before,
                                           const sealed::Catalog& catalog,
                                           const OverallMarker& after) {
  const Header& anchor = before.committed.header;
  std::unique_ptr<StoreSet> stores;
  const auto prove = [&](const OlderRange& range) -> Result<std::vector<Hash>> {
    if (stores == nullptr) {
      TF_ASSIGN(stores, StoreSet::Open(site, before, Access::kReadOnly));
      TF_TRY(stores->Examine().status());
    }
    const View view = ViewForRepair(*stores);
    AccumulatorNodes nodes(view, anchor);
    TF_TRY(nodes.StartAt(range.end_leaf));
    return ProveInclusion(range.end_leaf, anchor.accumulator_size,
                          std::bind_front(&AccumulatorNodes::Node, &nodes));
  };
  std::map<Hash, LaterCertificate> proofs;
  for (const OlderRange& range : after.set_aside) {
    // One that was set aside already may be of another history.
    if (range.last >= before.commit_point() || before.committed.certificate.empty() ||
        std::ranges::count(before.set_aside, range) > 0)
      continue;
    if (const auto own = FindCertificate(site, catalog, range); own.ok() && !own->empty()) continue;
    const Result<std::vector<Hash>> path = prove(range);
    if (path.ok()) {
      proofs[range.last_header] = {before.committed, *path};
    } else {
      site.runtime.Log(Severity::kWarning,
                       fmt::format("version {} is set aside with no certificate: {}",
                                   Number(range.last), path.status().message()));
    }
  }
  return proofs;
}

Status KeepLaterCertificate(const Site& site, const Hash& header, const LaterCertificate& proof) {
  std::string bytes = EncodeHeader(proof.later.header);
  PutBytes(bytes, proof.later.certificate);
  PutVarint(bytes, proof.path.size());
  for (const Hash& node : proof.path) PutHash(bytes, node);
  return KeepCertificate(site, KeyOfLater(header), bytes);
}

Result<std::optional<LaterCertificate>> FindLaterCertificate(const Site& site, const Hash& header) {
  TF_ASSIGN(const std::string bytes, ReadIfWhole(site, KeyOfLater(header)));
  if (bytes.empty()) return std::nullopt;
  Reader reader(bytes);
  LaterCertificate proof;
  TF_ASSIGN(proof.later.header, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
  proof.later.certificate = reader.ReadBytes();
  proof.path.resize(reader.ReadCount(sizeof(Hash)));
  for (Hash& node : proof.path) node = reader.ReadHash();
  TF_TRY(reader.Finish("a later version's certificate"));
  return std::optional(std::move(proof));
}

Status RemoveOtherCertificates(const Site& site, const OverallMarker& marker) {
  std::set<std::string, std::less<>> kept;
  for (const std::vector<OlderRange>* ranges : {&marker.older, &marker.set_aside}) {
    for (const OlderRange& range : *ranges)
      kept.insert({FileNameOf(range.last_header), FileNameOf(KeyOfLater(range.last_header))});
  }
  const NameTest is_other = [&](std::string_view name) {
    return IsCertificateFileName(name) && !kept.contains(name);
  };
  TF_ASSIGN(const auto others, ListOwnFiles(site.disk, site.options.directory, is_other));
  return others.empty() ? Status() : RemoveOwnFiles(site.disk, site.options.directory, is_other);
}

}  // namespace tallyfold
