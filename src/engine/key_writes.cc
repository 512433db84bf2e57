// The key's chain names the versions that changed it, and ties each value to the next change's
// digest. Each version's write sets then give the transactions, of which the last must have written
// the chain's value. All of a page's transactions and headers are checked together against the
// newest accumulator root, with the proof that its reader gets too.

#include "engine/key_writes.h"

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.h"
#include "engine/accumulator_nodes.h"
#include "engine/sealing/sealed_reads.h"
#include "merkle/sha256.h"
#include "stores/ledger/version_reader.h"

namespace tallyfold {
namespace {

using Change = Snapshot::Change;

// Finding a place in the chain costs more than reading a few changes too many.
constexpr std::size_t kSpareChanges = 15;
constexpr std::size_t kLeastPartChanges = 2;
constexpr std::uint64_t kPartReadingBytes = 640 << 10;  // Enough for pieces of the usual size.
constexpr std::size_t kLotChanges = 256;

// Fills one page, from the newest write down.
class Walk {
 public:
  Walk(const View& view, const Header& newest, std::string_view key,
       const Snapshot::WritesQuery& query)
      : view_(view), newest_(newest), key_(key), query_(query), nodes_(view, newest) {}

  Result<Snapshot::WritesPage> Run() && {
    if (query_.before && query_.before->version < unread_end_) {
      const auto [version, index] = *query_.before;
      unread_end_ = index == 0 ? version : Next(version);
    }
    // A gap ends the history as the floor does.
    floor_ = view_.FloorAt(Previous(std::max(unread_end_, Version{1})));
    // Version 0 has no transactions.
    const Version oldest = std::max(query_.since, Version{1});
    while (!full_ && !page_.first) {
      if (unread_end_ <= oldest) {
        page_.first = query_.since;
      } else if (unread_end_ > floor_ && !lacks_records_) {
        TF_TRY(ReadLogged(Previous(unread_end_), oldest));
      } else if (ReachedFloor()) {
        page_.first = unread_end_;
      } else {
        return Error(Code::kPruned, "this node does not hold the transactions of version {}",
                     Number(Previous(unread_end_)));
      }
    }
    TF_TRY(Prove());
    return std::move(page_);
  }

 private:
  // Whether the query began within the history that has now run out.
  bool ReachedFloor() const {
    return unread_end_ >= floor_ && unread_end_ <= newest_.version &&
           (!query_.before || unread_end_ <= query_.before->version);
  }

  // Takes a lot of changes from the chain.
  Status ReadLogged(Version from, Version oldest) {
    StoreSet& stores = *view_.stores;
    Version floor = view_.PartAt(from).first;
    // The state knows what the key held at its floor, but not whether that version wrote it.
    if (from == floor) return ReadVersion(floor, nullptr);
    const std::size_t lot =
        std::min(NextLot() + kSpareChanges, std::max<std::size_t>(query_.limit - count_, 1));
    TF_ASSIGN(std::vector<Change> changes, ChangesFrom(stores, from, lot, floor));
    const Version lowest = std::max(Next(floor), oldest);
    const bool may_go_on =
        changes.size() == lot || (places_ != nullptr && places_->size() >= SealedReads::kLotPlaces);
    const bool is_last =
        std::erase_if(changes, [&](const Change& change) { return change.version < lowest; }) > 0 ||
        changes.empty() || !may_go_on;
    for (std::span<const Change> rest = changes; !rest.empty() && !full_;) {
      const std::size_t count = std::min(NextLot(), rest.size());
      TF_TRY(ReadInParts(rest.first(count)));
      rest = rest.subspan(count);
    }
    if (!full_ && is_last) unread_end_ = lowest;
    return {};
  }

  // Sealed tables hold a key's writes side by side, and were proved when they were written.
  // A chain is followed only until they take over, and `floor` is raised to that version.
  Result<std::vector<Change>> ChangesFrom(StoreSet& stores, Version from, std::size_t lot,
                                          Version& floor) {
    places_.reset();
    const auto places = std::make_shared<std::vector<Snapshot::Place>>();
    SealedReads files(view_, from);
    if (auto sealed = files.Changes(key_hash_, lot, query_.since, places.get())) {
      places_ = places;
      return *std::move(sealed);
    }
    TF_ASSIGN(floor, files.EndOfChains(key_hash_));
    TF_ASSIGN(std::vector<Change> changes,
              stores.Watch(stores.state().Changes(from, key_hash_, lot, floor)));
    if (!std::exchange(started_, true)) TF_TRY(CheckStart(stores, from, changes));
    return changes;
  }

