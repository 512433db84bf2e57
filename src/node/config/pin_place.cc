#include "node/config/pin_place.h"

#include <utility>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

Status MoveFile(Disk& disk, const Path& from, const Path& to) {
  if (from == to || !Exists(from)) return {};
  TF_ASSIGN(const std::string bytes, ReadLocalFile(from));
  TF_TRY(MakeDirectories(to.parent_path()));
  TF_TRY(ReplaceFile(to, bytes));
  // The folder may be read-only by now, and the copy outranks what stays there.
  static_cast<void>(RemoveFile(disk, from));
  return {};
}

// The pin goes last, since its place decides where the others are looked for.
Status MoveFiles(const NodeConfig& from, const NodeConfig& to) {
  const std::unique_ptr<Disk> disk = NewRealDisk();
  TF_ASSIGN(const std::vector<std::string> records, ListFiles(*disk, SecondHaltDirectoryOf(from)));
  for (const std::string& record : records) {
    TF_TRY(MoveFile(*disk, record, SecondHaltDirectoryOf(to) / Path(record).filename()));
  }
  TF_TRY(MoveFile(*disk, SavedCardsOf(from), SavedCardsOf(to)));
  return MoveFile(*disk, from.pin, to.pin);
}

}  // namespace

void PlacePin(const Path& key_as_written, NodeConfig& config) {
  config.pin = AbsolutePath(key_as_written.parent_path()) / key_as_written.filename();
  config.pin += ".pin";
  const NodeConfig former{.name = config.name, .pin = config.signing_key.string() + ".pin"};
  if (former.pin == config.pin || Exists(config.pin)) return;
  if (Exists(former.pin) || (Exists(SavedCardsOf(former)) && !Exists(SavedCardsOf(config)))) {
    config.move_pin_to = std::exchange(config.pin, former.pin);
  }
}

Status MovePin(NodeConfig& config) {
  if (config.move_pin_to.empty()) return {};
  if (const Status moved = MoveFiles(config, {.name = config.name, .pin = config.move_pin_to});
      !moved.ok()) {
    return Error(moved.code(),
                 "the pin and the cards must move beside the signing key's link ({}): let the "
                 "member write there, or set keys.pin to {} if that folder is never replaced",
                 moved.message(), config.pin.string());
  }
  config.pin = std::exchange(config.move_pin_to, {});
  return {};
}

}  // namespace tallyfold
