#pragma once

// Declares commands and their options. It keeps the parsing library, which is slow to compile, in
// one file. Every bound variable must outlive the parse, so commands keep theirs in a shared_ptr
// that the action captures.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace tallyfold {

// How a command ends. An error goes to standard error, and its code becomes the exit code.
struct Exit {
  Exit(const Status& status);
  // Something may yet run, and the same command will not find out. No Code says that: only a
  // command that is run more than once can end so.
  static Exit Unsettled(std::string_view message);

  int code;
  std::string error;
};

class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  Option Required();
  Option OneOf(const std::vector<std::string>& choices);
  // A list takes one value each time that it is named.
  Option OneEach();
  Option Between(double least, double most);
  // What the help calls the value, such as "DIR". If this, or the name of a positional argument,
  // ends in DIR or FILE, the value is a path and may not be a URL.
  Option Named(const std::string& placeholder);

 private:
  CLI::Option* option_;
};

class Command {
 public:
  using Action = std::function<Exit()>;

  Command(CLI::App& app, Action& chosen) : app_(&app), chosen_(&chosen) {}

  Command Subcommand(const std::string& name, const std::string& description);
  // A command that only holds subcommands.
  Command Group(const std::string& name, const std::string& description);
  void Run(Action action);
  // Ends the command's help.
  void Footer(const std::string& text);

  // A name without dashes is a positional argument. The variable's first value is the default.
  Option Add(const std::string& name, std::string& value, const std::string& help);
  Option Add(const std::string& name, std::vector<std::string>& values, const std::string& help);
  Option Add(const std::string& name, std::uint64_t& value, const std::string& help);
  Option Add(const std::string& name, std::optional<std::uint64_t>& value, const std::string& help);
  Option Add(const std::string& name, double& value, const std::string& help);
  Option Add(const std::string& name, Duration& value, const std::string& help);
  Option AddSize(const std::string& name, std::uint64_t& bytes, const std::string& help);
  Option AddFlag(const std::string& name, bool& value, const std::string& help);

 private:
  CLI::App* app_;
  Action* chosen_;
};

// Lets `declare` add the commands, then parses the arguments and runs one. Returns the exit code.
int ParseAndRun(int argc, char** argv, const std::function<void(Command)>& declare);

}  // namespace tallyfold