  // About as many versions as the page has room for, if they are like those in it.
  std::size_t NextLot() const {
    if (count_ == 0) return 1;
    const double filled =
        std::max(static_cast<double>(count_) / static_cast<double>(query_.limit),
                 static_cast<double>(bytes_) / static_cast<double>(query_.limit_bytes));
    const auto versions = static_cast<double>(page_.versions.size());
    return static_cast<std::size_t>(
        std::clamp<double>(versions / filled - versions, 1, kLotChanges));
  }

  Status ReadChanges(std::span<const Change> changes) {
    for (const Change& change : changes) {
      if (!full_) TF_TRY(ReadVersion(change.version, &change.value));
    }
    return {};
  }

  // Each version costs several reads that wait for one another, so threads make small pages of
  // their own. One that fails, needs much memory or does not fit is left to this thread.
  Status ReadInParts(std::span<const Change> changes) {
    const std::size_t count = std::min(query_.threads, changes.size() / kLeastPartChanges);
    if (count < 2) return ReadChanges(changes);
    const auto run = [&](std::size_t part) {
      const std::size_t begin = changes.size() * part / count;
      return changes.subspan(begin, changes.size() * (part + 1) / count - begin);
    };
    Snapshot::WritesQuery query = query_;
    query.limit_bytes = query_.limit_bytes / count * 2;
    query.make_room = [](std::uint64_t bytes) {
      return bytes <= kPartReadingBytes ? Status() : Error(Code::kOverloaded, "a large piece");
    };
    if (query_.make_room) TF_TRY(query_.make_room(count * (query.limit_bytes + kPartReadingBytes)));
    std::vector<std::optional<Walk>> parts(count);
    WorkerPool(view_.stores->site().runtime, "read-helper", count)
        .ForEach(count, [&](std::size_t part) {
          Walk& walk = parts[part].emplace(view_, newest_, key_, query);
          walk.covered_from_.reset();
          walk.places_ = places_;
          if (!walk.ReadChanges(run(part)).ok()) parts[part].reset();
        });
    for (std::size_t part = 0; part < count && !full_; ++part) {
      const bool fits = parts[part] && count_ + parts[part]->count_ <= query_.limit;
      if (!fits) {
        parts.clear();
        return ReadChanges({run(part).begin(), changes.end()});
      }
      TF_TRY(Join(*parts[part]));
    }
    return {};
  }

  Status Join(Walk& part) {
    if (!part.leaves_.empty()) {
      TF_TRY(CoverFrom(part.leaves_.front().index + 1));
      covered_from_ = part.covered_from_;
      unread_end_ = part.unread_end_;
      nodes_.ForgetAbove(unread_end_);
    }
    std::ranges::move(part.page_.versions, std::back_inserter(page_.versions));
    std::ranges::copy(part.page_.between, std::back_inserter(page_.between));
    std::ranges::copy(part.leaves_, std::back_inserter(leaves_));
    count_ += part.count_;
    bytes_ += part.bytes_;
    full_ = part.full_ || ReachedLimit();
    return {};
  }

  bool ReachedLimit() const { return count_ >= query_.limit || bytes_ >= query_.limit_bytes; }

  // No later change vouches for the first one, so the state must still hold its value.
  Status CheckStart(StoreSet& stores, Version from, std::span<const Change> changes) {
    if (!changes.empty() && changes.front().version == from) return {};
    TF_ASSIGN(const std::vector<Value> held,
              stores.Watch(stores.state().GetChecked(from, {&key_hash_, 1})));
    const bool agrees = changes.empty() ? !held[0] : held[0] == changes.front().value;
    return agrees ? Status() : Disagreement(from, "a key's changes do not end with its value");
  }

