// The generator of random simulation cases. Changing it changes the meaning of every seed.
#include "lab/simulator/simulation_case.h"
#include "lab/simulator/store_faults.h"
#include "simulation/seeded_random.h"
#include "simulation/simulated_event_loop.h"

namespace obt {
namespace {

constexpr double kLargeCaseProbability = 0.03;
constexpr std::uint64_t kLargeCaseScale = 12;
constexpr double kStoreFaultProbability = 0.2;
constexpr double kDatagramGroundProbability = 0.4;
constexpr double kFastLinkProbability = 0.06;
constexpr double kLongQueueProbability = 0.01;
constexpr double kDiskLossProbability = 0.15;
constexpr double kCheckpointProbability = 0.04;
constexpr double kOverlapProbability = 0.15;
constexpr Duration kDrainTimeout = 1800s;

class CaseGenerator {
 public:
  explicit CaseGenerator(std::uint64_t seed) : random_(compute_split_mix(seed, 0)) {
    scenario_.name = fmt::format("seed-{}", seed);
    scenario_.seed = seed;
  }

  SimulationCase generate_case() {
    draw_settings();
    add_nodes(Role::kOrbital, "sat", draw_choice<int>({1, 1, 2}), orbital_nodes_);
    add_nodes(Role::kStation, "gs", draw_choice<int>({1, 2, 2, 3}), stations_);
    add_nodes(Role::kArchive, "archive", draw_choice<int>({1, 1, 2, 3}), gateways_);
    result_.is_store_on_gateway_disk = gateways_.size() == 1 && random_.draw_bool(0.7);
    for (const NodeId node : orbital_nodes_) add_drifting_passes(node);
    for (std::uint64_t count = random_.draw_integer(1, 14); count > 0; --count) add_transfer();
    if (scenario_.seed >= kFirstCheckpointSeed || random_.draw_bool(kCheckpointProbability))
      add_checkpoint_series();
    if (random_.draw_bool(kLongQueueProbability)) add_long_queue();
    if (random_.draw_bool(kOverlapProbability)) overlap_submissions();
    std::ranges::stable_sort(scenario_.transfers, {}, &ScenarioTransfer::time);
    for (int count = draw_choice<int>({0, 1, 3, 6, 12}); count > 0; --count) add_event();
    if (random_.draw_bool(0.3)) add_archive_outage();
    std::ranges::stable_sort(scenario_.events, {}, &ScenarioEvent::time);
    for (int count = draw_choice<int>({0, 1, 3, 6, 12}); count > 0; --count) add_device_fault();
    add_operator_actions();
    if (random_.draw_bool(kLargeCaseProbability)) {
      scale_sizes(kLargeCaseScale);
      scale_rates(kLargeCaseScale);
    } else if (random_.draw_bool(kFastLinkProbability)) {
      scale_rates(draw_choice<std::uint64_t>({100, 400}));
    }
    if (random_.draw_bool(kDiskLossProbability)) add_orbital_disk_losses();
    add_lost_blocks();
    if (random_.draw_bool(kStoreFaultProbability)) add_store_fault(result_, draw_time(), random_);
    if (random_.draw_bool(kDatagramGroundProbability)) scenario_.ground_protocol = *scenario_.protocol;
    return std::move(result_);
  }

 private:
  template <typename T>
  T draw_choice(const std::vector<T>& choices) {
    return random_.draw_element(choices);
  }

  // Each case favours two kinds of fault, so that rare combinations of a few kinds occur.
  template <typename T>
  T draw_biased_choice(const std::vector<T>& choices) {
    return random_.draw_bool(0.5) ? draw_choice(choices)
                                  : choices[draw_choice(favoured_indexes_) % choices.size()];
  }

