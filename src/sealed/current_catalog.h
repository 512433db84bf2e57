#pragma once

// The catalog that reads use. Each read pins one catalog, and no file that a pinned catalog lists
// may be deleted. Nothing here blocks or does I/O, and any thread may call it.

#include <memory>
#include <mutex>
#include <vector>

#include "sealed/catalog.h"

namespace tallyfold::sealed {

class CurrentCatalog {
 public:
  // Here and in Publish, the catalog must be durable, with both copies of the marker that names it.
  explicit CurrentCatalog(Catalog catalog);

  // The pin lasts as long as any copy of the result.
  std::shared_ptr<const Catalog> Pin() const;
  // `next` is later than the current one, so one thread at a time must make and publish changes.
  void Publish(Catalog next);
  // The retired files that no read can still open.
  std::vector<ListedFile> Deletable() const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Catalog> current_;             // Guarded by mutex_.
  std::vector<std::weak_ptr<const Catalog>> earlier_;  // Guarded by mutex_.
};

}  // namespace tallyfold::sealed
