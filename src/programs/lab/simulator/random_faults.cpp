#include "programs/lab/simulator/random_faults.h"

#include <set>

#include "base/config/text_values.h"
#include "base/simulation/virtual_scheduler.h"

namespace obt {
namespace {

using enum DeviceFaultType;
using enum EventAction;

class FaultGenerator {
 public:
  FaultGenerator(SimulationCase& simulation_case, SeededRandom& random)
      : result_(simulation_case), random_(random) {}

  void set_time(Duration time) { time_ = std::clamp(time, 0ns, scenario_.duration); }

  void add_outage(EventAction action) {
    add_event(action, action == kPartition ? draw_ground_node() : draw_any_node());
  }

  // At most one station and one gateway, and not the last of its role or one to which a user submits.
  void destroy_machine() {
    const NodeId node = draw_ground_node();
    const Role role = scenario_.get_node(node).role;
    if (list_nodes(scenario_, role).size() > 1 &&
        std::ranges::count(scenario_.transfers, node, &ScenarioTransfer::ordered_by) == 0 &&
        destroyed_roles_.insert(role).second)
      add_event(kKill, node).duration.reset();
  }

  void add_archive_outage() {
    const auto action = random_.draw_element<EventAction>({kKill, kPartition});
    for (const NodeId gateway : list_nodes(scenario_, Role::kArchive))
      add_event(action, gateway).duration = random_.draw_duration(5s, 40s);
  }

  void add_clock_step() {
    const auto maximum_offset = random_.draw_element<Duration>({3s, 300s});
    add_event(kClockSkew, draw_any_node()).clock_offset =
        random_.draw_duration(-maximum_offset, maximum_offset);
  }

  void add_disk_loss(Role role) {
    const NodeId node = draw_node(role);
    add_event(random_.draw_element<EventAction>({kWipe, kRollback}), node);
  }

  // Perhaps with a restart and a wrong clock, and while a ground node is partitioned.
  void add_orbital_disk_loss() {
    add_disk_loss(Role::kOrbital);
    const NodeId node = scenario_.events.back().target;
    if (random_.draw_bool(0.7)) scenario_.events.back().duration = 100ms;
    const Duration restart_time = time_ + random_.draw_duration(200ms, 5s);
    const bool restarts = random_.draw_bool(0.4);
    if (restarts) scenario_.events.push_back({restart_time, kKill, node, 100ms});
    if (random_.draw_bool(0.3))
      scenario_.events.push_back(
          {time_ / 2, kPartition, draw_ground_node(), random_.draw_element<Duration>({1s, 20s, 100s})});
    if (random_.draw_bool(0.7)) return;
    if (restarts) scenario_.events.push_back({.time = restart_time, .action = kClockSkew, .target = node});
    const Duration offset =
        restarts ? random_.draw_element<Duration>({-kSimulationEpoch.time_since_epoch(), -1h, 365 * 24h})
                 : random_.draw_duration(-30s, 0s);
    add_event(kClockSkew, node).clock_offset = offset;
  }

  void add_device_fault(DeviceFaultType type) {
    DeviceFault fault{type, draw_any_node(), time_, draw_outage()};
    fault.waits_for_activity = random_.draw_bool(0.6);
    if (type == kOneWayPartition) {
      fault.node = draw_ground_node();
      fault.peer = draw_ground_node();
    }
    if (type >= kStoreOutage) fault.node = draw_node(Role::kArchive);
    if (type == kStoreStall) fault.duration = random_.draw_duration(1ms, 4s);
    result_.device_faults.push_back(fault);
  }

