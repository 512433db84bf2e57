#include "agreement_model/search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <cstring>
#include <deque>
#include <vector>

#include "agreement_model/progress.h"
#include "base/check.h"

namespace tallyfold::agreement_model {
namespace {

// From the hash of each state that was reached to that of the one before it.
using Parents = absl::flat_hash_map<std::uint64_t, std::uint64_t>;

// States are mostly zeros, so each waits as a map of its other bytes, followed by those.
class Queue {
 public:
  bool empty() const { return maps_.empty(); }

  void Push(const State& state) {
    const auto bytes = std::bit_cast<Bytes>(state);
    auto& map = maps_.emplace_back();
    for (std::size_t i = 0; i < bytes.size(); ++i) {
      if (bytes[i] == 0) continue;
      map[i] = true;
      values_.push_back(bytes[i]);
    }
  }

  State Pop() {
    Bytes bytes{};
    for (std::size_t i = 0; i < bytes.size(); ++i) {
      if (!maps_.front()[i]) continue;
      bytes[i] = values_.front();
      values_.pop_front();
    }
    maps_.pop_front();
    return std::bit_cast<State>(bytes);
  }

 private:
  using Bytes = std::array<std::uint8_t, sizeof(State)>;

  std::deque<std::bitset<sizeof(State)>> maps_;
  std::deque<std::uint8_t> values_;
};

std::uint64_t HashOf(const Model& model, State state) {
  std::sort(state.validators.begin(), state.validators.begin() + model.options().validators,
            [](const Validator& one, const Validator& other) {
              return std::memcmp(&one, &other, sizeof(Validator)) < 0;
            });
  return absl::HashOf(std::string_view(reinterpret_cast<const char*>(&state), sizeof(state)));
}

// The last state comes first, and the initial one is left out.
std::vector<std::uint64_t> PathTo(const Parents& parents, std::uint64_t last) {
  std::vector<std::uint64_t> path;
  for (std::uint64_t hash = last; parents.at(hash) != hash; hash = parents.at(hash)) {
    path.push_back(hash);
  }
  return path;
}

std::string ScheduleTo(const Model& model, const Parents& parents, std::uint64_t last) {
  std::vector<std::uint64_t> path = PathTo(parents, last);
  std::vector<std::string> names;
  for (State state = model.Initial(); !path.empty(); path.pop_back()) {
    State next;
    const auto step = std::ranges::find_if(model.steps(), [&](const Step& candidate) {
      next = state;
      return model.Apply(next, candidate) && HashOf(model, next) == path.back();
    });
    names.push_back(Describe(*step));
    state = next;
  }
  return fmt::format("{}", fmt::join(names, "; "));
}

}  // namespace

Finding Search(const Model& model, std::optional<std::uint64_t> most_states) {
  Queue queue;
  queue.Push(model.Initial());
  const std::uint64_t first = HashOf(model, model.Initial());
  Parents parents = {{first, first}};
  Progress progress(model);
  Finding finding;
  while (!queue.empty() && finding.violation == Violation::kNone) {
    const State state = queue.Pop();
    const std::uint64_t from = HashOf(model, state);
    if (most_states && parents.size() > *most_states) {
      finding.bounded_at = static_cast<int>(PathTo(parents, from).size());
      break;
    }
    finding.certified = std::max<int>(finding.certified, state.certified);
    finding.acknowledged = std::max<int>(finding.acknowledged, state.acknowledged);
    for (const Step& step : model.steps()) {
      State next = state;
      if (!model.Apply(next, step)) continue;
      const std::uint64_t hash = HashOf(model, next);
      if (!parents.try_emplace(hash, from).second) continue;
      finding.violation = progress.Judge(next);
      if (finding.violation != Violation::kNone) {
        finding.schedule = ScheduleTo(model, parents, hash);
        break;
      }
      queue.Push(next);
    }
  }
  finding.states = parents.size();
  return finding;
}

Violation Play(const Model& model, const std::string& schedule) {
  State state = model.Initial();
  for (const auto text : absl::StrSplit(schedule, ';', absl::SkipWhitespace())) {
    const std::string name(absl::StripAsciiWhitespace(text));
    const auto step = std::ranges::find(model.steps(), name, Describe);
    TF_CHECK(step != model.steps().end());
    if (State next = state; model.Apply(next, *step)) state = next;
  }
  return Progress(model).Judge(state);
}

}  // namespace tallyfold::agreement_model
