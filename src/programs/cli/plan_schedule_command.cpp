// `obt plan schedule`.
#include <cstring>
#include <fstream>
#include <future>

#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/plan_deadline_report.h"
#include "programs/cli/plan_inputs.h"
#include "programs/cli/plan_measurements.h"
#include "programs/cli/plan_output.h"
#include "programs/cli/plan_progress.h"
#include "programs/cli/plan_schedule_report.h"
#include "programs/planning/antenna_limits.h"

namespace obt {
namespace {

// Past contacts stay in the plan for as long as nodes compare them with the actual passes.
constexpr Duration kRetainedHistory = 6h;
constexpr double kPricedUplinkWeight = 0.1;  // Still gives a node that only pulls some contacts.
constexpr double kNotableUnfinishedFraction = 0.01;
constexpr Duration kNotableGap = 18h;  // Longer than one station at a middle latitude leaves by itself.

struct ScheduleArguments {
  Path visibility_path;
  PlanningTables tables;
  Path advice_path;
  Path changes_path;
  Path rejected_path;
  std::string advice_window = "1h";
  std::string minimum_contact = "60s";
  std::string slew = fmt::format("{}s", kDefaultSlew / 1s);
  std::string lead_time = "15m";
  double price = 0;
  std::optional<double> uplink_weight;
  double loss_percent = 100 * kTypicalLossFraction;
  double failure_percent = 100 * Station().failure_probability;
  double margin_percent = 100 * SearchOptions().capacity_margin;
  SearchOptions search;
};

void write_text_file(const Path& path, const std::string& text) {
  if (!(std::ofstream(path) << text << std::flush))
    throw Error(ErrorCode::kIo, "cannot write {}: {}", path.string(), std::strerror(errno));
}

class ScheduleCommand {
 public:
  ScheduleCommand(const ScheduleArguments& arguments, const GlobalOptions& global)
      : arguments_(arguments), global_(global) {}

  ExitStatus run_command() {
    if (arguments_.tables.stations_path.empty()) throw UsageError("--stations is required");
    if (!is_live() && arguments_.tables.demand_path.empty())
      throw UsageError("--demand is required without --node");
    if (!is_live() && !arguments_.changes_path.empty()) throw UsageError("--changes requires --node");
    read_visibility();
    if (is_live()) fetch_fleet_state();
    if (!arguments_.rejected_path.empty()) provider_.read_rejections(arguments_.rejected_path, names_);
    provider_.remove_rejected_passes(problem_.passes);
    add_traffic();
    if (is_live()) add_bookings();
    validate_problem();
    std::future<ContactSchedule> baseline = add_pull_deadlines();
    const ContactSchedule schedule =
        schedule_contacts(problem_, create_search_options(), create_progress_display("Scheduling"));
    print_schedule(schedule, baseline.valid() ? std::optional(baseline.get()) : std::nullopt);
    return ExitStatus::kSuccess;
  }

 private:
  bool is_live() const { return !global_.node_name.empty(); }

  void read_visibility() {
    problem_.slew = parse_duration(arguments_.slew);
    problem_.loss_fraction = arguments_.loss_percent / 100;
    problem_.stations =
        arguments_.tables.read_stations({.minimum_contact = parse_duration(arguments_.minimum_contact),
                                         .lead_time = parse_duration(arguments_.lead_time),
                                         .price = arguments_.price,
                                         .failure_probability = arguments_.failure_percent / 100},
                                        &warnings_);
    names_.stations = index_station_names(problem_.stations);
    std::vector<Pass> passes = names_.read_passes(arguments_.visibility_path,
                                                  std::bind_front(&ProviderContacts::add_offer, &provider_));
    apply_station_rates(passes, problem_.stations);
    if (passes.empty())
      throw Error(ErrorCode::kInvalidArgument, "{} has no passes", arguments_.visibility_path.string());
    problem_.period = compute_span(passes);
    visibility_start_ = problem_.period.start;
    problem_.passes = list_bookable_passes(std::move(passes), problem_.stations);
  }