  // Mostly during a pass, when nodes have work in progress.
  Duration draw_time() {
    if (scenario_.contacts.empty() || random_.draw_bool(0.3))
      return random_.draw_duration(0s, scenario_.duration);
    const ScenarioContact pass = draw_choice(scenario_.contacts);
    return random_.draw_duration(pass.start, pass.end);
  }
  Duration draw_outage() {
    return random_.draw_duration(1ms, draw_choice<Duration>({100ms, 100ms, 1s, 2s, 15s, 90s}));
  }
  NodeId draw_node() { return static_cast<NodeId>(random_.draw_integer(1, scenario_.nodes.size())); }
  NodeId draw_ground_node() {
    return static_cast<NodeId>(random_.draw_integer(stations_.front(), gateways_.back()));
  }

  void draw_settings() {
    scenario_.duration = random_.draw_duration(5s, 25s);
    scenario_.drain = kDrainTimeout;
    scenario_.protocol =
        draw_choice<LinkProtocol>({LinkProtocol::kCompact, LinkProtocol::kCompact, LinkProtocol::kLtp});
    scenario_.mtu = draw_choice<std::size_t>({1500, 1500, 1500, 1500, 1280, 9000});
    result_.reorder_fraction = draw_choice<double>({0, 0, 0.02, 0.2});
    result_.duplicate_fraction = draw_choice<double>({0, 0, 0.02, 0.2});
    result_.ground_loss_fraction = draw_choice<double>({0, 0, 0.01, 0.1});
    result_.maximum_work_delay = draw_choice<Duration>({50us, 1ms, 5ms});
    result_.must_drain = true;
    result_.drain_passes.emplace();
  }

  void add_nodes(Role role, std::string_view prefix, int count, std::vector<NodeId>& ids) {
    for (int index = 0; index < count; ++index) {
      ScenarioNode node{fmt::format("{}-{}", prefix, index + 1), role};
      if (random_.draw_bool(small_store_probability_)) {
        node.storage_bytes = random_.draw_integer(role == Role::kOrbital ? 700'000 : 150'000, 1'500'000);
      }
      if (role == Role::kStation && random_.draw_bool(0.5))
        node.backhaul = BitRate::from_mbps(random_.draw_real(0.5, 10));
      if (role == Role::kStation) node.backhaul_delay = draw_choice<Duration>({0ms, 5ms, 40ms});
      scenario_.nodes.push_back(node);
      ids.push_back(static_cast<NodeId>(scenario_.nodes.size()));
    }
  }

  // Passes are late, early, short, long, missed, unplanned, overlapping, off their rate, or without uplink.
  void add_drifting_passes(NodeId node) {
    std::map<NodeId, Duration> end_times;  // By station. The contacts of one pair must not overlap.
    for (Duration start = random_.draw_duration(0s, 2s); start + 3s < scenario_.duration;
         start += random_.draw_duration(300ms, 5s)) {
      const ScenarioContact planned{node,
                                    draw_choice(stations_),
                                    start,
                                    start + random_.draw_duration(1s, 2500ms),
                                    BitRate::from_mbps(random_.draw_real(1, 6)),
                                    BitRate::from_mbps(random_.draw_real(0.3, 3))};
      const ScenarioContact actual = draw_actual_contact(planned);
      if (std::min(planned.start, actual.start) < end_times[planned.station]) continue;
      end_times[planned.station] = std::max(planned.end, actual.end);
      if (random_.draw_bool(0.9)) scenario_.plan.push_back(planned);
      if (random_.draw_bool(0.9)) scenario_.contacts.push_back(actual);
    }
  }

  ScenarioContact draw_actual_contact(ScenarioContact contact) {
    if (random_.draw_bool(0.4))
      contact.start = std::max(0ns, contact.start + random_.draw_duration(-200ms, 450ms));
    if (random_.draw_bool(0.4)) contact.end += random_.draw_duration(-500ms, 300ms);
    if (random_.draw_bool(0.2))
      contact.downlink = BitRate::from_mbps(contact.downlink.to_mbps() * random_.draw_real(0.5, 2));
    if (random_.draw_bool(0.1)) contact.uplink = {};
    contact.loss_fraction = draw_choice<double>({0, 0.03, 0.08, 0.08, 0.3});
    contact.delay = draw_choice<Duration>({20ms, 30ms, 40ms, 150ms});
    contact.burst_packets = draw_choice<double>({1, 1, 5});
    return contact;
  }

