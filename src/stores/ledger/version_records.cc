#include "base/check.h"
#include "base/coding.h"
#include "stores/ledger/ledger_version.h"
#include "tallyfold/block.h"

namespace tallyfold {

std::string EncodeVersionRecords(const VersionRecords& version) {
  std::string out = EncodeHeader(version.header) + EncodeHeader(version.parent);
  // Growing would copy the records. The spare room is for the peaks, and for a path in front.
  out.reserve(RecordsBytes(version.records) + (8 << 10));
  PutVarint(out, version.parent_frontier.size());
  for (const Hash& peak : version.parent_frontier) PutHash(out, peak);
  PutByteList(out, version.records.transactions);
  PutByteList(out, version.records.outcomes);
  PutByteList(out, version.records.events);
  PutByteList(out, version.records.write_sets);
  return out;
}

Result<VersionRecords> DecodeVersionRecords(std::string_view bytes) {
  Reader reader(bytes);
  VersionRecords version;
  TF_ASSIGN(version.header, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
  TF_ASSIGN(version.parent, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
  version.parent_frontier.resize(reader.ReadCount(sizeof(Hash)));
  for (Hash& peak : version.parent_frontier) peak = reader.ReadHash();
  version.records = {.transactions = reader.ReadByteList(),
                     .outcomes = reader.ReadByteList(),
                     .events = reader.ReadByteList(),
                     .write_sets = reader.ReadByteList()};
  TF_TRY(reader.Finish("a version's records"));
  return version;
}

Status CheckVersionRecords(const VersionRecords& version) {
  return LedgerVersion::Checked(version).status();
}

}  // namespace tallyfold