  void fetch_fleet_state() {
    ClientSession session(global_);
    if (session.node.role != Role::kArchive)
      throw UsageError(fmt::format("replanning requires an archive node, but --node or OBT_NODE is {}",
                                   session.node.name));
    for (const std::string& name : names_.nodes.get_names()) session.cluster.get_node(name);
    for (const NodeConfig& node : session.cluster.nodes) {
      if (node.role == Role::kOrbital && !names_.nodes.find_index(node.name))
        warnings_.push_back(fmt::format("{} has no pass in {}, so it gets no new contact", node.name,
                                        arguments_.visibility_path.string()));
    }
    fleet_ = fetch_fleet_measurements(session.client);
    problem_.period.start = std::max(problem_.period.start, fleet_.time);
    if (problem_.period.end <= problem_.period.start)
      throw Error(ErrorCode::kInvalidArgument, "the last pass of {} ended at {}",
                  arguments_.visibility_path.string(), format_time(problem_.period.end));
    for (Station& station : problem_.stations)
      station.failure_probability = estimate_failure_probability(
          station.failure_probability, fleet_.stations[to_lower_case(station.name)]);
    std::vector<PlanRow> rows = to_plan_rows(session.client.get_plan().get_contacts(), session.cluster);
    std::erase_if(rows, [this](const PlanRow& row) { return row.end < fleet_.time - kRetainedHistory; });
    current_plan_ = names_.index_passes(rows);
  }

  // An unavailable contact that lies ahead stays in current_plan_, so that it is listed for cancellation.
  void add_bookings() {
    const auto is_unavailable = [this](const Pass& contact) {
      return !problem_.stations[contact.station].is_available({contact.start, contact.end});
    };
    provider_.remove_rejected_passes(current_plan_);
    for (Pass& contact : current_plan_) {
      const Pass booked_contact = contact;
      for (const TimeInterval& period : problem_.stations[contact.station].unavailable_periods) {
        if (contact.start <= fleet_.time && period.overlaps({contact.start, contact.end}))
          contact = clip_pass(contact, contact.start, period.start);
      }
      if (booked_contact.end > std::max(contact.end, fleet_.time))
        interrupted_contacts_.push_back(clip_pass(booked_contact, contact.end, booked_contact.end));
    }
    std::erase_if(current_plan_, [](const Pass& contact) { return contact.rows.empty(); });
    Bookings bookings{current_plan_, provider_.add_booked_offers(current_plan_), fleet_.time,
                      fleet_.time + parse_duration(arguments_.lead_time)};
    current_plan_ = bookings.all_contacts;
    std::erase_if(bookings.planned_contacts, is_unavailable);
    std::erase_if(bookings.all_contacts, is_unavailable);
    provider_.add_unlisted_bookings(problem_.passes, bookings.all_contacts);
    frozen_contacts_ = add_commitments(problem_, bookings);
    std::vector<bool> can_learn_plan(problem_.traffic.size());
    for (const Pass& contact : bookings.planned_contacts) {
      if (contact.end > bookings.load_time && compute_pass_bytes(contact, &Contact::uplink) > 0)
        can_learn_plan[contact.node] = true;
    }
    for (std::size_t node = 0; node < can_learn_plan.size(); ++node) {
      if (!can_learn_plan[node])
        warnings_.push_back(fmt::format(
            "{} has no usable contact left in the current plan, in which it could learn the new one",
            names_.nodes.get_names()[node]));
    }
  }

  // These go first, because only the first warnings are printed.
  void warn_of_gaps(std::span<const Pass> plan) {
    const std::vector<TimeInterval> gaps = find_longest_gaps(problem_.traffic.size(), plan, problem_.period);
    for (std::size_t node = gaps.size(); node-- > 0;) {
      if (gaps[node].get_duration() >= std::min(kNotableGap, problem_.period.get_duration()))
        warnings_.insert(warnings_.begin(),
                         fmt::format("{} has no contact from {} to {}", names_.nodes.get_names()[node],
                                     format_time(gaps[node].start), format_time(gaps[node].end)));
    }
  }

