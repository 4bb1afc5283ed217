#include "programs/cli/plan_follower.h"

#include <set>
#include <thread>

#include "format/plan/crosslink_plan.h"
#include "programs/cli/booking_hook.h"
#include "programs/cli/client_session.h"
#include "programs/cli/plan_output.h"

namespace obt {
namespace {

constexpr Duration kFollowPollInterval = 2s;
constexpr Duration kFirstMeasurementTimeLimit = 20s;  // For the transfers of nodes, which take turns.
constexpr Duration kMeasurementTimeLimit = 1s;
constexpr Duration kStationChangeDelay =
    10s;  // Beyond the gateway's own timeout. A restart cancels no booking.
constexpr Duration kReplanRetryInterval = 10s;
constexpr Duration kMinimumApplyTimeout = 1min;

using FileVersions = std::map<Path, std::filesystem::file_time_type>;

// What a plan depends on, besides time and the traffic.
struct ReplanInputs {
  FileVersions files;
  std::set<std::string> dead_stations;
  std::set<std::string> deadline_pull_ids;
  std::uint64_t plan_version = 0;
};

void print_follower_line(std::string_view text) {
  fmt::print(stderr, "{} {}\n", format_time(std::chrono::floor<std::chrono::seconds>(WallTime::clock::now())),
             text);
}

class PlanFollower {
 public:
  PlanFollower(const ScheduleArguments& arguments, const GlobalOptions& global)
      : arguments_(arguments),
        global_(global),
        file_versions_(read_file_versions()),
        visible_(read_visible_passes(arguments)) {}

  bool has_planned() const { return planned_inputs_.has_value(); }

  void poll_fleet() {
    // A file that is being written has another version at the next poll.
    const FileVersions versions = read_file_versions();
    if (std::exchange(polled_file_versions_, versions) == versions && versions != file_versions_) {
      session_ = std::make_unique<ClientSession>(global_);
      visible_ = read_visible_passes(arguments_);
      file_versions_ = versions;
    }
    update_fleet_measurements(session_->client, measurements_,
                              planned_inputs_ ? kMeasurementTimeLimit : kFirstMeasurementTimeLimit);
    ReplanInputs inputs = collect_inputs();
    const std::string cause = find_replan_cause(inputs);
    if (cause.empty()) return;
    print_follower_line("replanning: " + cause);
    const MonotonicTime start_time = MonotonicTime::clock::now();
    const std::size_t rejection_count = rejection_tables_.size();
    inputs.plan_version = replan_fleet();
    planned_inputs_ = std::move(inputs);
    planning_time_ = start_time;
    has_new_rejections_ = rejection_tables_.size() > rejection_count;
    expire_rejections();
  }

 private:
  FileVersions read_file_versions() const {
    const PlanningTables& tables = arguments_.tables;
    FileVersions versions;
    for (const Path& path :
         {global_.cluster_path, arguments_.visibility_path, arguments_.rejected_path, tables.stations_path,
          tables.unavailable_path, tables.demand_path, tables.crosslinks_path}) {
      std::error_code error;  // The file's reader reports it.
      versions[path] = std::filesystem::last_write_time(path, error);
    }
    return versions;
  }

  // It also withholds a station's new state from measurements_, until that has lasted.
  ReplanInputs collect_inputs() {
    ReplanInputs inputs{.files = file_versions_, .plan_version = measurements_.plan_version};
    const MonotonicTime now = MonotonicTime::clock::now();
    for (auto& [name, station] : measurements_.stations) {
      auto& [outage, time] = station_states_.try_emplace(name, station.outage, now).first->second;
      if (station.outage == outage || now - time >= kStationChangeDelay)
        std::tie(outage, time) = std::tie(station.outage, now);
      station.outage = outage;
      if (!outage.empty()) inputs.dead_stations.insert(name);
    }
    for (const auto& [name, node] : measurements_.nodes) {
      for (const PendingPull& pull : node.pending_pulls) {
        if (pull.deadline) inputs.deadline_pull_ids.insert(pull.id);
      }
    }
    return inputs;
  }

  // Empty if the plan can stay.
  std::string find_replan_cause(const ReplanInputs& inputs) const {
    if (!planned_inputs_) return "start";
    if (inputs.dead_stations != planned_inputs_->dead_stations) return "a station's state has changed";
    if (inputs.files != planned_inputs_->files) return "a file has changed";
    if (inputs.plan_version != planned_inputs_->plan_version) return "another plan was loaded";
    if (!std::ranges::includes(planned_inputs_->deadline_pull_ids, inputs.deadline_pull_ids))
      return "a new pull has a deadline";
    if (has_new_rejections_) return "the hook rejected bookings";
    return MonotonicTime::clock::now() - planning_time_ >= parse_duration(arguments_.interval)
               ? "--interval has elapsed"
               : "";
  }

