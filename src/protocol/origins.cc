#include "protocol/origins.h"

#include <algorithm>

#include "protocol/era.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMostTerms = 1024;
constexpr std::size_t kPartBytes = 12;

std::size_t BytesOf(const Origin& origin) {
  constexpr std::size_t kMapEntryBytes = 128;
  return kMapEntryBytes + origin.parts.size() * sizeof(Origin::Part);
}

void Raise(std::map<Term, Version>& certified, Term term, Version version) {
  certified[term] = std::max(certified[term], version);
  if (certified.size() > kMostTerms) certified.erase(certified.begin());
}

}  // namespace

void OriginFacts::Merge(const OriginFacts& more) {
  origins.insert(origins.end(), more.origins.begin(), more.origins.end());
  for (const auto& [term, version] : more.certified) Raise(certified, term, version);
}

void PutOriginFacts(std::string& out, const OriginFacts& facts) {
  PutVarint(out, facts.origins.size());
  for (const Origin& origin : facts.origins) {
    PutVarint(out, Number(origin.term));
    PutVarint(out, Number(origin.version));
    PutByte(out, origin.inherited_from.has_value());
    if (origin.inherited_from) PutVarint(out, Number(*origin.inherited_from));
    PutVarint(out, origin.parts.size());
    for (const Origin::Part& part : origin.parts) {
      PutFixed32(out, part.first_index);
      PutFixed64(out, static_cast<std::uint64_t>(part.request));
    }
  }
  PutVarint(out, facts.certified.size());
  for (const auto& [term, version] : facts.certified) {
    PutVarint(out, Number(term));
    PutVarint(out, Number(version));
  }
}

OriginFacts ReadOriginFacts(Reader& reader) {
  OriginFacts facts;
  for (std::size_t left = reader.ReadCount(); left > 0 && reader.ok(); --left) {
    Origin& origin =
        facts.origins.emplace_back(Origin{Term{reader.ReadVarint()}, Version{reader.ReadVarint()}});
    if (reader.ReadBool()) origin.inherited_from = Term{reader.ReadVarint()};
    origin.parts.resize(reader.ReadCount(kPartBytes));
    for (Origin::Part& part : origin.parts) {
      part = {reader.ReadFixed32(), RequestId{reader.ReadFixed64()}};
    }
  }
  for (std::size_t left = reader.ReadCount(); left > 0 && reader.ok(); --left) {
    const Term term{reader.ReadVarint()};
    if (!facts.certified.empty() && facts.certified.rbegin()->first >= term) reader.Fail();
    facts.certified[term] = Version{reader.ReadVarint()};
  }
  return facts;
}

void Origins::Learn(const OriginFacts& facts) {
  for (const Origin& origin : facts.origins) {
    if (!known_.try_emplace({origin.version, origin.term}, Known{origin}).second) continue;
    first_unlogged_ = std::min(first_unlogged_, origin.version);
    for (bytes_ += BytesOf(origin); bytes_ > limit_bytes_; known_.erase(known_.begin())) {
      bytes_ -= BytesOf(known_.begin()->second.origin);
    }
  }
  for (const auto& [term, version] : facts.certified) NoteCertified(term, version);
}

void Origins::NoteCertified(Term term, Version version) {
  if (const auto known = certified_.find(term);
      known != certified_.end() && known->second >= version) {
    return;
  }
  Raise(certified_, term, version);
  Raise(unlogged_certified_, term, version);
}

void Origins::NoteCommitted(Term term, Version version) {
  committed_by_era_[EraOf(term)] = version;
}

void Origins::ForgetAbove(Term term) {
  std::erase_if(known_, [&](const auto& entry) {
    const Origin& origin = entry.second.origin;
    if (origin.term > term) bytes_ -= BytesOf(origin);
    return origin.term > term;
  });
  for (auto* const by_term : {&certified_, &unlogged_certified_}) {
    by_term->erase(by_term->upper_bound(term), by_term->end());
  }
}

bool Origins::IsCertified(Term term, Version version) const {
  const auto found = certified_.find(term);
  if (found == certified_.end() || found->second < version) return false;
  if (term >= fence_.term) return true;
  const auto own = committed_by_era_.find(EraOf(term));
  return own != committed_by_era_.end() && own->second >= version && !fence_.Voids(version, term);
}

std::optional<RequestId> Origins::RequestOf(Version version, std::uint32_t index) const {
  for (auto known = known_.lower_bound({version, Term{0}});
       known != known_.end() && known->first.first == version; ++known) {
    const Origin& origin = known->second.origin;
    const Origin* const cut = IsCertified(origin.term, version) ? FirstCut(origin) : nullptr;
    if (cut == nullptr) continue;
    const auto next = std::ranges::upper_bound(cut->parts, index, {}, &Origin::Part::first_index);
    if (next != cut->parts.begin()) return std::prev(next)->request;
  }
  return std::nullopt;
}

OriginFacts Origins::FactsAbout(Version version) const {
  OriginFacts facts;
  for (auto known = known_.lower_bound({version, Term{0}});
       known != known_.end() && known->first.first == version; ++known) {
    facts.origins.push_back(known->second.origin);
  }
  for (const auto& [term, highest] : certified_) {
    if (highest >= version) facts.certified[term] = highest;
  }
  return facts;
}

Origins Origins::Weigh(const OriginFacts& facts) const {
  Origins told(SIZE_MAX);
  told.fence_ = fence_;
  told.committed_by_era_ = committed_by_era_;
  told.Learn(facts);
  return told;
}

OriginFacts Origins::TakeUnlogged(bool everything) {
  OriginFacts facts{.certified = std::exchange(unlogged_certified_, {})};
  if (everything) facts.certified = certified_;
  const Version first = std::exchange(first_unlogged_, Version{UINT64_MAX});
  for (auto known = everything ? known_.begin() : known_.lower_bound({first, Term{0}});
       known != known_.end(); ++known) {
    const bool was_logged = std::exchange(known->second.logged, true);
    if (everything || !was_logged) facts.origins.push_back(known->second.origin);
  }
  return facts;
}

// Terms fall along the way, which ends it.
const Origin* Origins::FirstCut(const Origin& origin) const {
  const Origin* step = &origin;
  while (step->inherited_from) {
    const auto earlier = known_.find({origin.version, *step->inherited_from});
    if (earlier == known_.end() || *step->inherited_from >= step->term) return nullptr;
    step = &earlier->second.origin;
  }
  return step;
}

}  // namespace tallyfold