  // Gateways are often restarted or restored together with the store.
  void add_store_fault(StoreFaultType type) {
    const StoreFault& fault = result_.store_faults.emplace_back(
        StoreFault{type, time_, random_.draw_duration(0s, time_), random_.draw_duration(10ms, 10s)});
    const auto restart_probability = random_.draw_element<double>({0, 0.7});
    for (const NodeId gateway : list_nodes(scenario_, Role::kArchive)) {
      if (!random_.draw_bool(restart_probability)) continue;
      scenario_.events.push_back({time_, random_.draw_element<EventAction>({kKill, kWipe, kRollback}),
                                  gateway, random_.draw_duration(10ms, 3s), fault.snapshot_time});
    }
  }

  // Gateways are often lost together with their store.
  void add_mirror_fault(MirrorFaultType type) {
    result_.mirror_faults.push_back(
        {type, time_, random_.draw_duration(1ms, random_.draw_element<Duration>({1s, 4s, 20s}))});
    const double wipe_probability =
        type >= MirrorFaultType::kMirrorOutage ? 0 : random_.draw_element<double>({0, 0.5, 1});
    for (const NodeId gateway : list_nodes(scenario_, Role::kArchive)) {
      if (random_.draw_bool(wipe_probability))
        scenario_.events.push_back({time_, kWipe, gateway, random_.draw_duration(10ms, 3s)});
    }
    // The first copy waits for a suspended gateway, so the operator decommissions it.
    const std::vector<NodeId> gateways = list_nodes(scenario_, Role::kArchive);
    if (gateways.size() < 2 || type == MirrorFaultType::kMirrorOutage || !random_.draw_bool(0.2)) return;
    scenario_.events.push_back({time_, kPause, gateways.back(), random_.draw_duration(20s, 60s)});
    result_.decommissions.push_back({gateways.front(), time_ + 12s, gateways.back()});
  }

  void add_base_fault() {
    using enum BaseFaultType;
    const auto checkpoint =
        std::ranges::find(scenario_.transfers, ContentKind::kCheckpoint, &ScenarioTransfer::content);
    if (checkpoint == scenario_.transfers.end()) return;
    if (random_.draw_bool(0.7)) result_.base_faults.push_back({kPrunedFiles, checkpoint->node, time_});
    result_.base_faults.push_back(
        {random_.draw_element<BaseFaultType>({kLostPins, kCorruptPin, kCorruptCopy, kDeletedInboxFiles}),
         checkpoint->node, time_});
  }

  void add_abandonment() {
    const std::size_t row_index = draw_recent_row();
    add_event(kAbandon, draw_command_node(row_index)).transfer_index = row_index;
  }

  void add_predecessor_abandonment() {
    const std::size_t row_index = draw_recent_row();
    result_.stream_releases.push_back({draw_command_node(row_index), time_, row_index});
  }

  void add_priority_change() {
    const std::size_t row_index = draw_recent_row();
    result_.priority_changes.push_back(
        {draw_command_node(row_index), time_, row_index, random_.draw_element<std::int32_t>({-3, 9})});
  }

  void add_file_deletion(bool prunes) {
    const std::size_t row_index = random_.draw_integer(0, draw_recent_row());
    const ScenarioTransfer& row = scenario_.transfers[row_index];
    result_.file_deletions.push_back(
        {row.direction == Direction::kPush ? draw_node(Role::kArchive) : row.node, time_, row_index});
    if (prunes) result_.file_deletions.back().kept_count = random_.draw_integer(0, 1);
  }

  void add_plan_load() {
    const std::string name = fmt::format("plan-{}.csv", scenario_.replacement_plans.size() + 1);
    scenario_.replacement_plans[name] = random_.draw_bool(0.5) ? scenario_.contacts : scenario_.plan;
    add_event(kLoadPlan, draw_node(Role::kArchive)).plan_file = name;
  }

  void add_station_drain() {
    result_.station_drain = {draw_node(Role::kStation), time_, time_ + draw_outage() + 1s};
  }

  void add_decommission() {
    result_.decommissions.push_back({draw_node(Role::kArchive), time_, draw_node(Role::kStation)});
  }