  // Returns the version of the fleet's plan afterwards.
  std::uint64_t replan_fleet() {
    const MonotonicTime deadline =
        MonotonicTime::clock::now() + std::max(parse_duration(arguments_.lead_time), kMinimumApplyTimeout);
    const FleetState fleet{session_->cluster, session_->client.get_plan(), measurements_, rejection_tables_};
    ScheduleResult result = compute_schedule_result(arguments_, visible_, &fleet);
    print_plan_findings(stderr, "warning", result.warnings);
    RelayPlan relay_plan;
    if (const Path& path = arguments_.tables.crosslinks_path; !path.empty()) {
      if (!session_->cluster.has_crosslinks())
        throw Error(ErrorCode::kInvalidArgument,
                    "--crosslinks requires the key crosslink_plan in the cluster file");
      relay_plan.crosslinks = read_crosslink_file(path, session_->cluster);
      std::ranges::stable_sort(relay_plan.crosslinks, {}, &Crosslink::start);
      relay_plan.is_loaded = relay_plan.crosslinks != fleet.plan.get_relay_plan().crosslinks;
    }
    resolve_contacts(result);  // Nothing may be booked for a plan that cannot be loaded.
    if (!arguments_.hook_path.empty() && !(result.changes.booked.empty() && result.changes.cancelled.empty()))
      retry_until(deadline, [&] { book_changes(result, deadline); });
    if (!result.differs_from_fleet && !relay_plan.is_loaded) {
      print_follower_line("the plan stays");
      return fleet.plan.get_version();
    }
    const ContactPlan plan(0, resolve_contacts(result), std::move(relay_plan));
    std::uint64_t version = 0;
    // The bookings have been made, and only the loaded plan records them.
    retry_until(MonotonicTime::max(), [&] { version = session_->client.load_plan(plan).at("version"); });
    Json report = result.details.at("prediction").at("schedule");
    report.update({{"version", version},
                   {"booked_count", result.changes.booked.size()},
                   {"cancelled_count", result.changes.cancelled.size()},
                   {"warnings", result.warnings}});
    session_->print_result(report, fmt::format("Loaded plan version {}. {}", version, result.summary));
    return version;
  }

  // An attempt that the node or the hook has refused as invalid is not repeated.
  static void retry_until(MonotonicTime deadline, const std::function<void()>& attempt) {
    for (;; std::this_thread::sleep_for(kFollowPollInterval)) {
      try {
        return attempt();
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::kInvalidArgument ||
            MonotonicTime::clock::now() + kFollowPollInterval >= deadline)
          throw;
        print_follower_line(fmt::format("will retry: {}", error.what()));
      }
    }
  }

  // Removes the bookings that the hook rejects from `result`.
  void book_changes(ScheduleResult& result, MonotonicTime deadline) {
    const std::string table = run_booking_hook(arguments_.hook_path, result.changes_table, deadline);
    ProviderContacts provider;
    provider.read_rejections({"the hook's rejections", table}, result.names);
    const std::vector<Pass> requested = result.changes.booked;
    provider.remove_rejected_passes(result.changes.booked);
    const std::vector<Pass> rejected = compare_plans(result.changes.booked, requested).booked;
    if (rejected.empty()) return;
    result.plan = compare_plans(rejected, result.plan).booked;
    result.summary += fmt::format("The hook rejected {} of the bookings, which the prediction includes.\n",
                                  rejected.size());
    rejection_tables_.push_back(table);
    rejection_end_times_.push_back(compute_span(rejected).end);
  }

  void expire_rejections() {
    while (!rejection_end_times_.empty() && rejection_end_times_.front() < measurements_.time) {
      rejection_tables_.erase(rejection_tables_.begin());
      rejection_end_times_.erase(rejection_end_times_.begin());
    }
  }

  std::vector<Contact> resolve_contacts(const ScheduleResult& result) const {
    std::map<NodeId, NodeId> node_ids;  // By index. The tables may name others, which the cluster lacks.
    std::map<NodeId, NodeId> station_ids;
    const auto get_id = [this](std::map<NodeId, NodeId>& ids, const NameIndex& names, NodeId index) {
      const auto [entry, is_new] = ids.try_emplace(index);
      if (is_new) entry->second = session_->cluster.get_node(names.get_names()[index]).id;
      return entry->second;
    };
    std::vector<Contact> contacts = list_pass_rows(result.plan);
    for (Contact& contact : contacts) {
      contact.node = get_id(node_ids, result.names.nodes, contact.node);
      contact.station = get_id(station_ids, result.names.stations, contact.station);
    }
    return contacts;
  }

  const ScheduleArguments& arguments_;
  const GlobalOptions& global_;
  FileVersions file_versions_;  // Of visible_ and session_.
  FileVersions polled_file_versions_;
  VisiblePasses visible_;
  std::unique_ptr<ClientSession> session_ = std::make_unique<ClientSession>(global_);
  FleetMeasurements measurements_;
  // The outage that counts for each station, and when it was last observed.
  std::map<std::string, std::pair<std::string, MonotonicTime>> station_states_;
  std::optional<ReplanInputs> planned_inputs_;
  MonotonicTime planning_time_;
  std::vector<std::string> rejection_tables_;
  std::vector<WallTime> rejection_end_times_;  // Of the last pass of each table.
  bool has_new_rejections_ = false;
};

}  // namespace

void follow_fleet(ScheduleArguments arguments, const GlobalOptions& global) {
  if (arguments.horizon.empty()) arguments.horizon = "1d";
  if (!arguments.hook_path.empty()) validate_booking_hook(arguments.hook_path);
  PlanFollower follower(arguments, global);
  for (;; std::this_thread::sleep_for(kFollowPollInterval)) {
    try {
      follower.poll_fleet();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kInvalidArgument && !follower.has_planned()) throw;
      print_follower_line(fmt::format("error: {}; the fleet keeps its plan", error.what()));
      std::this_thread::sleep_for(kReplanRetryInterval);
    }
  }
}

}  // namespace obt
