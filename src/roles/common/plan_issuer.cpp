#include "roles/common/plan_issuer.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <mutex>

#include "archive/object_store/record_format.h"
#include "base/core/file_operations.h"
#include "format/plan/plan_encoding.h"
#include "format/plan/plan_version.h"

namespace obt {
namespace {

constexpr const char* kPlansKey = "plans";
// A report that is further ahead is ignored, so that a faulty peer cannot exhaust the versions.
constexpr std::uint64_t kMaximumVersionLead = 1'000'000 * kPlanVersionStep;
// Another gateway sends only the changes, whereas the store has only the whole plan.
constexpr Duration kGatewayDeltaTimeout = 5s;
constexpr ProblemKind kPlanNotStored = {"plan_not_stored"};
constexpr ProblemKind kPlanMissing = {"plan_missing"};
constexpr ProblemKind kNodeNotInPlan = {"node_not_in_plan"};

std::string format_plan_key(std::uint64_t version) { return fmt::format("{}/{}", kPlansKey, version); }

std::set<std::uint64_t> list_stored_versions(ObjectStore& store) {
  std::set<std::uint64_t> versions;
  for (const std::string& name : store.list_children(kPlansKey)) {
    std::uint64_t version = 0;
    std::from_chars(name.data(), name.data() + name.size(), version);
    if (std::to_string(version) == name) versions.insert(version);
  }
  return versions;
}

std::uint64_t read_stored_version(ObjectStore& store) {
  const std::set<std::uint64_t> versions = list_stored_versions(store);
  return versions.empty() ? 0 : *versions.rbegin();
}

void store_plan(ObjectStore& store, std::uint64_t version, const Bytes& encoded_plan) {
  store.create_record(format_plan_key(version), encode_record(encoded_plan));
  for (const std::uint64_t stored_version : list_stored_versions(store)) {
    if (stored_version < version) store.remove_record(format_plan_key(stored_version));
  }
}

// Raises the version in the key directory to `version`, and returns the result. It outlasts the loss of the
// store and of every ground disk, after which an orbital node that may not transmit cannot report its
// version.
std::uint64_t raise_recorded_version(const KeyDirectoryAccess& keys, std::uint64_t version) {
  if (keys.file_system == nullptr || keys.is_read_only) return version;
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const Path path = keys.path / "plan_version";
  try {
    const Bytes record =
        keys.file_system->get_status(path) ? read_whole_file(*keys.file_system, path) : Bytes();
    std::uint64_t recorded_version = 0;
    const std::string text(as_text(record));
    std::from_chars(text.data(), text.data() + text.size(), recorded_version);
    if (recorded_version >= version) return recorded_version;
    replace_file_durably(*keys.file_system, path, as_bytes(std::to_string(version)));
  } catch (const Error& error) {
    spdlog::warn("cannot update {}: {}", path.string(), error.what());
  }
  return version;
}

ContactPlan read_stored_plan(ObjectStore& store, std::uint64_t version) {
  const std::string key = format_plan_key(version);
  const std::optional<Bytes> record = load_record<Bytes>(store, key);
  if (!record) throw Error(ErrorCode::kUnavailable, "the record {} was replaced while it was read", key);
  return decode_plan(*record);
}

// Those of the newest plan that can be read. A load must also be able to replace a damaged one.
RelayPlan read_loaded_crosslinks(ObjectStore& store, std::uint64_t stored_version,
                                 const ContactPlan& current_plan) {
  RelayPlan relay_plan = current_plan.get_relay_plan();
  try {
    if (stored_version > current_plan.get_version())
      relay_plan = read_stored_plan(store, stored_version).get_relay_plan();
  } catch (const Error& error) {
    spdlog::warn("event=stored_plan_unreadable version={} error={}", stored_version, error.what());
  }
  return relay_plan.is_loaded ? relay_plan : RelayPlan();
}

}  // namespace

PlanIssuer::PlanIssuer(NodeContext& context, PeerTable& peers, const PlanKeeper& keeper,
                       PlanDistributor& distributor, std::shared_ptr<ObjectStore> store)
    : context_(context),
      peers_(peers),
      keeper_(keeper),
      distributor_(distributor),
      store_(std::move(store)),
      synchronization_job_(
          context.loop, context.problems,
          {.problem_kind = kPlanNotStored,
           .action = "compare the contact plan with the store's",
           .remedy = "Make the store reachable. If its plan is damaged, run `obt plan load` again."},
          [this] { return prepare_synchronization(); }) {
  peers_.status_observers.add_observer(
      [this](NodeId peer, const PeerStatus& status) { handle_reported_version(peer, status.plan_version); });
  update_problems();
  if (get_version() > 0) synchronization_job_.schedule_attempt();
}

// A loaded plan names nodes by id, so it has no contacts for a replacement either.
void PlanIssuer::update_problems() {
  if (get_version() >= highest_reported_version_) context_.problems.clear_problem(kPlanMissing);
  for (const NodeConfig& node : context_.cluster.nodes) {
    if (node.role == Role::kArchive || node.transmit != TransmitPolicy::kPlanned ||
        !context_.plan->list_upcoming_contacts(node.id, WallTime::min(), 1).empty() ||
        !context_.plan->list_crosslinks(node.id).empty()) {
      context_.problems.clear_problem(kNodeNotInPlan, node.name);
      continue;
    }
    context_.problems.report_problem(
        kNodeNotInPlan,
        {node.name, node.id,
         fmt::format("it transmits only in planned contacts, and the plan has none for id {}", node.id),
         "Load a plan with its contacts: obt plan load FILE --node " + context_.get_name(context_.self)});
  }
}

void PlanIssuer::load_plan(const SharedPlan& plan, const LoadCallback& callback) {
  const auto prepared = std::make_shared<PreparedPlan>();
  const auto number_plan = [this, plan, prepared, current_plan = context_.plan,
                            known_version = std::max(get_version(), highest_reported_version_),
                            random_value =
                                context_.random.draw_value<std::uint64_t>()](std::uint64_t stored_version) {
    const std::uint64_t version = compute_next_plan_version(
        raise_recorded_version(context_.key_directory, std::max(known_version, stored_version)),
        random_value);
    raise_recorded_version(context_.key_directory, version);
    RelayPlan relay_plan = plan->get_relay_plan();
    if (!relay_plan.is_loaded) relay_plan = read_loaded_crosslinks(*store_, stored_version, *current_plan);
    *prepared = keeper_.prepare_plan(plan->derive_plan(version, std::move(relay_plan)));
  };
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, prepared, number_plan] {
        try {
          number_plan(read_stored_version(*store_));
        } catch (const Error&) {
          number_plan(0);
          throw;
        }
        store_plan(*store_, prepared->plan->get_version(), prepared->encoded_plan);
      },
      [this, prepared, callback, has_report = has_station_status()](const std::optional<Error>& store_error) {
        if (store_error && !has_report) return callback(std::nullopt);
        if (store_error) synchronization_job_.schedule_attempt();
        loaded_version_ = prepared->plan->get_version();
        distributor_.adopt_plan(*prepared);
        // The report arrived while the version was being chosen.
        has_conflicting_report_ = highest_reported_version_ > get_version();
        if (has_conflicting_report_) synchronization_job_.schedule_attempt();
        context_.store.request_commit([callback, version = loaded_version_] { callback(version); });
      });
}