  // The operator may remove a destroyed machine from the fleet, instead of decommissioning it.
  void add_fleet_change(FleetChangeType type) {
    result_.key_rotation_times.clear();  // A rotation by files has no effect without `obt fleet apply`.
    FleetChange change{type, time_};
    if (type == FleetChangeType::kRemoval) {
      const std::size_t event_count = scenario_.events.size();
      destroy_machine();
      if (scenario_.events.size() == event_count) return;
      change = {type, time_ + draw_outage(), scenario_.events.back().target};
    }
    result_.fleet_changes.push_back(change);
    if (type == FleetChangeType::kApply) add_station();
  }

  void add_key_rotation() {
    if (!result_.fleet_changes.empty()) return;
    result_.key_rotation_times = {time_, draw_busy_time(scenario_, random_),
                                  draw_busy_time(scenario_, random_)};
    std::ranges::sort(result_.key_rotation_times);
  }

  // The operator loads a plan with the station once every node knows it.
  void add_station() {
    if (result_.station_addition || list_nodes(scenario_, Role::kStation).size() == 1) return;
    result_.station_addition = {draw_node(Role::kStation), time_, random_.draw_duration(0s, 2s)};
    time_ += result_.station_addition->reload_delay;
    add_plan_load();
  }

 private:
  ScenarioEvent& add_event(EventAction action, NodeId node) {
    return scenario_.events.emplace_back(ScenarioEvent{
        time_, action, node, draw_outage(), action == kRollback ? random_.draw_duration(0s, time_) : 0s});
  }

  Duration draw_outage() {
    return random_.draw_duration(1ms, random_.draw_element<Duration>({100ms, 100ms, 1s, 2s, 15s, 90s}));
  }

  // Each case favours one node of each role, so that faults meet.
  NodeId draw_node(Role role) {
    const std::vector<NodeId> nodes = list_nodes(scenario_, role);
    return random_.draw_bool(0.4) ? nodes[favoured_index_ % nodes.size()] : random_.draw_element(nodes);
  }
  NodeId draw_ground_node() {
    return draw_node(random_.draw_element<Role>({Role::kStation, Role::kArchive}));
  }
  NodeId draw_any_node() { return random_.draw_bool(0.3) ? draw_node(Role::kOrbital) : draw_ground_node(); }
  NodeId draw_command_node(std::size_t row_index) {
    return random_.draw_bool(0.5) ? scenario_.transfers[row_index].node : draw_node(Role::kArchive);
  }

  // One of the last rows that are submitted by time_, which is probably still pending.
  std::size_t draw_recent_row() {
    const auto end = std::ranges::upper_bound(scenario_.transfers, time_, {}, &ScenarioTransfer::time);
    const std::size_t last_index = std::max<std::ptrdiff_t>(end - scenario_.transfers.begin(), 1) - 1;
    return last_index - random_.draw_integer(0, std::min<std::size_t>(last_index, 3));
  }