  std::uint64_t draw_size() {
    if (random_.draw_bool(0.15)) return draw_choice<std::uint64_t>({0, 1, 55, 56, 64, 4096});
    if (random_.draw_bool(0.25)) {
      const auto segment_bytes =
          draw_choice<std::uint64_t>({kMinimumSegmentBytes, kMaximumSegmentBytes, 2 * kMaximumSegmentBytes});
      return random_.draw_integer(segment_bytes - 1, segment_bytes + 1);
    }
    return random_.draw_integer(2, draw_choice<std::uint64_t>({5'000, 200'000, 600'000, 900'000}));
  }

  void add_transfer() {
    ScenarioTransfer transfer{random_.draw_bool(0.3) ? 0s : draw_time(), draw_choice(orbital_nodes_),
                              Direction::kPush, draw_choice<std::string>({"a", "a", "b"}), draw_size()};
    if (random_.draw_bool(0.3)) {
      transfer.direction = Direction::kPull;
      transfer.size_bytes = std::min<std::uint64_t>(transfer.size_bytes, 300'000);
      if (random_.draw_bool(0.25)) transfer.content = ContentKind::kText;
      if (random_.draw_bool(0.25)) transfer.ordered_by = draw_choice(gateways_);
    }
    if (random_.draw_bool(0.2)) {
      transfer.deadline = transfer.time + random_.draw_duration(100ms, 30s);
      if (random_.draw_bool(0.5)) transfer.if_infeasible = InfeasiblePolicy::kRefuse;
    }
    transfer.priority = draw_choice<std::int32_t>({0, 0, 0, -1, 5});
    scenario_.transfers.push_back(transfer);
  }

  // Most faults come just after a submission, while its delta is pending.
  void add_checkpoint_series() {
    using enum BaseFaultType;
    const NodeId node = draw_choice(orbital_nodes_);
    const std::uint64_t size_bytes = random_.draw_integer(40'000, 160'000);
    scenario_.transfers.resize(scenario_.transfers.size() / 3);
    for (int index = 0; index < 12; ++index) {
      const Duration time = index < 2 ? 0s : draw_time();
      scenario_.transfers.push_back({.time = time,
                                     .node = node,
                                     .direction = index % 3 == 1 ? Direction::kPull : Direction::kPush,
                                     .stream = "model",
                                     .size_bytes = size_bytes,
                                     .content = ContentKind::kCheckpoint});
      if (random_.draw_bool(0.7)) continue;
      const Duration fault_time = time + random_.draw_duration(0s, 1s);
      if (random_.draw_bool(0.7)) result_.base_faults.push_back({kPrunedFiles, node, fault_time});
      result_.base_faults.push_back(
          {draw_choice<BaseFaultType>({kLostPins, kCorruptPin, kCorruptCopy, kDeletedInboxFiles}), node,
           fault_time});
    }
  }

  void add_long_queue() {
    const auto stream_count = draw_choice<std::uint64_t>({1, 3, 300});
    for (std::uint64_t count = random_.draw_integer(100, 400); count > 0; --count) {
      add_transfer();
      scenario_.transfers.back().stream = fmt::format("q{}", random_.draw_integer(1, stream_count));
      scenario_.transfers.back().size_bytes %= 2000;
    }
  }

  // Several pushes start together, so that a small one can finish before a large one with a lower id.
  void overlap_submissions() {
    result_.overlaps_submissions = true;
    for (ScenarioTransfer& transfer : scenario_.transfers) {
      const Duration other_time = draw_choice(scenario_.transfers).time;
      if (!transfer.deadline && random_.draw_bool(0.5)) transfer.time = other_time;
    }
  }

  void add_event() {
    using enum EventAction;
    ScenarioEvent event{draw_time(),
                        draw_biased_choice<EventAction>({kKill, kKill, kPause, kPartition, kWipe, kRollback,
                                                         kCorrupt, kClockSkew, kLoadPlan, kAbandon}),
                        draw_node(), draw_outage()};
    if (event.action == kKill && !has_permanent_loss_ && is_redundant(event.target) &&
        random_.draw_bool(0.3)) {
      has_permanent_loss_ = true;
      event.duration.reset();
    }
    if (event.action == kPartition) event.target = draw_ground_node();
    if (event.action == kRollback) event.snapshot_time = random_.draw_duration(0s, event.time);
    if (event.action == kClockSkew) event.clock_offset = random_.draw_duration(-3s, 3s);
    if (event.action == kClockSkew && random_.draw_bool(0.5)) event.clock_offset *= 100;
    if (event.action == kLoadPlan) complete_plan_event(event);
    if (event.action == kAbandon) complete_abandon_event(event);
    scenario_.events.push_back(event);
  }

  void add_archive_outage() {
    const Duration time = draw_time() / 2;
    const auto action = draw_choice<EventAction>({EventAction::kKill, EventAction::kPartition});
    for (const NodeId gateway : gateways_)
      scenario_.events.push_back({time, action, gateway, random_.draw_duration(5s, 40s)});
  }

  // An orbital node loses its disk, perhaps twice and with a wrong clock, while a ground node is partitioned.
  void add_orbital_disk_losses() {
    using enum EventAction;
    const NodeId node = draw_choice(orbital_nodes_);
    for (int count = draw_choice<int>({1, 1, 2}); count > 0; --count) {
      ScenarioEvent loss{draw_time(), draw_choice<EventAction>({kWipe, kRollback}), node, 100ms};
      loss.snapshot_time = random_.draw_duration(0s, loss.time);
      scenario_.events.push_back(loss);
      const Duration restart_time = loss.time + random_.draw_duration(200ms, 5s);
      const bool restarts = random_.draw_bool(0.4);
      if (restarts) scenario_.events.push_back({restart_time, kKill, node, 100ms});
      if (random_.draw_bool(0.6)) continue;
      if (restarts) scenario_.events.push_back({.time = restart_time, .action = kClockSkew, .target = node});
      scenario_.events.push_back(
          {.time = loss.time,
           .action = kClockSkew,
           .target = node,
           .clock_offset = restarts
                               ? draw_choice<Duration>({-kSimulationEpoch.time_since_epoch(), -1h, 365 * 24h})
                               : random_.draw_duration(-30s, 0s)});
    }
    scenario_.events.push_back(
        {draw_time() / 2, kPartition, draw_ground_node(), draw_choice<Duration>({1s, 20s, 100s})});
    std::ranges::stable_sort(scenario_.events, {}, &ScenarioEvent::time);
  }

  bool is_redundant(NodeId node) const {
    const Role role = scenario_.get_node(node).role;
    if (std::ranges::count(scenario_.transfers, node, &ScenarioTransfer::ordered_by) > 0) return false;
    return role != Role::kOrbital && (role == Role::kStation ? stations_ : gateways_).size() > 1;
  }

  void complete_plan_event(ScenarioEvent& event) {
    event.target = draw_choice(gateways_);
    event.plan_file = fmt::format("plan-{}.csv", scenario_.replacement_plans.size() + 1);
    scenario_.replacement_plans[event.plan_file] =
        random_.draw_bool(0.5) ? scenario_.contacts : scenario_.plan;
  }

  void complete_abandon_event(ScenarioEvent& event) {
    event.transfer_index = random_.draw_integer(0, scenario_.transfers.size() - 1);
    const ScenarioTransfer& transfer = scenario_.transfers[event.transfer_index];
    event.time = std::min(scenario_.duration, transfer.time + random_.draw_duration(0s, 4s));
    event.target = random_.draw_bool(0.5) ? transfer.node : draw_choice(gateways_);
  }

  void add_device_fault() {
    using enum DeviceFaultType;
    DeviceFault fault{draw_biased_choice<DeviceFaultType>({kPowerLoss, kPowerLoss, kPowerLoss, kFailedSync,
                                                           kFailedOperation, kFullDisk, kSlowDisk, kBitFlip,
                                                           kOneWayPartition, kStoreOutage}),
                      draw_node(), draw_time(), draw_outage()};
    fault.waits_for_activity = random_.draw_bool(0.7);
    if (fault.type == kOneWayPartition) {
      fault.node = draw_ground_node();
      fault.peer = draw_ground_node();
    }
    if (fault.type == kStoreOutage) fault.node = draw_choice(gateways_);
    result_.device_faults.push_back(fault);
  }

  void add_lost_blocks() {
    for (int count = draw_choice<int>({0, 0, 1, 3, 12}); count > 0; --count) {
      result_.device_faults.push_back({.type = DeviceFaultType::kLostBlock,
                                       .node = draw_node(),
                                       .time = draw_time(),
                                       .waits_for_activity = random_.draw_bool(0.5)});
    }
  }

  void add_operator_actions() {
    if (random_.draw_bool(0.1)) {
      result_.key_rotation_times = {draw_time(), draw_time(), draw_time()};
      std::ranges::sort(result_.key_rotation_times);
    }
    if (random_.draw_bool(0.03))
      result_.decommissions.push_back({draw_choice(gateways_), draw_time(), draw_choice(stations_)});
    if (random_.draw_bool(0.05)) {
      const std::size_t index = random_.draw_integer(0, scenario_.transfers.size() - 1);
      const ScenarioTransfer& transfer = scenario_.transfers[index];
      result_.stream_releases.push_back({random_.draw_bool(0.5) ? transfer.node : draw_choice(gateways_),
                                         transfer.time + random_.draw_duration(0s, 8s), index});
    }
    if (random_.draw_bool(0.15)) {
      const Duration start = draw_time();
      result_.station_drain = {draw_choice(stations_), start, start + draw_outage() + 1s};
    }
    while (random_.draw_bool(0.3)) {
      const std::size_t index = random_.draw_integer(0, scenario_.transfers.size() - 1);
      const ScenarioTransfer& transfer = scenario_.transfers[index];
      result_.priority_changes.push_back({random_.draw_bool(0.5) ? transfer.node : draw_choice(gateways_),
                                          transfer.time + random_.draw_duration(0s, 4s), index,
                                          draw_choice<std::int32_t>({-3, 9})});
    }
  }

  // Reaches the code for fragments of many segments and payloads of several parts.
  void scale_sizes(std::uint64_t factor) {
    for (ScenarioTransfer& transfer : scenario_.transfers) transfer.size_bytes *= factor;
    for (ScenarioNode& node : scenario_.nodes) {
      if (node.storage_bytes) *node.storage_bytes *= factor;
    }
  }

  // The planned rate selects the segment size.
  void scale_rates(std::uint64_t factor) {
    for (ScenarioNode& node : scenario_.nodes) {
      if (node.backhaul) node.backhaul->bits_per_second *= factor;
    }
    result_.drain_passes->downlink.bits_per_second *= factor;
    result_.drain_passes->uplink.bits_per_second *= factor;
    for (auto* contacts : {&scenario_.plan, &scenario_.contacts}) {
      for (ScenarioContact& contact : *contacts) {
        contact.downlink.bits_per_second *= factor;
        contact.uplink.bits_per_second *= factor;
      }
    }
  }

  SeededRandom random_;
  SimulationCase result_;
  Scenario& scenario_ = result_.scenario;
  std::vector<NodeId> orbital_nodes_;
  std::vector<NodeId> stations_;
  std::vector<NodeId> gateways_;
  double small_store_probability_ = draw_choice<double>({0, 0.4, 1});
  std::vector<std::uint64_t> favoured_indexes_{random_.draw_bits(), random_.draw_bits()};
  bool has_permanent_loss_ = false;
};

}  // namespace

SimulationCase generate_random_case(std::uint64_t seed) { return CaseGenerator(seed).generate_case(); }

}  // namespace obt
