#include "engine/history/landmarks.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <mutex>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "engine/accumulator_nodes.h"
#include "engine/history/range_starts.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold {
namespace {

constexpr std::uint32_t kFormat = 1;

// A density is the number of landmarks for each doubling of their distance from the floor.
constexpr std::uint64_t kLeastDensity = 16;
constexpr std::uint64_t kMostNodes = 1 << 14;
// Reading a landmark may hash its whole version, so large blocks get fewer.
constexpr std::uint64_t kMostLeavesPerDoubling = 1 << 18;

constexpr Duration kReplyTime = std::chrono::milliseconds(200);

std::uint64_t DensityBelow(const Header& floor) {
  const std::uint64_t versions = Number(floor.version);
  const std::uint64_t leaves = std::max<std::uint64_t>(floor.accumulator_size / versions, 1);
  const auto count_nodes = [&](std::uint64_t density) {
    std::uint64_t nodes = std::min(versions, 2 * density) * std::bit_width(leaves);
    for (std::uint64_t stride = 2; stride <= versions / density; stride *= 2)
      nodes += density * std::bit_width(leaves * stride);
    return nodes;
  };
  std::uint64_t density = kLeastDensity;
  while (2 * density <= kMostLeavesPerDoubling / leaves && count_nodes(2 * density) <= kMostNodes)
    density *= 2;
  return density;
}

std::uint64_t EndOf(AccumulatorNode node) { return (node.index + 1) << node.level; }

// The nodes that follow those of the landmarks so far: up to the next one's leaf, or else the end.
std::vector<AccumulatorNode> NextNodes(const Landmarks& so_far, const Landmark* next) {
  const std::uint64_t begin = so_far.marks.empty() ? 0 : so_far.marks.back().leaf_index + 1;
  if (next == nullptr) return SubtreesOf(begin, so_far.anchor.accumulator_size);
  std::vector<AccumulatorNode> nodes = SubtreesOf(begin, next->leaf_index);
  nodes.push_back({.level = 0, .index = next->leaf_index});
  return nodes;
}

// A failure changes nothing.
Status AddNodes(Landmarks& landmarks, const Landmark* next, const NodeSource& source) {
  std::map<AccumulatorNode, Hash> added;
  for (const AccumulatorNode node : NextNodes(landmarks, next)) {
    TF_ASSIGN(added[node], source(node));
  }
  landmarks.nodes.merge(added);
  return {};
}

Status Add(Landmarks& landmarks, const Landmark& next, const NodeSource& source) {
  const Landmark* const last = landmarks.marks.empty() ? nullptr : &landmarks.marks.back();
  if (next.leaf_index >= landmarks.anchor.accumulator_size ||
      (last != nullptr && (next.leaf_index <= last->leaf_index || next.version <= last->version))) {
    return Error(Code::kCorrupt, "the landmarks are out of order");
  }
  TF_TRY(AddNodes(landmarks, &next, source));
  landmarks.marks.push_back(next);
  return {};
}

Status Finish(Landmarks& landmarks, const NodeSource& source) {
  TF_TRY(AddNodes(landmarks, nullptr, source));
  TF_ASSIGN(const Frontier frontier, FrontierAt(landmarks.anchor.accumulator_size,
                                                std::bind_front(&Landmarks::Node, &landmarks)));
  if (frontier.Root() == landmarks.anchor.accumulator_root) return {};
  return Error(Code::kCorrupt, "the landmarks do not lead to version {}",
               Number(landmarks.anchor.version));
}

// A search of the log for each version would let pruning fall behind on a slow disk, so consecutive
// ones are scanned.
class LandmarkReader {
 public:
  LandmarkReader(const View& view, const Landmarks& kept, const Header& anchor)
      : view_(view), kept_(kept), stored_(view, anchor) {}

  Result<Landmark> GoTo(Version version) {
    stored_.ForgetAbove(Version{0});
    if (view_.IsLogged(version) && Scan(Next(version)).ok())
      return Landmark{version, frames_.back().lead().start.size()};
    frames_.clear();
    TF_ASSIGN(const VersionSummary summary, SummaryAt(view_, version));
    TF_TRY(stored_.StartAt(summary.header.accumulator_size));
    return Landmark{version, summary.header.accumulator_size};
  }