  SimulationCase& result_;
  Scenario& scenario_ = result_.scenario;
  SeededRandom& random_;
  Duration time_{};  // Of the fault that is being added.
  std::uint64_t favoured_index_ = random_.draw_bits();
  std::set<Role> destroyed_roles_;
};

struct FaultKind {
  std::string_view name;
  std::size_t weight = 1;  // Its frequency in undirected cases.
  void (*add_fault)(FaultGenerator&) = nullptr;
};

template <auto kMethod, auto... kArguments>
void call_method(FaultGenerator& generator) {
  (generator.*kMethod)(kArguments...);
}

constexpr auto kFaultKinds = std::to_array<FaultKind>({
    {"kill", 10, call_method<&FaultGenerator::add_outage, kKill>},
    {"pause", 5, call_method<&FaultGenerator::add_outage, kPause>},
    {"destroyed_machine", 2, call_method<&FaultGenerator::destroy_machine>},
    {"clock_step", 5, call_method<&FaultGenerator::add_clock_step>},
    {"partition", 5, call_method<&FaultGenerator::add_outage, kPartition>},
    {"one_way_partition", 5, call_method<&FaultGenerator::add_device_fault, kOneWayPartition>},
    {"archive_outage", 3, call_method<&FaultGenerator::add_archive_outage>},
    {"power_loss", 14, call_method<&FaultGenerator::add_device_fault, kPowerLoss>},
    {"failed_sync", 5, call_method<&FaultGenerator::add_device_fault, kFailedSync>},
    {"failed_operation", 5, call_method<&FaultGenerator::add_device_fault, kFailedOperation>},
    {"full_disk", 5, call_method<&FaultGenerator::add_device_fault, kFullDisk>},
    {"slow_disk", 5, call_method<&FaultGenerator::add_device_fault, kSlowDisk>},
    {"bit_flip", 9, call_method<&FaultGenerator::add_device_fault, kBitFlip>},
    {"lost_block", 25, call_method<&FaultGenerator::add_device_fault, kLostBlock>},
    {"orbital_disk_loss", 5, call_method<&FaultGenerator::add_orbital_disk_loss>},
    {"station_disk_loss", 4, call_method<&FaultGenerator::add_disk_loss, Role::kStation>},
    {"gateway_disk_loss", 4, call_method<&FaultGenerator::add_disk_loss, Role::kArchive>},
    {"store_outage", 4, call_method<&FaultGenerator::add_device_fault, kStoreOutage>},
    {"slow_store", 2, call_method<&FaultGenerator::add_device_fault, kSlowStore>},
    {"lost_store_replies", 3, call_method<&FaultGenerator::add_device_fault, kLostStoreReplies>},
    {"store_stall", 3, call_method<&FaultGenerator::add_device_fault, kStoreStall>},
    {"store_crash", 3, call_method<&FaultGenerator::add_device_fault, kStoreCrash>},
    {"store_restore", 2, call_method<&FaultGenerator::add_store_fault, StoreFaultType::kRestore>},
    {"expired_records", 1, call_method<&FaultGenerator::add_store_fault, StoreFaultType::kExpiry>},
    {"store_unmount", 1, call_method<&FaultGenerator::add_store_fault, StoreFaultType::kUnmount>},
    {"lost_shards", 1, call_method<&FaultGenerator::add_store_fault, StoreFaultType::kLostShards>},
    {"damaged_record", 1, call_method<&FaultGenerator::add_store_fault, StoreFaultType::kDamagedRecord>},
    {"full_store", 1, call_method<&FaultGenerator::add_store_fault, StoreFaultType::kFull>},
    {"base_loss", 30, call_method<&FaultGenerator::add_base_fault>},
    {"abandon", 5, call_method<&FaultGenerator::add_abandonment>},
    {"abandon_predecessors", 1, call_method<&FaultGenerator::add_predecessor_abandonment>},
    {"priority", 4, call_method<&FaultGenerator::add_priority_change>},
    {"rm", 2, call_method<&FaultGenerator::add_file_deletion, false>},
    {"prune", 2, call_method<&FaultGenerator::add_file_deletion, true>},
    {"plan_load", 4, call_method<&FaultGenerator::add_plan_load>},
    {"drain", 2, call_method<&FaultGenerator::add_station_drain>},
    {"decommission", 1, call_method<&FaultGenerator::add_decommission>},
    {"key_rotation", 1, call_method<&FaultGenerator::add_key_rotation>},
    {"added_station", 1, call_method<&FaultGenerator::add_station>},
    {"fleet_addition", 1, call_method<&FaultGenerator::add_fleet_change, FleetChangeType::kApply>},
    {"fleet_rotation", 2, call_method<&FaultGenerator::add_fleet_change, FleetChangeType::kRotation>},
    {"fleet_removal", 1, call_method<&FaultGenerator::add_fleet_change, FleetChangeType::kRemoval>},
    // add_random_mirror_faults() draws these.
    {"lost_primary", 0, call_method<&FaultGenerator::add_mirror_fault, MirrorFaultType::kLostPrimary>},
    {"early_promotion", 0, call_method<&FaultGenerator::add_mirror_fault, MirrorFaultType::kEarlyPromotion>},
    {"lost_mirror", 0, call_method<&FaultGenerator::add_mirror_fault, MirrorFaultType::kLostMirror>},
    {"mirror_outage", 0, call_method<&FaultGenerator::add_mirror_fault, MirrorFaultType::kMirrorOutage>},
    {"restored_mirror", 0, call_method<&FaultGenerator::add_mirror_fault, MirrorFaultType::kRestoredMirror>},
    {"damaged_mirror", 0, call_method<&FaultGenerator::add_mirror_fault, MirrorFaultType::kDamagedMirror>},
    {"reattachment", 0, call_method<&FaultGenerator::add_mirror_fault, MirrorFaultType::kReattachment>},
});

void sort_events(Scenario& scenario) { std::ranges::stable_sort(scenario.events, {}, &ScenarioEvent::time); }

}  // namespace

std::vector<std::string_view> list_fault_kinds() {
  std::vector<std::string_view> names;
  std::ranges::transform(kFaultKinds, std::back_inserter(names), &FaultKind::name);
  return names;
}

Duration draw_busy_time(const Scenario& scenario, SeededRandom& random) {
  if (scenario.contacts.empty() || random.draw_bool(0.3)) return random.draw_duration(0s, scenario.duration);
  const ScenarioContact pass = random.draw_element(scenario.contacts);
  return random.draw_duration(pass.start, pass.end);
}

void add_random_faults(SimulationCase& simulation_case, SeededRandom& random) {
  std::vector<const FaultKind*> kinds;
  for (const FaultKind& kind : kFaultKinds) kinds.insert(kinds.end(), kind.weight, &kind);
  // Each case favours a few kinds, so that rare repetitions of one kind occur.
  const std::vector favoured_kinds{random.draw_element(kinds), random.draw_element(kinds),
                                   random.draw_element(kinds), random.draw_element(kinds)};
  FaultGenerator generator(simulation_case, random);
  for (int count = random.draw_element<int>({0, 2, 6, 10, 15, 20, 30, 40}); count > 0; --count) {
    generator.set_time(draw_busy_time(simulation_case.scenario, random));
    random.draw_element(random.draw_bool(0.6) ? kinds : favoured_kinds)->add_fault(generator);
  }
  sort_events(simulation_case.scenario);
}

void add_random_mirror_faults(SimulationCase& simulation_case, SeededRandom& random) {
  using enum MirrorFaultType;
  FaultGenerator generator(simulation_case, random);
  for (int count = random.draw_element<int>({1, 1, 2, 4}); count > 0; --count) {
    generator.set_time(draw_busy_time(simulation_case.scenario, random));
    generator.add_mirror_fault(random.draw_element<MirrorFaultType>(
        {kLostPrimary, kLostPrimary, kEarlyPromotion, kLostMirror, kMirrorOutage, kRestoredMirror,
         kDamagedMirror, kReattachment}));
  }
  sort_events(simulation_case.scenario);
}

void add_directed_faults(SimulationCase& simulation_case, const std::vector<std::string>& kinds,
                         SeededRandom& random) {
  const Duration center_time = draw_busy_time(simulation_case.scenario, random);
  const auto spread = random.draw_element<Duration>({50ms, 1s, 5s});
  FaultGenerator generator(simulation_case, random);
  for (const std::string& name : kinds) {
    for (int count = random.draw_element<int>({1, 1, 2, 3}); count > 0; --count) {
      generator.set_time(center_time + random.draw_duration(-spread, spread));
      kFaultKinds.at(parse_choice(name, list_fault_kinds())).add_fault(generator);
    }
  }
  sort_events(simulation_case.scenario);
}

}  // namespace obt