bool PlanIssuer::has_station_status() const {
  return std::ranges::any_of(peers_.get_open_peers(), [this](NodeId peer) {
    return context_.is_station(peer) && peers_.find_status(peer) != nullptr;
  });
}

void PlanIssuer::handle_reported_version(NodeId peer, std::uint64_t version) {
  const bool is_first_report = reporting_peers_.insert(peer).second;
  if (version <= std::max(get_version(), highest_reported_version_) ||
      version > std::max(get_version(), kFirstCountedPlanVersion) + kMaximumVersionLead) {
    return;
  }
  highest_reported_version_ = version;
  has_conflicting_report_ |= is_first_report;
  synchronization_timer_.arm_after(context_.is_gateway(peer) ? kGatewayDeltaTimeout : 0s);
}

// Copies the newer plan from the store to this node, or from this node to the store.
JobAttempt PlanIssuer::prepare_synchronization() {
  if (distributor_.is_preparing_plan()) {
    synchronization_timer_.arm_after(kGatewayDeltaTimeout);
    return {};
  }
  const auto newer_plan = std::make_shared<std::optional<PreparedPlan>>();
  return {[this, newer_plan, plan = context_.plan] {
            const std::uint64_t stored_version = read_stored_version(*store_);
            if (stored_version < plan->get_version())
              store_plan(*store_, plan->get_version(), encode_plan(*plan));
            if (stored_version > plan->get_version())
              *newer_plan = keeper_.prepare_plan(read_stored_plan(*store_, stored_version));
          },
          [this, newer_plan, reported_version = highest_reported_version_] {
            if (*newer_plan) distributor_.adopt_plan(**newer_plan);
            if (reported_version > get_version()) handle_missing_plan();
          }};
}

// A peer has a plan that the store has lost. The store held every load after this process's own, so that plan
// is older than the loaded one despite its version.
void PlanIssuer::handle_missing_plan() {
  if (std::exchange(has_conflicting_report_, false) && loaded_version_ == get_version())
    return load_plan(context_.plan, [](std::optional<std::uint64_t>) {});
  context_.problems.report_problem(
      kPlanMissing,
      {.message = fmt::format("the fleet uses plan version {}, but this node and the store have version {}",
                              highest_reported_version_, get_version()),
       .remedy = "Load the plan on this node with `obt plan load`."});
}

}  // namespace obt
