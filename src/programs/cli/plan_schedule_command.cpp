// `obt plan schedule`.
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/plan_follower.h"
#include "programs/cli/plan_output.h"

namespace obt {
namespace {

void validate_schedule_arguments(const ScheduleArguments& arguments, bool has_node) {
  if (arguments.tables.stations_path.empty()) throw UsageError("--stations is required");
  if (!has_node && arguments.should_follow) throw UsageError("--follow requires --node");
  if (!has_node && arguments.tables.demand_path.empty())
    throw UsageError("--demand is required without --node");
  if (!has_node && !arguments.changes_path.empty()) throw UsageError("--changes requires --node");
  if (!arguments.should_follow && !arguments.hook_path.empty()) throw UsageError("--hook requires --follow");
}

ExitStatus print_schedule(const ScheduleArguments& arguments, const FleetState* fleet, VisiblePasses visible,
                          bool use_json) {
  const ScheduleResult result = compute_schedule_result(arguments, std::move(visible), fleet);
  print_plan(result.plan, result.names, result.warnings, use_json, result.details);
  if (!use_json)
    fmt::print(stderr, "{}{}", arguments.changes_path.empty() ? result.changes_table : "", result.summary);
  return ExitStatus::kSuccess;
}

ExitStatus run_schedule(const ScheduleArguments& arguments, const GlobalOptions& global) {
  validate_schedule_arguments(arguments, /*has_node=*/!global.node_name.empty());
  if (global.node_name.empty())
    return print_schedule(arguments, nullptr, read_visible_passes(arguments), global.use_json);
  ClientSession session(global);
  if (session.node.role != Role::kArchive)
    throw UsageError(
        fmt::format("replanning requires an archive node, but --node or OBT_NODE is {}", session.node.name));
  if (arguments.should_follow) follow_fleet(arguments, global);
  VisiblePasses visible = read_visible_passes(arguments);
  FleetMeasurements measurements;
  update_fleet_measurements(session.client, measurements, /*time_limit=*/Duration::max());
  const FleetState fleet{session.cluster, session.client.get_plan(), measurements};
  return print_schedule(arguments, &fleet, std::move(visible), global.use_json);
}

void add_model_options(Command command, ScheduleArguments& arguments) {
  const auto add_duration = [&](const std::string& name, std::string* target,
                                const std::string& description) {
    command.add_option(name, target, description)
        .set_value_name("DURATION")
        .set_validator(parse_duration)
        .show_default();
  };
  const auto add_number = [&](const std::string& name, double* target, double maximum,
                              const std::string& description) {
    command.add_option(name, target, description).set_range(0, maximum).show_default();
  };
  add_duration("--advice-within", &arguments.advice_window, "How far --advice may move a push, either way");
  add_duration("--interval", &arguments.interval, "With --follow: the longest time between two plans");
  add_duration("--minimum-contact", &arguments.minimum_contact, "The shortest contact");
  add_duration("--slew", &arguments.slew, "The time between two contacts of a node");
  add_duration("--lead-time", &arguments.lead_time,
               "With --node: keep the contacts that start within this time");
  add_number("--change-cost", &arguments.search.change_cost, kMaximumPrice,
             "With --node: the minutes of wait that a booking or a cancellation must save");
  add_number("--price", &arguments.price, kMaximumPrice,
             "The minutes of wait that an antenna-minute must save");
  command
      .add_option("--uplink-weight", &arguments.uplink_weight,
                  "How much uplink capacity counts against the wait; by default 1, or 0.1 with --price")
      .set_range(0, 1000);
  add_number("--loss-percent", &arguments.loss_percent, 99, "Packet loss on space links");
  add_number("--failure-percent", &arguments.failure_percent, 100, "The passes that fail");
  add_number("--margin-percent", &arguments.margin_percent, 200,
             "The most extra capacity that a push may need");
  add_number("--effort", &arguments.search.effort, 1000, "Multiplies the length of the search");
  command.add_option("--seed", &arguments.search.seed, "The same inputs and seed give the same plan")
      .show_default();
}

}  // namespace

void register_plan_schedule_command(Command plan) {
  auto arguments = std::make_shared<ScheduleArguments>();
  Command command =
      plan.add_subcommand("schedule", "Choose the contacts to book, and print them as plan.csv");
  command
      .add_option("visibility", &arguments->visibility_path,
                  "The visible passes, from `plan passes` or `plan import`")
      .set_required();
  arguments->tables.add_options(command);
  command
      .add_option("--advice", &arguments->advice_path,
                  "Also choose the push times, and write them here as node,time")
      .set_value_name("FILE");
  command
      .add_option("--changes", &arguments->changes_path,
                  "With --node: write the contacts to book and cancel here")
      .set_value_name("FILE");
  command
      .add_option("--rejected", &arguments->rejected_path,
                  "Bookings that their provider rejected: a CSV table with node,station,start,end")
      .set_value_name("FILE");
  command.add_flag("--follow", &arguments->should_follow,
                   "With --node: keep replanning, and load each plan that differs");
  command
      .add_option("--hook", &arguments->hook_path,
                  "With --follow: before each load, run PROGRAM CHANGES REJECTED, which books and cancels "
                  "the rows of the "
                  "first file, and appends those that it could not book to the second")
      .set_value_name("PROGRAM");
  command
      .add_option("--horizon", &arguments->horizon,
                  "Book only passes that start within this time; with --follow, 1d by default")
      .set_value_name("DURATION")
      .set_validator(parse_duration);
  add_model_options(command, *arguments);
  command.set_footer(
      "With --node ARCHIVE, it revises the running fleet's plan, using the fleet's measurements.\n"
      "Example: obt plan schedule visibility.csv --stations stations.csv --demand demand.csv > plan.csv");
  command.set_action([arguments](const GlobalOptions& global) { return run_schedule(*arguments, global); });
}

}  // namespace obt
