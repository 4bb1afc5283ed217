// Declares commands and options. Only command.cpp includes CLI11, which takes long to compile.
#pragma once

#include <functional>
#include <variant>

#include "base/config/cluster_config.h"
#include "base/core/error.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace obt {

enum class ExitStatus { kSuccess, kError, kUsage, kRefused, kTimeout, kAbandonedOrFailed };

// Ends the program with ExitStatus::kUsage. Any other exception ends it with ExitStatus::kError.
class UsageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns parse(text), and reports its Error as a UsageError that names the option.
auto parse_option(std::string_view option_name, std::string_view text, const auto& parse) {
  try {
    return parse(text);
  } catch (const Error& error) {
    throw UsageError(fmt::format("{}: {}", option_name, error.what()));
  }
}

// The options that every command accepts, before or after its name.
struct GlobalOptions {
  Path cluster_path;
  std::string node_name;
  bool use_json = false;

  ClusterConfig load_cluster() const;                              // Throws UsageError without --cluster.
  const NodeConfig& get_node(const ClusterConfig& cluster) const;  // Throws UsageError without --node.
};

class Option {
 public:
  explicit Option(CLI::Option& option) : option_(&option) {}
  Option set_required();
  Option set_choices(const std::vector<std::string>& choices);  // Letter case is ignored.
  Option set_value_name(const std::string& name);               // Such as FILE, in --help.
  Option set_range(double minimum, double maximum);             // Inclusive.
  Option set_validator(
      const std::function<void(const std::string&)>& validate);  // Its Error is a usage error.
  Option show_default();

 private:
  CLI::Option* option_;
};

using OptionTarget = std::variant<std::string*, Path*, double*, std::int32_t*, std::uint32_t*, std::uint64_t*,
                                  std::optional<std::string>*, std::optional<double>*,
                                  std::optional<std::uint64_t>*, std::vector<std::string>*>;

// Option targets must outlive the parser: keep them in a shared_ptr that the action captures.
class Command {
 public:
  using Action = std::function<ExitStatus(const GlobalOptions&)>;

  Command(CLI::App& app, Action& selected_action) : app_(&app), selected_action_(&selected_action) {}

  Command add_subcommand(const std::string& name, const std::string& description);
  // A name without leading dashes declares a positional argument.
  Option add_option(const std::string& name, OptionTarget target, const std::string& description);
  void add_flag(const std::string& name, bool* target, const std::string& description);
  void set_footer(const std::string& text);  // Details and examples at the end of --help.
  void set_action(Action action);

 private:
  CLI::App* app_;
  Action* selected_action_;
};

// Parses the arguments, runs the selected action, and reports its exception on standard error.
ExitStatus run_command_line(int argument_count, char** arguments,
                            const std::function<void(Command)>& register_commands);

}  // namespace obt