  Result<Hash> Node(AccumulatorNode node) {
    for (const AccumulatorFrame& frame : frames_) {
      if (frame.Holds(node)) return frame.Node(node);
    }
    if (EndOf(node) <= kept_.anchor.accumulator_size) {
      if (Result<Hash> hash = kept_.Node(node); hash.ok()) return hash;
    }
    return stored_.Node(node);
  }

 private:
  Status Scan(Version version) {
    constexpr std::size_t kReadBytes = 64 << 10;
    if (frames_.empty() || Next(frames_.back().lead().header.version) != version) {
      const Log& log = *view_.stores->ledger().store(LedgerPart::kAccumulator).commit_log();
      TF_ASSIGN(const FrameInfo found, log.Find(version));
      scanner_.emplace(log, found.position, kReadBytes);
    }
    TF_ASSIGN(std::optional<Frame> logged, scanner_->Next());
    if (!logged || logged->info.version() != version)
      return Error(Code::kCorrupt, "the accumulator lacks version {}", Number(version));
    const auto payload = std::make_shared<const std::string>(std::move(logged->payload));
    const auto read = [payload](std::uint64_t offset, std::size_t length) {
      return ReaderOf(*payload)(offset, length);
    };
    TF_ASSIGN(AccumulatorFrame frame, AccumulatorFrame::Open(read));
    frames_.push_back(std::move(frame));
    if (frames_.size() > 2) frames_.pop_front();
    return {};
  }

  const View& view_;
  const Landmarks& kept_;
  AccumulatorNodes stored_;
  std::optional<LogScanner> scanner_;
  std::deque<AccumulatorFrame> frames_;  // The last two that it scanned.
};

// What is left if the versions from the floor on have been given up.
Landmarks Below(const View& view, const Landmarks& kept, const Header& anchor) {
  Landmarks older{kept.anchor};
  const NodeSource source = std::bind_front(&Landmarks::Node, &kept);
  for (const Landmark& mark : kept.marks) {
    if (mark.version >= view.floor() || !Add(older, mark, source).ok()) break;
  }
  // The last one's path also needs the nodes between it and the floor.
  AccumulatorNodes stored(view, anchor);
  for (const AccumulatorNode node : NextNodes(older, nullptr)) {
    if (EndOf(node) > anchor.accumulator_size || stored.Node(node).ok()) continue;
    if (const Result<Hash> hash = kept.Node(node); hash.ok()) older.nodes.emplace(node, *hash);
  }
  return older;
}

// All of `newer`, and those of `older` that come before them.
Result<Landmarks> Join(const Landmarks& older, const Landmarks& newer) {
  const NodeSource source = [&](AccumulatorNode node) {
    Result<Hash> hash = newer.Node(node);
    return hash.ok() ? hash : older.Node(node);
  };
  Landmarks both{newer.anchor};
  for (const Landmark& mark : older.marks) {
    if (newer.marks.empty() || mark.version >= newer.marks.front().version) break;
    TF_TRY(Add(both, mark, source));
  }
  for (const Landmark& mark : newer.marks) TF_TRY(Add(both, mark, source));
  TF_TRY(Finish(both, source));
  return both;
}

enum class Thinning : std::uint8_t { kNone, kByAge };

// `admit` comes before each version's reading, and its error counts as that reading's.
Result<Landmarks> Extend(const View& view, const Landmarks& kept, Version floor, Version anchor,
                         Thinning thinning, const std::function<Status()>& admit) {
  TF_ASSIGN(const VersionSummary summary, SummaryAt(view, anchor));
  Landmarks next{summary.header};
  LandmarkReader reader(view, kept, next.anchor);
  const NodeSource source = std::bind_front(&LandmarkReader::Node, &reader);
  TF_ASSIGN(const VersionSummary lowest, SummaryAt(view, floor));
  const std::vector<Version> chosen = ChooseLandmarks(lowest.header);
  for (const Landmark& mark : kept.marks) {
    if (thinning == Thinning::kByAge && !std::ranges::binary_search(chosen, mark.version)) continue;
    if (const Status added = Add(next, mark, source); !IsLostForGood(added)) TF_TRY(added);
  }
  const auto add = [&](Version version) -> Status {
    TF_TRY(admit());
    const std::lock_guard turn(view.stores->sealed().read_turns());
    TF_ASSIGN(const Landmark mark, reader.GoTo(version));
    return Add(next, mark, source);
  };
  for (const Version version : chosen) {
    if ((!next.marks.empty() && version <= next.marks.back().version) || !view.Holds(version))
      continue;
    if (const Status added = add(version); !IsLostForGood(added)) TF_TRY(added);
  }
  const Status finished = Finish(next, source);
  if (IsLostForGood(finished) && !kept.nodes.empty()) {
    const Landmarks older = Below(view, kept, next.anchor);
    return Extend(view, older.nodes.size() < kept.nodes.size() ? older : Landmarks(), floor, anchor,
                  thinning, admit);
  }
  TF_TRY(finished);
  return next;
}

}  // namespace

