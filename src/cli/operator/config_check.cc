#include "cli/operator/config_check.h"

#include <utility>
#include <vector>

#include "base/check.h"
#include "node/config/keys.h"
#include "node/config/new_ledger.h"
#include "node/config/storage_checks.h"
#include "node/host/console.h"

namespace tallyfold {

Result<MemberSetup> CheckConfig(const Path& path) {
  TF_ASSIGN(MemberSetup setup, LoadMemberSetup(path));
  TF_TRY(BlockLimitOf(setup).status());
  TF_TRY(CheckNewLedgerIsNamed(setup));
  TF_TRY(setup.network.CheckOpeningState());
  if (setup.member().role != Role::kStub) TF_TRY(CheckStorageIsWritable(setup.config));
  if (setup.member().role == Role::kValidator) TF_TRY(CheckPin(setup.config, setup.network));
  if (setup.member().role != Role::kStub) {
    const Status second = CheckSecondHaltDirectory(setup.config);
    if (!second.ok()) PrintNote(second.message());
  }
  for (const Member& member : setup.network.members) {
    TF_TRY(CheckMemberCertificate(member.endpoint.certificate).During(member.endpoint.name));
  }
  // A node starts despite these, since one client's lapse must not stop it.
  const NodeConfig& config = setup.config;
  std::vector<Path> scoped;
  scoped.reserve(config.scoped_readers.size());
  for (const auto& reader : config.scoped_readers) scoped.push_back(reader.certificate);
  for (const auto* list : {&config.read_certificates, &config.submit_certificates,
                           &config.admin_certificates, &std::as_const(scoped)}) {
    for (const Path& client : *list) {
      TF_ASSIGN(const std::vector<std::string> certificates, LoadCertificates(client));
      for (const std::string& certificate : certificates) {
        TF_TRY(CheckClientCertificate(certificate).During(client.string()));
      }
    }
  }
  return setup;
}

}  // namespace tallyfold
