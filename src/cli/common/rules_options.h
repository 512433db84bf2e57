#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cli/common/command.h"
#include "settlement/rules.h"

namespace tallyfold {

struct RulesArguments {
  std::uint64_t number = 0;
  std::string registrar;
  std::optional<std::uint64_t> threshold;

  Result<Rules> Parse() const;
};

void AddRulesOptions(Command& command, RulesArguments& arguments);

}  // namespace tallyfold
