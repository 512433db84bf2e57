// Searches the model of agreement, and prints a shortest schedule to any violation.
//
//   check_agreement [validators=N] [terms=N] [versions=N] [healers=N] [lost=N] [images] [restarts]
//                   [extra] [begun] [forks-only] [fences] [twin] [superseded]
//                   [settled] [follower] [pins] [unpinned=N] [losses=N] [without=CLAUSE]
//
// model.h says what each means. Raising several bounds at once will not finish.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>
#include <span>
#include <string>
#include <utility>

#include "agreement_model/search.h"

namespace tallyfold::agreement_model {
namespace {

// Returns false for an argument that it does not know.
bool Parse(const std::string& argument, Options& options) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(argument, '=');
  const auto& [name, text] = parts;
  if (name == "without") return (options.without = ClauseNamed(text)).has_value();

  const std::map<std::string_view, bool*> flags = {{"images", &options.images},
                                                   {"restarts", &options.restarts},
                                                   {"extra", &options.extra},
                                                   {"begun", &options.begun},
                                                   {"fences", &options.fences},
                                                   {"twin", &options.twin},
                                                   {"superseded", &options.superseded},
                                                   {"forks-only", &options.forks_only},
                                                   {"settled", &options.settled},
                                                   {"follower", &options.follower},
                                                   {"pins", &options.pins}};
  if (const auto flag = flags.find(argument); flag != flags.end()) return *flag->second = true;

  int number = 0;
  if (!absl::SimpleAtoi(text, &number) || number < 1) return false;
  if (name == "losses") return (options.losses = number).has_value();
  if (name == "lost") return (options.lost = number).has_value();
  const std::map<std::string_view, std::pair<int*, int>> bounds = {
      {"validators", {&options.validators, kMostValidators}},
      {"unpinned", {&options.unpinned, kMostValidators}},
      {"terms", {&options.terms, kMostTerms}},
      {"versions", {&options.versions, kMostVersions}},
      {"healers", {&options.healers, kMostHealers}}};
  const auto bound = bounds.find(name);
  if (bound == bounds.end() || number > bound->second.second) return false;
  *bound->second.first = number;
  return true;
}

int Main(std::span<char*> arguments) {
  Options options;
  for (const char* const argument : arguments) {
    if (Parse(argument, options)) continue;
    fmt::print(stderr, "{} is unknown or out of range. The clauses are: {}\n", argument,
               fmt::join(ClauseNames(), ", "));
    return 2;
  }
  options.twin = options.twin || options.superseded;
  options.begun = options.begun || options.settled;
  options.forks_only = options.forks_only || options.twin;
  const Finding finding = Search(Model(options));
  fmt::print("{} in {} states\n", ViolationName(finding.violation), finding.states);
  if (finding.violation == Violation::kNone) return 0;
  fmt::print("{}\n", finding.schedule);
  return 1;
}

}  // namespace
}  // namespace tallyfold::agreement_model

int main(int argc, char** argv) {
  return tallyfold::agreement_model::Main({argv + 1, argv + argc});
}
