#include "programs/cli/plan_schedule_run.h"

#include <cstring>
#include <fstream>
#include <future>

#include "format/plan/crosslink_plan.h"
#include "programs/cli/plan_deadline_report.h"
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

void write_text_file(const Path& path, const std::string& text) {
  if (!(std::ofstream(path) << text << std::flush))
    throw Error(ErrorCode::kIo, "cannot write {}: {}", path.string(), std::strerror(errno));
}

bool has_same_rows(std::span<const Pass> first, std::span<const Pass> second) {
  const auto list_sorted_rows = [](std::span<const Pass> passes) {
    std::vector<Contact> rows = list_pass_rows(passes);
    std::ranges::sort(rows, {},
                      [](const Contact& row) { return std::tuple(row.start, row.node, row.station); });
    return rows;
  };
  return list_sorted_rows(first) == list_sorted_rows(second);
}

class ScheduleRun {
 public:
  ScheduleRun(const ScheduleArguments& arguments, VisiblePasses visible, const FleetState* fleet)
      : arguments_(arguments),
        fleet_(fleet),
        problem_{.period = visible.span,
                 .stations = std::move(visible.stations),
                 .passes = std::move(visible.passes),
                 .slew = parse_duration(arguments.slew),
                 .loss_fraction = arguments.loss_percent / 100},
        names_(std::move(visible.names)),
        provider_(std::move(visible.provider)),
        visibility_start_(visible.span.start),
        warnings_(std::move(visible.warnings)) {}

  ScheduleResult compute_result() {
    limit_period();
    if (is_live()) add_fleet_state();
    problem_.passes = list_bookable_passes(std::move(problem_.passes), problem_.stations);
    add_groups();
    if (!arguments_.rejected_path.empty()) provider_.read_rejections(arguments_.rejected_path, names_);
    for (const std::string& table : is_live() ? fleet_->rejection_tables : std::span<const std::string>())
      provider_.read_rejections({"the hook's rejections", table}, names_);
    provider_.remove_rejected_passes(problem_.passes);
    add_traffic();
    if (is_live()) add_bookings();
    validate_problem();
    std::future<ContactSchedule> baseline = add_pull_deadlines();
    const ContactSchedule schedule = schedule_contacts(
        problem_, create_search_options(),
        arguments_.should_follow ? ProgressCallback(ignore_progress) : create_progress_display("Scheduling"));
    return create_result(schedule, baseline.valid() ? std::optional(baseline.get()) : std::nullopt);
  }

 private:
  bool is_live() const { return fleet_ != nullptr; }
  WallTime get_time() const { return fleet_->measurements.time; }
  const NodeMeasurements& get_measurements(const std::string& node) const {
    static const NodeMeasurements no_measurements;
    const auto entry = fleet_->measurements.nodes.find(to_lower_case(node));
    return entry == fleet_->measurements.nodes.end() ? no_measurements : entry->second;
  }

  void limit_period() {
    TimeInterval& period = problem_.period;
    if (is_live()) period.start = std::max(period.start, get_time());
    if (period.end <= period.start)
      throw Error(ErrorCode::kInvalidArgument, "the last pass of {} ended at {}",
                  arguments_.visibility_path.string(), format_time(period.end));
    if (arguments_.horizon.empty()) return;
    const Duration horizon = std::min(parse_duration(arguments_.horizon), period.get_duration());
    std::erase_if(problem_.passes, [&](const Pass& pass) {
      return pass.start - period.start >= horizon || pass.end <= period.start;
    });
    if (!problem_.passes.empty()) period.end = compute_span(problem_.passes).end;
  }

  void add_fleet_state() {
    const ClusterConfig& cluster = fleet_->cluster;
    for (const std::string& name : names_.nodes.get_names()) cluster.get_node(name);
    for (const NodeConfig& node : cluster.nodes) {
      if (node.role == Role::kOrbital && !names_.nodes.find_index(node.name))
        warnings_.push_back(fmt::format("{} has no pass in {}, so it gets no new contact", node.name,
                                        arguments_.visibility_path.string()));
    }
    apply_station_measurements();
    std::vector<PlanRow> rows = to_plan_rows(fleet_->plan.get_contacts(), cluster);
    std::erase_if(rows, [this](const PlanRow& row) { return row.end < get_time() - kRetainedHistory; });
    fleet_plan_ = current_plan_ = names_.index_passes(rows);
  }