Result<Landmarks> Landmarks::Decode(std::string_view bytes) {
  Reader reader(bytes);
  if (reader.ReadFixed32() != kFormat) reader.Fail();
  Landmarks landmarks;
  TF_ASSIGN(landmarks.anchor, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
  const NodeSource next = [&](AccumulatorNode) -> Result<Hash> { return reader.ReadHash(); };
  for (std::size_t left = reader.ReadCount(sizeof(Hash)); left > 0 && reader.ok(); --left) {
    const Landmark mark{Version{reader.ReadVarint()}, reader.ReadVarint()};
    TF_TRY(Add(landmarks, mark, next));
  }
  TF_TRY(Finish(landmarks, next));
  TF_TRY(reader.Finish("landmarks"));
  return landmarks;
}

std::string Landmarks::Encode() const {
  std::string out;
  PutFixed32(out, kFormat);
  out += EncodeHeader(anchor);
  PutVarint(out, marks.size());
  Landmarks written{anchor};
  for (const Landmark& mark : marks) {
    PutVarint(out, Number(mark.version));
    PutVarint(out, mark.leaf_index);
    for (const AccumulatorNode node : NextNodes(written, &mark)) PutHash(out, nodes.at(node));
    written.marks = {mark};
  }
  for (const AccumulatorNode node : NextNodes(written, nullptr)) PutHash(out, nodes.at(node));
  return out;
}

Result<Hash> Landmarks::Node(AccumulatorNode node) const {
  if (const auto kept = nodes.find(node); kept != nodes.end()) return kept->second;
  if (node.level == 0) return Error(Code::kPruned, "no landmark has leaf {}", node.index);
  TF_ASSIGN(const Hash left, Node({node.level - 1, 2 * node.index}));
  TF_ASSIGN(const Hash right, Node({node.level - 1, 2 * node.index + 1}));
  return AccumulatorRoot(std::array{left, right});
}

Result<std::vector<Hash>> Landmarks::PathOf(std::uint64_t leaf_index) const {
  return ProveInclusion(leaf_index, anchor.accumulator_size,
                        std::bind_front(&Landmarks::Node, this));
}

// Strides are powers of two, so a later floor's landmarks are among an earlier one's.
std::vector<Version> ChooseLandmarks(const Header& floor) {
  std::vector<Version> chosen;
  const std::uint64_t end = Number(floor.version);
  const std::uint64_t density = end > 0 ? DensityBelow(floor) : kLeastDensity;
  for (std::uint64_t version = 0; version < end;) {
    chosen.push_back(Version{version});
    version += std::max<std::uint64_t>(std::bit_floor((end - version) / density), 1);
  }
  return chosen;
}

Result<Landmarks> ReadLandmarks(Disk& disk, const std::string& directory) {
  const Result<std::string> bytes = ReadCheckedFile(disk, JoinPath(directory, kLandmarksName));
  Result<Landmarks> kept = bytes.ok() ? Landmarks::Decode(*bytes) : bytes.status();
  return IsLostForGood(kept.status()) ? Landmarks() : std::move(kept);
}

Status WriteLandmarks(Disk& disk, const std::string& directory, const Landmarks& landmarks) {
  const std::string path = JoinPath(directory, kLandmarksName);
  Status written = WriteCheckedFile(disk, path, landmarks.Encode());
  if (written.code() == Code::kDiskFull) TF_TRY(RemoveFile(disk, DraftOf(path)));
  return written;
}

Status AdoptLandmarks(Disk& disk, const std::string& directory, const Landmarks& theirs) {
  const Result<Landmarks> own = ReadLandmarks(disk, directory);
  const Result<Landmarks> both = own.ok() ? Join(*own, theirs) : own;
  return WriteLandmarks(disk, directory, both.ok() ? *both : theirs);
}

Result<Landmarks> MoveAnchor(const View& view, const Landmarks& kept, Version anchor) {
  if (!view.Holds(anchor)) {
    bool is_given_up = kept.anchor.version > view.marker->version();
    if (view.Holds(kept.anchor.version)) {
      const Result<VersionSummary> own = SummaryAt(view, kept.anchor.version);
      is_given_up = own.ok() && own->header != kept.anchor;
    }
    if (kept.marks.empty() || !is_given_up) return kept;
    anchor = view.marker->floor;
  }
  Runtime& runtime = view.stores->site().runtime;
  const Time deadline = runtime.Now() + kReplyTime;
  return Extend(view, kept, anchor, anchor, Thinning::kNone, [&] {
    return runtime.Now() < deadline ? Status() : Error(Code::kPruned, "there is no time for more");
  });
}

Result<Landmarks> LandmarksBelow(const View& view, const Landmarks& kept, Version floor,
                                 const std::function<bool()>& is_stopped) {
  return Extend(view, kept, floor, view.marker->version(), Thinning::kByAge, [&] {
    return is_stopped() ? Error(Code::kCancelled, "reading landmarks was stopped") : Status();
  });
}

Status KeepLandmarksForRepair(const Site& site, const View& view, Version floor) {
  const EngineOptions& options = site.options;
  TF_ASSIGN(const Landmarks kept, ReadLandmarks(site.disk, options.directory));
  const auto is_stopped = [&] { return options.should_stop && options.should_stop(); };
  TF_ASSIGN(const Landmarks next, LandmarksBelow(view, kept, floor, is_stopped));
  if (next.marks.empty() || (!kept.marks.empty() && kept.marks[0].version < next.marks[0].version))
    return {};
  return WriteLandmarks(site.disk, options.directory, next);
}

// A header stands for all the versions before it, so those that the two share come first.
Result<std::optional<Header>> NewestLandmarkIn(const View& view, const OlderRange& range,
                                               const Landmarks& landmarks) {
  const std::shared_ptr<const sealed::Catalog> catalog = view.stores->sealed().catalog().Pin();
  const sealed::Workshop workshop = view.stores->sealed().WorkshopOn(view.stores->site().disk);
  auto low = std::ranges::lower_bound(landmarks.marks, range.first, {}, &Landmark::version);
  auto high = std::ranges::upper_bound(landmarks.marks, range.last, {}, &Landmark::version);
  std::optional<Header> newest;
  // The last is the likeliest, and damage to earlier records must not hide it.
  for (bool is_first = true; low < high; is_first = false) {
    const auto mark = is_first ? std::prev(high) : low + (high - low) / 2;
    const auto own = BoundaryIn(workshop, catalog->Part(range.id), mark->version);
    if (!IsSealedDamage(own.status())) TF_TRY(own.status());
    if (own.ok() && HeaderLeafHash(own->header) == landmarks.nodes.at({0, mark->leaf_index})) {
      newest = own->header;
      low = std::next(mark);
    } else {
      high = mark;
    }
  }
  return newest;
}

}  // namespace tallyfold
