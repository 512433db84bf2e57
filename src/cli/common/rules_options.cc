#include "cli/common/rules_options.h"

#include <absl/strings/str_split.h>

namespace tallyfold {

Result<Rules> RulesArguments::Parse() const {
  std::vector<std::string> keys;
  if (!registrar.empty()) keys = absl::StrSplit(registrar, ',');
  if (threshold ? keys.empty() : keys.size() > 1) {
    return Error(Code::kInvalid,
                 "--registrar-threshold goes with --registrar, and several keys need it");
  }
  return MakeRules(number, keys, threshold.value_or(1));
}

void AddRulesOptions(Command& command, RulesArguments& arguments) {
  command.Add("--rules", arguments.number,
              "1 gives groups, assets, time and holds, and 2 adds payments, credit and supply");
  command
      .Add("--registrar", arguments.registrar,
           "The public key that appoints owners, or several with commas")
      .Named("KEY");
  command.Add("--registrar-threshold", arguments.threshold, "How many of several must sign");
}

}  // namespace tallyfold