  std::vector<NodeDemand> read_demands() {
    std::vector<NodeDemand> demands(names_.nodes.get_names().size());
    if (arguments_.tables.demand_path.empty()) return demands;
    for (const NodeDemand& demand : read_demand_table(arguments_.tables.demand_path)) {
      if (const std::optional<std::uint32_t> index = names_.nodes.find_index(demand.node)) {
        demands[*index] = demand;
      } else {
        warnings_.push_back(
            fmt::format("{} has demand but no passes, and the predictions omit it", demand.node));
      }
    }
    if (std::ranges::all_of(demands, &std::string::empty, &NodeDemand::node)) {
      throw Error(ErrorCode::kInvalidArgument, "{} has no row for a node of {}, such as '{}'",
                  arguments_.tables.demand_path.string(), arguments_.visibility_path.string(),
                  names_.nodes.get_names().front());
    }
    return demands;
  }

  void add_traffic() {
    for (NodeDemand& demand : read_demands()) {
      const std::string& name = names_.nodes.get_names()[problem_.traffic.size()];
      if (const auto* offset = std::get_if<Duration>(&demand.first_push))
        demand.first_push = visibility_start_ + *offset;
      if (is_live()) {
        const NodeMeasurements& measurements = fleet_.nodes[to_lower_case(name)];
        apply_measurements(demand, measurements, fleet_.time);
        if (measurements.has_outdated_plan)
          warnings_.push_back(
              fmt::format("{} has not confirmed the current plan, so it may follow an older one", name));
      }
      if (demand.node.empty() && demand.push_bytes == 0)
        warnings_.push_back(
            fmt::format("{} has no row in a demand table, so no pushes are expected of it", name));
      problem_.traffic.push_back(compute_traffic(demand, problem_.period));
      assumptions_["nodes"].push_back({{"node", name},
                                       {"push_interval_s", to_seconds(demand.push_interval)},
                                       {"push_bytes", demand.push_bytes},
                                       {"compression_ratio", demand.push_compression_ratio},
                                       {"backlog_bytes", demand.push_backlog_bytes}});
    }
    for (const Station& station : problem_.stations)
      assumptions_["stations"].push_back(
          {{"station", station.name}, {"failure_percent", 100 * station.failure_probability}});
  }

  // If the deadlines change the problem, this returns the search without them, which shows what they cost.
  std::future<ContactSchedule> add_pull_deadlines() {
    for (std::uint32_t node = 0; is_live() && node < problem_.traffic.size(); ++node) {
      const NodeMeasurements& measurements = fleet_.nodes[to_lower_case(names_.nodes.get_names()[node])];
      if (auto deadlines = list_pull_deadlines(node, measurements.pending_pulls, problem_.period.start);
          !deadlines.empty())
        pull_deadlines_[node] = std::move(deadlines);
    }
    if (pull_deadlines_.empty()) return {};
    SchedulingProblem baseline = problem_;
    unlimited_plan_ = list_reserved_passes(problem_.passes, book_without_limits(problem_));
    for (const auto& [node, deadlines] : pull_deadlines_)
      add_uplink_targets(problem_, deadlines, UplinkCurve(problem_, unlimited_plan_, node));
    if (std::ranges::all_of(problem_.traffic,
                            [](const Traffic& traffic) { return traffic.uplink_targets.empty(); }))
      return {};
    return std::async(std::launch::async,
                      [baseline = std::move(baseline), options = create_search_options()] {
                        return schedule_contacts(baseline, options);
                      });
  }

  // Returns the text for the summary.
  std::string report_deadlines(const ContactSchedule& schedule,
                               const std::optional<ContactSchedule>& baseline, std::span<const Pass> plan,
                               Json& details) {
    DeadlineReport report;
    for (const auto& [node, deadlines] : pull_deadlines_)
      report_pull_deadlines(problem_, names_.nodes.get_names()[node], deadlines, plan, unlimited_plan_,
                            report);
    if (baseline) report_deadline_cost(problem_, schedule, *baseline, report);
    warnings_.insert(warnings_.begin(), report.warnings.begin(), report.warnings.end());
    details["pull_deadlines"] = report.deadlines;
    details["other_nodes"] = report.cost;
    return report.summary;
  }