  // `last_value` is what the chain says that the version left, if it says anything.
  Status ReadVersion(Version version, const Value* last_value) {
    full_ = count_ > 0 && query_.should_end && query_.should_end();
    if (full_) return {};
    const std::span<const Snapshot::Place> places = PlacesIn(version);
    // Without its places, a change is found sooner in the log of write sets.
    if (last_value == nullptr || !places.empty()) {
      if (const auto sealed = nodes_.sealed().Summarise(version)) {
        return ReadSealed(*sealed, last_value == nullptr ? places.first(0) : places, last_value);
      }
    }
    lacks_records_ = nodes_.sealed().LacksRecords(version);
    if (lacks_records_) return {};
    TF_ASSIGN(Ledger* const logs, nodes_.sealed().Logs(version));
    TF_ASSIGN(const AccumulatorLead* const lead, nodes_.Open(version));
    lacks_records_ = !lead->parent;
    if (lacks_records_) {
      return last_value == nullptr ? Status() : Disagreement(version, "a change has no records");
    }
    TF_ASSIGN(VersionReader reader, VersionReader::Open(*logs, version));
    if (query_.make_room) TF_TRY(query_.make_room(reader.memory_bytes()));
    for (std::uint32_t index = EndIn(lead->header, *lead->parent, last_value);
         index-- > 0 && !full_;) {
      TF_ASSIGN(const std::string_view write_set, reader.WriteSet(index));
      TF_ASSIGN(const std::optional<Write> write, LastWriteTo(key_, write_set));
      if (!write) continue;
      if (!Confirms(*write, last_value)) break;
      TF_ASSIGN(const TransactionRecords records, reader.Records(index));
      TF_TRY(Add(lead->header, *lead->parent, index, Value(write->value), records));
    }
    return EndVersion(version, last_value);
  }

  std::span<const Snapshot::Place> PlacesIn(Version version) const {
    if (places_ == nullptr) return {};
    return std::ranges::equal_range(*places_, version, std::greater(), &Snapshot::Place::version);
  }

  // With no places, it looks at every transaction.
  Status ReadSealed(const sealed::RecordsCursor::Summary& summary,
                    std::span<const Snapshot::Place> places, const Value* last_value) {
    const Header& header = summary.end.header;
    if (query_.make_room) {
      TF_TRY(query_.make_room(
          std::max(kPartReadingBytes, nodes_.sealed().LargeTransactionBytes(header.version))));
    }
    const std::uint32_t end = EndIn(header, summary.parent, last_value);
    for (std::size_t i = 0; i < (places.empty() ? end : places.size()) && !full_; ++i) {
      const std::uint32_t index = places.empty() ? end - 1 - i : places[i].index;
      if (index >= end) continue;
      std::optional<StoredTransaction> stored = nodes_.sealed().RecordsOf(header.version, index);
      if (!stored) {
        TF_ASSIGN(Ledger* const logs, nodes_.sealed().Logs(header.version));
        TF_ASSIGN(stored, logs->RecordsOf(header.version, index));
      }
      TF_ASSIGN(const std::optional<Write> write, LastWriteTo(key_, stored->write_set));
      if (!write) continue;
      if (!Confirms(*write, last_value)) break;
      TF_TRY(Add(header, summary.parent, index, Value(write->value),
                 {stored->transaction, stored->outcome, stored->events, stored->write_set}));
    }
    return EndVersion(header.version, last_value);
  }

  // The index at which a version's reading starts. From within it, no last value can be checked.
  std::uint32_t EndIn(const Header& header, const Header& parent, const Value*& last_value) const {
    const auto count =
        static_cast<std::uint32_t>(header.accumulator_size - parent.accumulator_size - 1);
    if (!query_.before || *query_.before >= Snapshot::Place{header.version, count}) return count;
    last_value = nullptr;
    return query_.before->index;
  }

  // The first write that is met must have left the last value, which then needs no more checking.
  static bool Confirms(const Write& write, const Value*& last_value) {
    if (last_value != nullptr && *last_value == write.value) last_value = nullptr;
    return last_value == nullptr;
  }

  Status EndVersion(Version version, const Value* unconfirmed) {
    unread_end_ = version;
    if (unconfirmed == nullptr) return {};
    return Disagreement(version, "a key's change is not in the write sets");
  }

