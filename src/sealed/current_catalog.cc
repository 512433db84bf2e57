#include "sealed/current_catalog.h"

#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {

CurrentCatalog::CurrentCatalog(Catalog catalog)
    : current_(std::make_shared<Catalog>(std::move(catalog))) {}

std::shared_ptr<const Catalog> CurrentCatalog::Pin() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

void CurrentCatalog::Publish(Catalog next) {
  const std::lock_guard lock(mutex_);
  TF_CHECK(next.sequence() > current_->sequence());
  std::erase_if(earlier_, [](const auto& catalog) { return catalog.expired(); });
  earlier_.emplace_back(std::exchange(current_, std::make_shared<Catalog>(std::move(next))));
}

std::vector<ListedFile> CurrentCatalog::Deletable() const {
  const std::lock_guard lock(mutex_);
  std::vector<ListedFile> files(current_->retired().begin(), current_->retired().end());
  for (const std::weak_ptr<const Catalog>& earlier : earlier_) {
    const std::shared_ptr<const Catalog> pinned = earlier.lock();
    if (pinned == nullptr) continue;
    std::erase_if(files, [&](const ListedFile& file) { return pinned->Lists(file); });
  }
  return files;
}

}  // namespace tallyfold::sealed
