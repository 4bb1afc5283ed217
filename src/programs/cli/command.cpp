#include "programs/cli/command.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr const char* kGlobalOptionHelp =
    "Global options, before or after the command:\n"
    "  --cluster FILE              The fleet's cluster.toml (or OBT_CLUSTER)\n"
    "  --node NAME                 The node to run or to call (or OBT_NODE)\n"
    "  --json                      Print JSON";

std::string format_usage_error(std::string_view cause) {
  return fmt::format("obt: {}\nRun with --help for more information.\n", cause);
}

// An unknown word comes first, because it usually causes the other errors: `obt push --steam S`.
std::string format_parse_error(const CLI::App* app, const CLI::Error& error) {
  std::vector<std::string> words = app->remaining(true);
  std::erase(words, "--");
  if (words.empty()) return format_usage_error(error.what());
  const bool is_option = words.front().starts_with('-');
  const char* kind = is_option ? "option" : app->get_subcommands().empty() ? "command" : "argument";
  return format_usage_error(fmt::format("unexpected {} '{}'", kind, words.front()));
}

ExitStatus run_action(const Command::Action& action, const GlobalOptions& options) {
  try {
    const ExitStatus status = action(options);
    if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
    throw Error(ErrorCode::kIo, "cannot write to standard output");
  } catch (const UsageError& error) {
    fmt::print(stderr, "{}", format_usage_error(error.what()));
    return ExitStatus::kUsage;
  } catch (const std::exception& error) {
    fmt::print(stderr, "obt: {}\n", error.what());
    return ExitStatus::kError;
  }
}

// CLI11 takes the next argument as the value, so `--stream=$UNSET --wait` would name the stream "--wait".
std::string check_option_value(const std::string& value) {
  return value.starts_with("--") ? "expected a value before " + value : "";
}

// An empty value is usually an unset shell variable. As an absent filter, it would select everything.
std::string check_not_empty(const std::string& value) { return value.empty() ? "the value is empty" : ""; }

// `validate` may rewrite the value, and rejects it with an Error.
CLI::Validator create_validator(const std::function<void(std::string&)>& validate) {
  const auto get_error_message = [validate](std::string& value) -> std::string {
    try {
      validate(value);
      return "";
    } catch (const Error& error) {
      return error.what();
    }
  };
  return {get_error_message, ""};
}

// By itself, CLI11 reads "010" as octal, wraps a negative value into an unsigned one, and accepts "nan".
template <typename Value>
void normalize_value(const Value* /*target*/, std::string& text) {
  if constexpr (std::is_integral_v<Value>) text = std::to_string(parse_integer<Value>(text));
  if constexpr (std::is_floating_point_v<Value>) parse_number(text);
}

template <typename Value>
void normalize_value(const std::optional<Value>* /*target*/, std::string& text) {
  normalize_value(static_cast<const Value*>(nullptr), text);
}

}  // namespace

ClusterConfig GlobalOptions::load_cluster() const {
  if (cluster_path.empty()) throw UsageError("--cluster FILE or OBT_CLUSTER is required");
  return load_cluster_config(cluster_path);
}

const NodeConfig& GlobalOptions::get_node(const ClusterConfig& cluster) const {
  if (node_name.empty()) throw UsageError("--node NAME or OBT_NODE is required");
  return cluster.get_node(node_name);
}

Option Option::set_required() { return Option(*option_->required()); }

Option Option::set_choices(const std::vector<std::string>& choices) {
  return Option(*option_->transform(CLI::IsMember(choices, CLI::ignore_case)));
}

Option Option::set_value_name(const std::string& name) { return Option(*option_->type_name(name)); }

Option Option::set_range(double minimum, double maximum) {
  return set_validator(
      [=](const std::string& text) { check_range("the value", parse_number(text), minimum, maximum); });
}

Option Option::set_validator(const std::function<void(const std::string&)>& validate) {
  return Option(*option_->check(create_validator(validate)));
}

Option Option::show_default() { return Option(*option_->capture_default_str()); }

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  app_->require_subcommand(0, 1);
  return {*app_->add_subcommand(name, description)->footer(kGlobalOptionHelp), *selected_action_};
}

Option Command::add_option(const std::string& name, OptionTarget target, const std::string& description) {
  CLI::Option* option =
      std::visit([&](auto* value) { return app_->add_option(name, *value, description); }, target);
  option->transform(create_validator([target](std::string& text) {
    std::visit([&](const auto* value) { normalize_value(value, text); }, target);
  }));
  option->check(check_not_empty);
  if (name.starts_with('-')) option->check(check_option_value);
  return Option(*option);
}

void Command::add_flag(const std::string& name, bool* target, const std::string& description) {
  app_->add_flag(name, *target, description);
}

void Command::set_footer(const std::string& text) { app_->footer(text + "\n\n" + kGlobalOptionHelp); }

void Command::set_action(Action action) {
  app_->callback(
      [selected_action = selected_action_, action = std::move(action)] { *selected_action = action; });
}

ExitStatus run_command_line(int argument_count, char** arguments,
                            const std::function<void(Command)>& register_commands) {
  CLI::App app("Moves large files between orbital nodes and a ground archive across short, lossy passes.",
               "obt");
  GlobalOptions options;
  Command::Action action;
  app.fallthrough();
  app.set_version_flag("--version", "obt " OBT_VERSION);
  app.add_option("--cluster", options.cluster_path, "The fleet's cluster.toml")
      ->envname("OBT_CLUSTER")
      ->type_name("FILE");
  app.add_option("--node", options.node_name, "The node to run or to call")
      ->envname("OBT_NODE")
      ->type_name("NAME");
  app.add_flag("--json", options.use_json, "Print JSON");
  app.failure_message(format_parse_error);
  register_commands(Command(app, action));
  app.footer("Exit status: 0 success, 1 error, 2 usage, 3 refused, 4 timeout, 5 abandoned or failed.");
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kUsage;
  }
  if (action) return run_action(action, options);
  fmt::print(stderr, "{}", app.help());
  return ExitStatus::kUsage;
}

}  // namespace obt
