#include "agreement_model/search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <vector>

#include "base/check.h"

namespace tallyfold::agreement_model {
namespace {

// From the hash of each state that was reached to that of the one before it.
using Parents = absl::flat_hash_map<std::uint64_t, std::uint64_t>;

std::uint64_t HashOf(const Model& model, State state) {
  std::sort(state.validators.begin(), state.validators.begin() + model.options().validators,
            [](const Validator& one, const Validator& other) {
              return std::memcmp(&one, &other, sizeof(Validator)) < 0;
            });
  return absl::HashOf(std::string_view(reinterpret_cast<const char*>(&state), sizeof(state)));
}

std::string ScheduleTo(const Model& model, const Parents& parents, std::uint64_t last) {
  std::vector<std::uint64_t> path;
  for (std::uint64_t hash = last; parents.at(hash) != hash; hash = parents.at(hash)) {
    path.push_back(hash);
  }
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

Finding Search(const Model& model) {
  std::deque<State> queue = {model.Initial()};
  const std::uint64_t first = HashOf(model, queue.front());
  Parents parents = {{first, first}};
  for (; !queue.empty(); queue.pop_front()) {
    const State state = queue.front();
    const std::uint64_t from = HashOf(model, state);
    for (const Step& step : model.steps()) {
      State next = state;
      if (!model.Apply(next, step)) continue;
      const std::uint64_t hash = HashOf(model, next);
      if (!parents.try_emplace(hash, from).second) continue;
      if (next.violation != Violation::kNone) {
        return {next.violation, ScheduleTo(model, parents, hash), parents.size()};
      }
      queue.push_back(next);
    }
  }
  return {.states = parents.size()};
}

Violation Play(const Model& model, const std::string& schedule) {
  State state = model.Initial();
  for (const auto text : absl::StrSplit(schedule, ';', absl::SkipWhitespace())) {
    const std::string name(absl::StripAsciiWhitespace(text));
    const auto step = std::ranges::find(model.steps(), name, Describe);
    TF_CHECK(step != model.steps().end());
    if (State next = state; model.Apply(next, *step)) state = next;
  }
  return state.violation;
}

}  // namespace tallyfold::agreement_model
