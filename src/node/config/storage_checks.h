#pragma once

// Whether a node's data is where its configuration says. These write nothing.

#include "node/config/network.h"
#include "node/config/node_config.h"

namespace tallyfold {

// Every command that works on a node's files starts with this, so that all give one answer. It is
// kNotFound, with the way back, if a volume is not mounted or a store's folder is gone.
// It is kLocked if a store's folder is another node's, and kNewerFormat for a later release's data.
// It reads through `disk`, which by default is the machine's.
Status CheckStorage(const NodeConfig& config, Disk* disk = nullptr);
// The same, and kMismatch if the data is not of this network's ledger.
Status CheckStorage(const NodeConfig& config, const Network& network, Disk* disk = nullptr);

// kDenied unless this process's user may read and write all of the node's folders and files.
Status CheckStorageIsWritable(const NodeConfig& config);

// For a validator. It fails, with the way out, unless its pin is outside its data, is its own or
// missing or damaged, and can be written by this process's user.
Status CheckPin(const NodeConfig& config, const Network& network);
// The file that holds the member's pin now, which whatever reads or overrides the pin must use. A
// process that began before keys.pin was set has gone on writing beside the key, so a later pin
// there counts instead. It fails if either place cannot be read.
Result<Path> FindPin(const NodeConfig& config, const Network& network);
// It fails, with the way out, if a deployment may have taken the pin's folder away.
Status CheckPinHasPlace(const NodeConfig& config);
// For a start. It moves that file's contents to keys.pin.
Status CarryPinOver(const NodeConfig& config, const Network& network);

// It fails, with the way out, unless this process's user could keep a halt outside data_dir. That
// is a fallback, so a node warns and starts all the same.
Status CheckSecondHaltDirectory(const NodeConfig& config);

// The options that say where the engine's stores are, and no others.
EngineOptions StorePlacesOf(const NodeConfig& config);

}  // namespace tallyfold
