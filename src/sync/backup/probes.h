#pragma once

// Finds damage by asking the sources for one small thing at a time. A version fails only if some
// source meets damage and none gives it. Each search gives nothing if it finds none, or cannot
// tell.

#include <optional>
#include <span>

#include "sync/session.h"

namespace tallyfold::backup {

// The first version of the span at which a copy of history stops. The copy has its first version
// already, and needs only that one's header.
std::optional<VersionSpan> FindUnreadable(SyncSession& session, const Header& anchor,
                                          VersionSpan span, bool with_records);

// The versions from the span's first on whose header, records or these chunks cannot be read. The
// anchor is never among them, since a backup can do nothing else but try that.
std::optional<VersionSpan> FindStartless(SyncSession& session, const Header& anchor,
                                         VersionSpan span, std::span<const Prefix> chunks);

}  // namespace tallyfold::backup
