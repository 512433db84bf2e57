#include "cli/common/command.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/local_path.h"
#include "base/text.h"
#include "cli/build_name.h"
#include "node/host/console.h"

namespace tallyfold {
namespace {

template <typename Target, typename Parser>
CLI::Option* AddParsed(CLI::App& app, const std::string& name, Target& target, Parser parse,
                       const std::string& help) {
  const auto store = [name, &target, parse](const std::string& text) {
    auto parsed = parse(text);
    if (!parsed.ok()) throw CLI::ValidationError(name, parsed.status().message());
    target = *parsed;
  };
  return app.add_option_function<std::string>(name, store, help);
}

// An unset shell variable leaves an empty value, or lets the option take the next one as its value.
// Either would drop a safeguard, since commands take an empty string for "not given".
CLI::Option* RequireValue(const CLI::App& app, CLI::Option* option) {
  return option->check([&app, option](const std::string& text) -> std::string {
    if (text.empty()) return "the value is empty";
    const bool is_option = text.starts_with("--") &&
                           app.get_option_no_throw(text.substr(0, text.find('='))) != nullptr;
    return is_option && option->nonpositional() ? "a value is missing before " + text : "";
  });
}

void RequireLocalIfPath(std::string_view placeholder, CLI::Option& option) {
  if (!placeholder.ends_with("DIR") && !placeholder.ends_with("FILE")) return;
  option.check([](const std::string& text) { return std::string(CheckLocalPath(text).message()); });
}

// After `--name=`, the library would take the next argument as the value.
void RefuseBareEquals(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(std::string(argument.substr(0, argument.size() - 1)),
                                 "the value is empty");
    }
  }
}

// NaN is outside no range.
std::string RefuseNan(const std::string& text) {
  return std::isnan(std::strtod(text.c_str(), nullptr)) ? Quote(text) + " is not a number" : "";
}

}  // namespace

Exit::Exit(const Status& status)
    : code(static_cast<int>(status.code())), error(status.ToString()) {}

Exit Exit::Unsettled(std::string_view message) {
  constexpr int kUnsettled = 19;
  Exit exit = Status();
  exit.code = kUnsettled;
  exit.error = fmt::format("unsettled: {}", message);
  return exit;
}

Option Option::Required() { return Option(option_->required()->default_str("")); }

Option Option::OneOf(const std::vector<std::string>& choices) {
  option_->check(CLI::IsMember(choices).description(""));
  return Named(fmt::format("{}", fmt::join(choices, "|")));
}

Option Option::OneEach() { return Option(option_->allow_extra_args(false)); }

Option Option::Between(double least, double most) {
  return Option(option_->check(CLI::Range(least, most).description("")));
}

Option Option::Named(const std::string& placeholder) {
  RequireLocalIfPath(placeholder, *option_);
  return Option(option_->type_name(placeholder));
}

Command Command::Subcommand(const std::string& name, const std::string& description) {
  return {*app_->add_subcommand(name, description)->require_subcommand(0, 0), *chosen_};
}

Command Command::Group(const std::string& name, const std::string& description) {
  return {*app_->add_subcommand(name, description)->require_subcommand(1), *chosen_};
}

void Command::Run(Action action) {
  app_->callback([chosen = chosen_, action = std::move(action)] { *chosen = action; });
}

void Command::Footer(const std::string& text) { app_->footer(text); }

Option Command::Add(const std::string& name, std::string& value, const std::string& help) {
  CLI::Option* option = RequireValue(*app_, app_->add_option(name, value, help));
  RequireLocalIfPath(name, *option);
  return Option(option->default_str(value));
}

Option Command::Add(const std::string& name, std::vector<std::string>& values,
                    const std::string& help) {
  return Option(RequireValue(*app_, app_->add_option(name, values, help)));
}

Option Command::Add(const std::string& name, std::uint64_t& value, const std::string& help) {
  CLI::Option* option = AddParsed(*app_, name, value, ParseWholeNumber, help);
  return Option(option->type_name("N")->default_str(std::to_string(value)));
}

Option Command::Add(const std::string& name, std::optional<std::uint64_t>& value,
                    const std::string& help) {
  return Option(AddParsed(*app_, name, value, ParseWholeNumber, help)->type_name("N"));
}

Option Command::Add(const std::string& name, double& value, const std::string& help) {
  CLI::Option* option = app_->add_option(name, value, help)->check(RefuseNan);
  return Option(option->type_name("X")->capture_default_str());
}

Option Command::Add(const std::string& name, Duration& value, const std::string& help) {
  CLI::Option* option = AddParsed(*app_, name, value, ParseDuration, help);
  if (value != Duration::zero()) option->default_str(absl::FormatDuration(absl::FromChrono(value)));
  return Option(option->type_name("TIME"));
}

Option Command::AddSize(const std::string& name, std::uint64_t& bytes, const std::string& help) {
  CLI::Option* option = AddParsed(*app_, name, bytes, ParseSize, help);
  return Option(option->type_name("SIZE")->default_str(bytes == 0 ? "" : FormatSize(bytes)));
}

Option Command::AddFlag(const std::string& name, bool& value, const std::string& help) {
  return Option(app_->add_flag(name, value, help));
}

int ParseAndRun(int argc, char** argv, const std::function<void(Command)>& declare) {
  CLI::App app("Tallyfold: a replicated settlement ledger that proves every answer.", "tallyfold");
  app.require_subcommand(1);
  app.set_version_flag("--version", DescribeBuild());
  Command::Action chosen;
  declare(Command(app, chosen));
  if (argc < 2) {
    PrintNote(app.help());
    return static_cast<int>(Code::kInvalid);
  }
  try {
    RefuseBareEquals({argv + 1, argv + argc});
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    // A misspelt word also leaves something missing, and the library would mention only that.
    const std::vector<std::string> unknown = app.remaining(/*recurse=*/true);
    if (error.get_name() == "RequiredError" && !unknown.empty() && unknown[0] != "--") {
      PrintNote(fmt::format("{} is not known here.", Quote(unknown[0])));
    }
    return app.exit(error) == 0 ? 0 : static_cast<int>(Code::kInvalid);
  }
  Exit exit = chosen();
  if (exit.code == 0) exit = CheckOutput();
  if (exit.code != 0) PrintNote(fmt::format("tallyfold: {}", exit.error));
  return exit.code;
}

}  // namespace tallyfold