  // The contacts within the lead time can no longer be cancelled, and the station may be back by then.
  void apply_station_measurements() {
    for (Station& station : problem_.stations) {
      const auto entry = fleet_->measurements.stations.find(to_lower_case(station.name));
      if (entry == fleet_->measurements.stations.end()) continue;
      const auto& [recent_passes, outage] = entry->second;
      station.failure_probability = estimate_failure_probability(station.failure_probability, recent_passes);
      if (outage.empty()) continue;
      const WallTime start = get_time() + std::max(station.lead_time, parse_duration(arguments_.lead_time));
      station.unavailable_periods.push_back({start, std::max(start, problem_.period.end)});
      std::ranges::sort(station.unavailable_periods);
      warnings_.insert(warnings_.begin(),
                       fmt::format("{} is {}, so it gets no contact from {}", station.name, outage,
                                   format_time(std::chrono::ceil<std::chrono::seconds>(start))));
    }
  }

  void add_groups() {
    const auto add_name = [this](std::string_view name) -> NodeId {
      if (is_live()) fleet_->cluster.get_node(name);
      if (names_.stations.find_index(name))
        throw Error(ErrorCode::kInvalidArgument, "'{}' is a station", name);
      return names_.nodes.add_name(name);
    };
    std::vector<Crosslink> crosslinks;
    if (!arguments_.tables.crosslinks_path.empty()) {
      crosslinks = read_crosslink_table(arguments_.tables.crosslinks_path, add_name);
    } else if (is_live()) {
      crosslinks = fleet_->plan.get_relay_plan().crosslinks;
      for (Crosslink& crosslink : crosslinks) {
        for (NodeId* node : {&crosslink.node, &crosslink.peer})
          *node = names_.nodes.add_name(fleet_->cluster.get_node(*node).name);
      }
    }
    problem_.groups = find_crosslink_groups(crosslinks, problem_.period, problem_.passes);
    assumptions_["groups"] = Json::array();
    for (const CrosslinkGroup& group : problem_.groups) {
      Json& nodes = assumptions_["groups"].emplace_back();
      for (const std::uint32_t node : group.nodes) nodes.push_back(names_.nodes.get_names()[node]);
    }
    if (problem_.groups.empty() && !crosslinks.empty())
      warnings_.emplace_back(
          "the schedule ignores the crosslinks: none lasts for 90% of the period with a third of the mean "
          "downlink");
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
        if (contact.start <= get_time() && period.overlaps({contact.start, contact.end}))
          contact = clip_pass(contact, contact.start, period.start);
      }
      if (booked_contact.end > std::max(contact.end, get_time()))
        interrupted_contacts_.push_back(clip_pass(booked_contact, contact.end, booked_contact.end));
    }
    std::erase_if(current_plan_, [](const Pass& contact) { return contact.rows.empty(); });
    Bookings bookings{current_plan_, provider_.add_booked_offers(current_plan_), get_time(),
                      get_time() + parse_duration(arguments_.lead_time)};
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
    for (const CrosslinkGroup& group : problem_.groups) {
      const bool has_contact =
          std::ranges::any_of(group.nodes, [&](std::uint32_t node) { return bool{can_learn_plan[node]}; });
      for (const std::uint32_t node : group.nodes) can_learn_plan[node] = has_contact;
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
        const NodeMeasurements& measurements = get_measurements(name);
        apply_measurements(demand, measurements, get_time());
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
      const NodeMeasurements& measurements = get_measurements(names_.nodes.get_names()[node]);
      if (auto deadlines = list_pull_deadlines(node, measurements.pending_pulls, problem_.period.start);
          !deadlines.empty())
        pull_deadlines_[node] = std::move(deadlines);
    }
    if (pull_deadlines_.empty()) return {};
    const bool needs_baseline = !arguments_.should_follow;
    SchedulingProblem baseline = needs_baseline ? problem_ : SchedulingProblem();
    unlimited_plan_ = list_reserved_passes(problem_.passes, book_without_limits(problem_));
    for (const auto& [node, deadlines] : pull_deadlines_)
      add_uplink_targets(problem_, deadlines, UplinkCurve(problem_, unlimited_plan_, node));
    if (!needs_baseline || std::ranges::all_of(problem_.traffic, [](const Traffic& traffic) {
          return traffic.uplink_targets.empty();
        }))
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

  ScheduleResult create_result(const ContactSchedule& schedule,
                               const std::optional<ContactSchedule>& baseline) {
    ScheduleResult result{names_, merge_plan(problem_, schedule.reservations, frozen_contacts_)};
    warn_of_gaps(result.plan);
    const ScheduleComparison comparison = compare_schedule(problem_, schedule);
    if (const double fraction = comparison.schedule.unfinished_fraction;
        fraction >= kNotableUnfinishedFraction)
      warnings_.push_back(fmt::format(
          "{:.0f}% of the pushes do not finish within the plan; their waits count only until its end",
          100 * fraction));
    result.details = {{"prediction", describe_comparison(comparison)}, {"assumptions", assumptions_}};
    if (!arguments_.advice_path.empty()) {
      result.details["advice"] = describe_advice(schedule, names_);
      write_text_file(arguments_.advice_path, format_csv_records("node,time", result.details["advice"]));
    }
    if (is_live()) add_changes(result);
    result.summary += format_comparison(comparison);
    if (is_live()) result.summary += report_deadlines(schedule, baseline, result.plan, result.details);
    result.warnings = std::move(warnings_);
    return result;
  }

  void add_changes(ScheduleResult& result) const {
    PlanChanges& changes = result.changes = compare_plans(current_plan_, result.plan);
    changes.cancelled.insert(changes.cancelled.begin(), interrupted_contacts_.begin(),
                             interrupted_contacts_.end());
    result.differs_from_fleet = !has_same_rows(fleet_plan_, result.plan);
    result.details["changes"] = describe_changes(changes, names_, provider_);
    result.changes_table = format_csv_records(
        provider_.has_offers() ? "action,node,station,start,end,contact_id" : "action,node,station,start,end",
        result.details["changes"]);
    if (!arguments_.changes_path.empty()) write_text_file(arguments_.changes_path, result.changes_table);
    result.summary = fmt::format("Keep {} contacts, cancel {} and book {}.\n", changes.kept_count,
                                 changes.cancelled.size(), changes.booked.size());
  }

  const ScheduleArguments& arguments_;
  const FleetState* fleet_;
  SchedulingProblem problem_;
  PassNames names_;
  ProviderContacts provider_;
  WallTime visibility_start_;
  std::vector<Pass> fleet_plan_;
  std::vector<Pass>
      current_plan_;  // With the bookings that fleet_plan_ lacks, and without the rejected ones.
  std::vector<Pass> interrupted_contacts_;  // The parts of running contacts that --unavailable cancels.
  std::vector<Pass> frozen_contacts_;
  std::map<std::uint32_t, std::vector<PullDeadline>> pull_deadlines_;  // By node.
  std::vector<Pass> unlimited_plan_;                                   // Empty without pull_deadlines_.
  std::vector<std::string> warnings_;
  Json assumptions_;
};

}  // namespace

VisiblePasses read_visible_passes(const ScheduleArguments& arguments) {
  VisiblePasses visible;
  visible.stations =
      arguments.tables.read_stations({.minimum_contact = parse_duration(arguments.minimum_contact),
                                      .lead_time = parse_duration(arguments.lead_time),
                                      .price = arguments.price,
                                      .failure_probability = arguments.failure_percent / 100},
                                     &visible.warnings);
  visible.names.stations = index_station_names(visible.stations);
  visible.passes = visible.names.read_passes(
      arguments.visibility_path, std::bind_front(&ProviderContacts::add_offer, &visible.provider));
  apply_station_rates(visible.passes, visible.stations);
  if (visible.passes.empty())
    throw Error(ErrorCode::kInvalidArgument, "{} has no passes", arguments.visibility_path.string());
  visible.span = compute_span(visible.passes);
  return visible;
}

ScheduleResult compute_schedule_result(const ScheduleArguments& arguments, VisiblePasses visible,
                                       const FleetState* fleet) {
  return ScheduleRun(arguments, std::move(visible), fleet).compute_result();
}

}  // namespace obt