  // Every write enters the page here, wherever it was found.
  Status Add(const Header& header, const Header& parent, std::uint32_t index, Value value,
             const TransactionRecords& records) {
    if (page_.versions.empty() || page_.versions.back().header.version != header.version) {
      const bool is_newest = header.version == newest_.version;
      if (HeaderHash(parent) != header.parent || (is_newest && header != newest_)) {
        return Disagreement(header.version, "the accumulator holds other headers");
      }
      page_.versions.push_back({header, parent, {}});
      bytes_ += 2 * kHeaderBytes;
      if (!is_newest) TF_TRY(AddLeaf({header.accumulator_size, HeaderLeafHash(header)}));
      nodes_.ForgetAbove(header.version);
    }
    TF_TRY(AddLeaf({parent.accumulator_size + 1 + index, TransactionLeafHash(records)}));
    bytes_ += sizeof(Snapshot::KeyWrite) + (value ? value->size() : 0) +
              records.transaction.size() + records.outcome.size() + records.events.size() +
              records.write_set.size();
    page_.versions.back().writes.push_back(
        {index,
         std::move(value),
         {std::string(records.transaction), std::string(records.outcome),
          std::string(records.events), std::string(records.write_set)}});
    ++count_;
    full_ = ReachedLimit();
    return {};
  }

  Status AddLeaf(const PlacedLeaf& leaf) {
    TF_TRY(CoverFrom(leaf.index + 1));
    leaves_.push_back(leaf);
    covered_from_ = leaf.index;
    return {};
  }

  // Adds the subtrees from `begin` up to the last leaf that was added, from right to left.
  Status CoverFrom(std::uint64_t begin) {
    if (!covered_from_) return {};
    if (*covered_from_ < newest_.accumulator_size) TF_TRY(nodes_.StartAt(*covered_from_));
    const std::vector<AccumulatorNode> gap = SubtreesOf(begin, *covered_from_);
    for (auto node = gap.rbegin(); node != gap.rend(); ++node) {
      TF_ASSIGN(page_.between.emplace_back(), nodes_.Node(*node));
    }
    bytes_ += gap.size() * sizeof(Hash);
    return {};
  }

  Status Prove() {
    if (leaves_.empty()) return {};
    TF_TRY(CoverFrom(0));
    std::ranges::reverse(leaves_);
    std::ranges::reverse(page_.between);
    const TreeHead head{newest_.accumulator_size, newest_.accumulator_root};
    if (VerifyLeaves(head, leaves_, page_.between).ok()) return {};
    // A repair needs to know which version is at fault, and these reads report it.
    for (const Snapshot::VersionWrites& each : page_.versions) {
      if (!view_.IsLogged(each.header.version)) continue;
      Ledger& ledger = view_.stores->ledger();
      for (const Snapshot::KeyWrite& write : each.writes) {
        TF_TRY(ledger.RecordsOf(each.header.version, write.index).status());
      }
    }
    return Disagreement(newest_.version, "the accumulator's nodes do not give its root");
  }

  Status Disagreement(Version version, std::string_view what) const {
    return tallyfold::Disagreement(view_, version, what);
  }

  const View& view_;
  const Header& newest_;
  const std::string_view key_;
  const Hash key_hash_ = Sha256(key_);
  const Snapshot::WritesQuery& query_;
  AccumulatorNodes nodes_;
  // Where the last lot of sealed changes was written, newest first.
  std::shared_ptr<const std::vector<Snapshot::Place>> places_;

  Snapshot::WritesPage page_;
  std::vector<PlacedLeaf> leaves_;
  // The proof has all from this leaf on. A part's proof starts only at its own first leaf.
  std::optional<std::uint64_t> covered_from_ = newest_.accumulator_size;
  Version unread_end_ = Next(newest_.version);  // Only versions below it are left to read.
  Version floor_{};
  std::size_t count_ = 0;
  std::size_t bytes_ = 0;
  bool started_ = false;
  bool full_ = false;
  bool lacks_records_ = false;  // The floor was restored without them.
};

}  // namespace

Result<std::optional<Write>> LastWriteTo(std::string_view key, std::string_view write_set) {
  if (write_set.empty() ||
      memmem(write_set.data(), write_set.size(), key.data(), key.size()) == nullptr)
    return std::nullopt;
  TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(write_set));
  const auto write = std::ranges::find(writes.rbegin(), writes.rend(), key, &Write::key);
  return write != writes.rend() ? std::optional(*write) : std::nullopt;
}

Result<Snapshot::WritesPage> ReadKeyWrites(const View& view, const Header& newest,
                                           std::string_view key,
                                           const Snapshot::WritesQuery& query) {
  return Walk(view, newest, key, query).Run();
}

}  // namespace tallyfold
