#include "node/config/ledger_note.h"

#include <fmt/format.h>

#include "base/check.h"
#include "node/config/card_files.h"
#include "protocol/handover_store.h"
#include "replica/voting/pin.h"

namespace tallyfold {
namespace {

Path NotePath(const NodeConfig& config) {
  return SavedCardsOf(config).replace_extension(".opening");
}

std::string NoteOf(const Network& network) {
  return fmt::format("{:016x}\n", network.OpeningMark());
}

std::vector<std::string> FilesWithHandovers(const NodeConfig& config, const Network& network) {
  std::vector<std::string> files;
  if (const Result<News> saved = LoadNews(SavedCardsOf(config));
      saved.ok() && !saved->handovers.empty())
    files.push_back(SavedCardsOf(config));
  const std::unique_ptr<Disk> disk = NewRealDisk();
  if (!config.pin.empty() && network.own->key) {
    const Result<replica::Pin> pin =
        replica::ReadPin(*disk, config.pin, {.ledger_id = network.ledger_id}, *network.own->key);
    if (pin.ok() && pin->first_open_epoch() > Epoch{0}) files.push_back(config.pin);
  }
  if (!config.data_dir.empty()) {
    const ValidatorSet founders = network.cards->chain().founders();
    const Result<StoredHandovers> stored =
        ReadStoredHandovers(*disk, config.data_dir, {founders.ledger, founders.hash});
    if (stored.ok() && !stored->encoded.empty()) files.push_back(config.data_dir);
  }
  const Path given = config.genesis.parent_path() / kCardsFile;
  if (const Result<News> news = LoadNews(given); news.ok() && !news->handovers.empty())
    files.push_back(given);
  return files;
}

}  // namespace

Status CheckLedgerNote(const NodeConfig& config, const Network& network) {
  const Result<std::string> note = ReadLocalFile(NotePath(config));
  if (!note.ok() || *note == NoteOf(network)) return {};
  const std::vector<std::string> files = FilesWithHandovers(config, network);
  if (files.empty()) return {};
  return Error(Code::kMismatch,
               "{} last ran with a genesis of another opening state, and has handovers in {}. "
               "Put that genesis back, or to join a new ledger, move those away and delete {}. "
               "If that genesis was a mistake that no network ran with, delete only that file",
               config.name, fmt::join(files, " and "), NotePath(config).string());
}

Status WriteLedgerNote(const NodeConfig& config, const Network& network) {
  const Result<std::string> note = ReadLocalFile(NotePath(config));
  if (note.ok() && *note == NoteOf(network)) return {};
  return ReplaceFile(NotePath(config), NoteOf(network));
}

}  // namespace tallyfold