  void validate_problem() const {
    const std::string path = arguments_.visibility_path.string();
    if (problem_.passes.empty())
      throw Error(ErrorCode::kInvalidArgument,
                  "no pass of {} can be booked: each is too short, too early, or at a station without an "
                  "available antenna",
                  path);
    if (problem_.period.get_duration() > kMaximumSchedulingPeriod)
      throw Error(ErrorCode::kInvalidArgument, "{} spans {:.1f} days; the limit is {}", path,
                  problem_.period.count_days(), kMaximumSchedulingPeriod / 24h);
    if (problem_.slew > kMaximumSchedulingPeriod)
      throw UsageError(
          fmt::format("--slew: {} exceeds {} days", arguments_.slew, kMaximumSchedulingPeriod / 24h));
  }

  SearchOptions create_search_options() const {
    SearchOptions options = arguments_.search;
    options.uplink_weight = arguments_.uplink_weight.value_or(arguments_.price > 0 ? kPricedUplinkWeight : 1);
    options.capacity_margin = arguments_.margin_percent / 100;
    if (!arguments_.advice_path.empty()) options.advice_window = parse_duration(arguments_.advice_window);
    return options;
  }

  void print_schedule(const ContactSchedule& schedule, const std::optional<ContactSchedule>& baseline) {
    const std::vector<Pass> plan = merge_plan(problem_, schedule.reservations, frozen_contacts_);
    warn_of_gaps(plan);
    const ScheduleComparison comparison = compare_schedule(problem_, schedule);
    if (const double fraction = comparison.schedule.unfinished_fraction;
        fraction >= kNotableUnfinishedFraction)
      warnings_.push_back(fmt::format(
          "{:.0f}% of the pushes do not finish within the plan; their waits count only until its end",
          100 * fraction));
    Json details{{"prediction", describe_comparison(comparison)}, {"assumptions", assumptions_}};
    std::string summary = format_comparison(comparison);
    if (!arguments_.advice_path.empty()) {
      details["advice"] = describe_advice(schedule, names_);
      write_text_file(arguments_.advice_path, format_csv_records("node,time", details["advice"]));
    }
    if (is_live()) summary.insert(0, report_changes(compare_plans(current_plan_, plan), details));
    if (is_live()) summary += report_deadlines(schedule, baseline, plan, details);
    print_plan(names_.to_plan_rows(plan), warnings_, global_.use_json, details);
    if (!global_.use_json) fmt::print(stderr, "{}", summary);
  }

  // Returns the text for the summary, which has the list unless that goes to a file.
  std::string report_changes(PlanChanges changes, Json& details) const {
    changes.cancelled.insert(changes.cancelled.begin(), interrupted_contacts_.begin(),
                             interrupted_contacts_.end());
    details["changes"] = describe_changes(changes, names_, provider_);
    std::string list = format_csv_records(
        provider_.has_offers() ? "action,node,station,start,end,contact_id" : "action,node,station,start,end",
        details["changes"]);
    if (!arguments_.changes_path.empty()) write_text_file(arguments_.changes_path, std::exchange(list, ""));
    return list + fmt::format("Keep {} contacts, cancel {} and book {}.\n", changes.kept_count,
                              changes.cancelled.size(), changes.booked.size());
  }

  const ScheduleArguments& arguments_;
  const GlobalOptions& global_;
  SchedulingProblem problem_;
  PassNames names_;
  ProviderContacts provider_;
  WallTime visibility_start_;
  FleetMeasurements fleet_;
  std::vector<Pass> current_plan_;
  std::vector<Pass> interrupted_contacts_;  // The parts of running contacts that --unavailable cancels.
  std::vector<Pass> frozen_contacts_;
  std::map<std::uint32_t, std::vector<PullDeadline>> pull_deadlines_;  // By node.
  std::vector<Pass> unlimited_plan_;                                   // Empty without pull_deadlines_.
  std::vector<std::string> warnings_;
  Json assumptions_;
};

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
  add_model_options(command, *arguments);
  command.set_footer(
      "With --node ARCHIVE, it revises the running fleet's plan, using the fleet's measurements.\n"
      "Example: obt plan schedule visibility.csv --stations stations.csv --demand demand.csv > plan.csv");
  command.set_action(
      [arguments](const GlobalOptions& global) { return ScheduleCommand(*arguments, global).run_command(); });
}

}  // namespace obt
