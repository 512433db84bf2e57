// Searches the model of agreement, and prints a shortest schedule to any violation.
//
//   check_agreement [validators=N] [terms=N] [versions=N] [healers=N] [lost=N] [images] [restarts]
//                   [extra] [begun] [forks-only] [fences] [twin] [superseded]
//                   [settled] [follower] [pins] [unpinned=N] [losses=N] [without=CLAUSE]
//                   [lists=abcd,abce epochs=001] [first=N] [pin-losses=N] [lingering] [onward]
//                   [prompt] [swift] [lead=N] [promises]
//                   [millions=N] [walks=THOUSANDS]
//   check_agreement smaller
//
// model.h says what each means. Raising several bounds at once will not finish, so `millions`
// limits the states. With `walks` it takes that many random schedules instead, which go far deeper.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>
#include <span>
#include <string>
#include <utility>

#include "agreement_model/closings.h"
#include "agreement_model/rivals.h"
#include "agreement_model/search.h"
#include "agreement_model/wander.h"

namespace tallyfold::agreement_model {
namespace {

// Returns false for an argument that it does not know.
bool Parse(const std::string& argument, Options& options, int& millions, int& walks) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(argument, '=');
  const auto& [name, text] = parts;
  if (name == "without") return (options.without = ClauseNamed(text)).has_value();
  if (name == "epochs") return !(options.changes.epochs = text).empty();
  if (name == "lists") {
    options.changes.lists = absl::StrSplit(text, ',');
    return true;
  }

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
                                                   {"lingering", &options.changes.lingering},
                                                   {"onward", &options.changes.onward},
                                                   {"prompt", &options.changes.prompt},
                                                   {"swift", &options.changes.swift},
                                                   {"promises", &options.promises},
                                                   {"pins", &options.pins}};
  if (const auto flag = flags.find(argument); flag != flags.end()) return *flag->second = true;

  int number = 0;
  if (!absl::SimpleAtoi(text, &number) || number < 0) return false;
  if (name == "losses") return (options.losses = number).has_value();
  if (number == 0) return false;
  if (name == "lost") return (options.lost = number).has_value();
  const std::map<std::string_view, std::pair<int*, int>> bounds = {
      {"validators", {&options.validators, kMostValidators}},
      {"lead", {&options.lead, kMostVersions}},
      {"walks", {&walks, 100'000}},
      {"unpinned", {&options.unpinned, kMostValidators}},
      {"first", {&options.changes.first, kMostVersions - 1}},
      {"pin-losses", {&options.changes.pin_losses, kMostValidators}},
      {"millions", {&millions, 100'000}},
      {"terms", {&options.terms, kMostTerms}},
      {"versions", {&options.versions, kMostVersions}},
      {"healers", {&options.healers, kMostHealers}}};
  const auto bound = bounds.find(name);
  if (bound == bounds.end() || number > bound->second.second) return false;
  *bound->second.first = number;
  return true;
}

int CheckSmallerModels() {
  const ClosingFinding closings = SearchClosings({.blocks = 7, .eras = 4, .loses_pin = true});
  const RivalFinding rivals = SearchRivalsInNewEpoch();
  const bool are_sound = closings.harm == ClosingHarm::kNone && rivals.harm == RivalHarm::kNone;
  fmt::print("{} violation in {} states of closings and {} of rival stubs\n",
             are_sound ? "no" : "a", closings.states, rivals.states);
  return are_sound ? 0 : 1;
}

int Main(std::span<char*> arguments) {
  if (arguments.size() == 1 && std::string_view(arguments[0]) == "smaller")
    return CheckSmallerModels();
  Options options;
  int millions = 100'000;
  int walks = 0;
  for (const char* const argument : arguments) {
    if (Parse(argument, options, millions, walks)) continue;
    fmt::print(stderr, "{} is unknown or out of range. The clauses are: {}\n", argument,
               fmt::join(ClauseNames(), ", "));
    return 2;
  }
  options.twin = options.twin || options.superseded;
  options.begun = options.begun || options.settled;
  options.forks_only = options.forks_only || options.twin;
  const Model model(options);
  const Finding finding = walks > 0 ? Wander(model, walks * std::uint64_t{1'000})
                                    : Search(model, millions * std::uint64_t{1'000'000});
  fmt::print("{} in {} states, with {} versions certified and {} acknowledged\n",
             ViolationName(finding.violation), finding.states, finding.certified,
             finding.acknowledged);
  if (finding.bounded_at) {
    fmt::print("The search is incomplete beyond {} steps\n", *finding.bounded_at);
    return 3;
  }
  if (finding.violation == Violation::kNone) return 0;
  fmt::print("{}\n", finding.schedule);
  return 1;
}

}  // namespace
}  // namespace tallyfold::agreement_model

int main(int argc, char** argv) {
  return tallyfold::agreement_model::Main({argv + 1, argv + argc});
}
