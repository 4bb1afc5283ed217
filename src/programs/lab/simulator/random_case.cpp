// The generator of random simulation cases. Changing it changes the meaning of every seed.
#include <fmt/format.h>

#include "programs/lab/simulator/random_faults.h"

namespace obt {
namespace {

constexpr double kLargeCaseProbability = 0.03;
constexpr std::uint64_t kLargeCaseScale = 12;
constexpr std::uint64_t kDataSetSeedPeriod = 5;
constexpr std::uint64_t kMirrorSeedPeriod = 7;
constexpr std::uint64_t kMultipartSeedPeriod = 500;
constexpr double kLongGapProbability = 0.25;
constexpr double kDirectoryProbability = 0.1;
constexpr double kDatagramGroundProbability = 0.4;
constexpr double kFastLinkProbability = 0.06;
constexpr double kLongQueueProbability = 0.01;
constexpr double kCheckpointProbability = 0.1;
constexpr double kOverlapProbability = 0.15;
constexpr double kShardPutProbability = 0.3;
constexpr double kRestoreProbability = 0.25;
constexpr double kGroupProbability = 0.25;
constexpr double kPrefetchProbability = 0.25;
constexpr Duration kDrainTimeout = 1800s;

class CaseGenerator {
 public:
  // Each set of fault kinds gets other fleets and workloads from the same seeds.
  CaseGenerator(std::uint64_t seed, const std::vector<std::string>& fault_kinds)
      : random_(compute_split_mix(seed,
                                  compute_crc32c(as_bytes(fmt::format("{}", fmt::join(fault_kinds, ",")))))) {
    scenario_.name = fmt::format("seed-{}", seed);
    scenario_.seed = seed;
  }

  SimulationCase generate_case(const std::vector<std::string>& fault_kinds) {
    draw_settings();
    const bool has_crosslinks = scenario_.seed >= kFirstCrosslinkSeed;
    add_nodes(Role::kOrbital, "sat",
              has_crosslinks ? draw_choice<int>({2, 3, 4, 6}) : draw_choice<int>({1, 1, 2}), orbital_nodes_);
    add_nodes(Role::kStation, "gs", draw_choice<int>({1, 2, 2, 3}), stations_);
    add_nodes(Role::kArchive, "archive", draw_choice<int>({1, 1, 2, 3}), gateways_);
    result_.is_store_on_gateway_disk = gateways_.size() == 1 && random_.draw_bool(0.7);
    for (const NodeId node : orbital_nodes_) {
      if (!has_crosslinks || node == orbital_nodes_.back() || random_.draw_bool(0.3))
        add_drifting_passes(node);
    }
    if (has_crosslinks) add_crosslinks();
    for (std::uint64_t count = random_.draw_integer(1, 14); count > 0; --count) add_transfer();
    const bool needs_checkpoints = (scenario_.seed >= kFirstCheckpointSeed && !has_crosslinks) ||
                                   std::ranges::count(fault_kinds, "base_loss") > 0;
    if (needs_checkpoints || random_.draw_bool(kCheckpointProbability)) add_checkpoint_series();
    const bool shares_pulls = scenario_.seed >= kFirstNeighborSeed;
    if (shares_pulls) add_shared_pulls();
    if (random_.draw_bool(kLongQueueProbability)) add_long_queue();
    result_.uses_data_sets = scenario_.seed % kDataSetSeedPeriod == 2;
    if (random_.draw_bool(kOverlapProbability)) overlap_submissions();
    std::ranges::stable_sort(scenario_.transfers, {}, &ScenarioTransfer::time);
    for (std::size_t index = 0; index < scenario_.transfers.size(); ++index) {
      if (scenario_.transfers[index].content != ContentKind::kCheckpoint &&
          random_.draw_bool(kDirectoryProbability))
        result_.directory_rows.push_back({index});
    }
    if (scenario_.seed % kMultipartSeedPeriod == kMultipartSeedPeriod - 1) {
      convert_to_multipart_checkpoints();
    } else if (random_.draw_bool(kLargeCaseProbability)) {
      scale_sizes(kLargeCaseScale);
      scale_rates(kLargeCaseScale);
    } else if (random_.draw_bool(kFastLinkProbability)) {
      scale_rates(draw_choice<std::uint64_t>({100, 400}));
    }
    fault_kinds.empty() ? add_random_faults(result_, random_)
                        : add_directed_faults(result_, fault_kinds, random_);
    if (random_.draw_bool(kDatagramGroundProbability)) scenario_.ground_protocol = *scenario_.protocol;
    if (random_.draw_bool(kShardPutProbability)) add_shard_puts();
    if (random_.draw_bool(kRestoreProbability)) add_restores();
    if (shares_pulls) add_holder_faults();
    if (fault_kinds.empty() && scenario_.seed % kMirrorSeedPeriod == kMirrorSeedPeriod - 1)
      add_random_mirror_faults(result_, random_);
    if (!result_.mirror_faults.empty()) remove_consumers();
    if (random_.draw_bool(kGroupProbability)) assign_group_ranks();
    if (random_.draw_bool(kPrefetchProbability)) add_prefetch_limits();
    return std::move(result_);
  }

 private:
  template <typename T>
  T draw_choice(const std::vector<T>& choices) {
    return random_.draw_element(choices);
  }

  Duration draw_time() { return draw_busy_time(scenario_, random_); }

  // A file that is taken before it is mirrored waits for `prune --vanished`, which the operator does not run.
  void remove_consumers() {
    std::erase_if(result_.base_faults,
                  [](const BaseFault& fault) { return fault.type == BaseFaultType::kPrunedFiles; });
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
    if (random_.draw_bool(kLongGapProbability)) result_.drain_passes->delay = 60s;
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

  // A chain, with further links that close rings.
  void add_crosslinks() {
    for (const NodeId node : orbital_nodes_) {
      for (NodeId peer = node + 1; peer <= orbital_nodes_.back(); ++peer) {
        if (peer == node + 1 || random_.draw_bool(0.25)) add_drifting_crosslink(node, peer);
      }
    }
  }

  // It is interrupted, dead, unplanned, lossy or off its rate, and may last through the drain.
  void add_drifting_crosslink(NodeId node, NodeId peer) {
    const Duration end = scenario_.duration + (random_.draw_bool(0.5) ? scenario_.drain : 0s);
    const ScenarioCrosslink planned{node, peer, 0s, end, BitRate::from_mbps(random_.draw_real(0.5, 12))};
    if (random_.draw_bool(0.85)) scenario_.crosslink_plan.push_back(planned);
    for (Duration start = 0s; start < end;) {
      ScenarioCrosslink& actual = scenario_.crosslinks.emplace_back(planned);
      actual.start = start;
      if (start < scenario_.duration && random_.draw_bool(0.6))
        actual.end = std::min(end, start + random_.draw_duration(300ms, 8s));
      actual.rate =
          BitRate::from_mbps(planned.rate.to_mbps() * draw_choice<double>({1, 1, 1, 1, 1, 0, 0.3, 2}));
      actual.loss_fraction = draw_choice<double>({0, 0, 0.01, 0.1});
      actual.delay = draw_choice<Duration>({2ms, 12ms, 17ms});
      actual.burst_packets = draw_choice<double>({1, 1, 5});
      start = actual.end + random_.draw_duration(0s, 2s);
    }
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
      if (random_.draw_bool(0.25)) transfer.ordered_by = draw_choice(gateways_);
    }
    if (transfer.size_bytes < 140'000 && random_.draw_bool(0.15)) transfer.content = ContentKind::kText;
    if (random_.draw_bool(0.2)) {
      transfer.deadline = transfer.time + random_.draw_duration(100ms, 30s);
      if (random_.draw_bool(0.5)) transfer.if_infeasible = InfeasiblePolicy::kRefuse;
    }
    transfer.priority = draw_choice<std::int32_t>({0, 0, 0, -1, 5});
    scenario_.transfers.push_back(transfer);
  }

  void add_checkpoint_series() {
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
    }
  }

  // Most nodes pull each of a few files, together or in turn. Some also restore the same checkpoints.
  void add_shared_pulls() {
    if (random_.draw_bool(0.3)) add_checkpoint_series();
    for (std::uint64_t index = random_.draw_integer(1, 5); index > 0; --index) {
      ScenarioTransfer pull{draw_time(), kNoNode, Direction::kPull, "", draw_size()};
      pull.object = fmt::format("shared-{}", index);
      if (pull.size_bytes < 140'000 && random_.draw_bool(0.3)) pull.content = ContentKind::kText;
      for (const NodeId node : orbital_nodes_) {
        pull.node = node;
        pull.stream = draw_choice<std::string>({"a", "shared", "shared"});
        pull.time = random_.draw_bool(0.7) ? pull.time : draw_time();
        pull.deadline =
            random_.draw_bool(0.1) ? std::optional(pull.time + random_.draw_duration(1s, 30s)) : std::nullopt;
        pull.priority = draw_choice<std::int32_t>({0, 0, 0, 0, 5});
        pull.ordered_by = random_.draw_bool(0.3) ? draw_choice(gateways_) : kNoNode;
        if (random_.draw_bool(0.8)) scenario_.transfers.push_back(pull);
      }
    }
  }

  void add_holder_faults() {
    if (random_.draw_bool(0.5)) add_restores();
    for (std::uint64_t count = random_.draw_integer(0, 4); count > 0; --count) {
      const bool lies = random_.draw_bool(0.6);
      result_.device_faults.push_back(
          {.type = lies ? DeviceFaultType::kLyingHolder : DeviceFaultType::kPowerLoss,
           .node = draw_choice(orbital_nodes_),
           .time = lies && random_.draw_bool(0.5) ? 0s : draw_time(),
           .duration = random_.draw_duration(100ms, lies ? 90s : 10s),
           .waits_for_activity = !lies});
    }
  }

  // Shards are put after their pulls were submitted, and replaced while those are pending.
  void add_shard_puts() {
    for (std::size_t index = 0; index < scenario_.transfers.size(); ++index) {
      if (scenario_.transfers[index].direction != Direction::kPull) continue;
      Duration time = std::max<Duration>(scenario_.transfers[index].time - 500ms, 0s);
      for (const bool is_replacement : {false, true}) {
        if (!random_.draw_bool(0.6)) continue;
        time = std::min(time + random_.draw_duration(0s, 6s), scenario_.duration);
        result_.shard_puts.push_back({time, index, is_replacement});
      }
    }
  }

  void add_restores() {
    for (std::uint64_t count = random_.draw_integer(1, 4); count > 0; --count) {
      const std::size_t index = random_.draw_integer(0, scenario_.transfers.size() - 1);
      if (scenario_.transfers[index].direction != Direction::kPush) continue;
      const NodeId gateway = draw_choice(gateways_);
      const bool is_destroyed = std::ranges::any_of(scenario_.events, [&](const ScenarioEvent& event) {
        return event.target == gateway && event.action == EventAction::kKill && !event.duration;
      });
      result_.restores.push_back({draw_choice(orbital_nodes_), draw_time(), index,
                                  !is_destroyed && random_.draw_bool(0.5) ? gateway : kNoNode});
    }
  }

  // Most pushes become the ranks of consecutive steps, and the operator prunes their streams.
  void assign_group_ranks() {
    const auto rank_count = draw_choice<std::uint32_t>({1, 2, 2, 3});
    std::vector<std::size_t> member_indexes;
    for (std::size_t index = 0; index < scenario_.transfers.size(); ++index) {
      ScenarioTransfer& transfer = scenario_.transfers[index];
      if (transfer.direction != Direction::kPush || random_.draw_bool(0.2)) continue;
      transfer.rank_count = rank_count;
      transfer.step = member_indexes.size() / rank_count;
      transfer.rank = member_indexes.size() % rank_count;
      member_indexes.push_back(index);
    }
    for (auto count = member_indexes.empty() ? 0 : random_.draw_integer(0, 3); count > 0; --count) {
      result_.file_deletions.push_back({draw_choice(gateways_),
                                        random_.draw_duration(0s, scenario_.duration + 10s),
                                        draw_choice(member_indexes), random_.draw_integer(0, 2)});
    }
  }

  // The pulls of a stream get one limit, which holds one to three of its largest file, and lose their
  // deadlines.
  void add_prefetch_limits() {
    constexpr std::uint64_t kMaximumTarOverheadBytes = 8 * kKibibyte;
    std::map<std::pair<NodeId, std::string>, std::vector<ScenarioTransfer*>> streams;
    for (ScenarioTransfer& transfer : scenario_.transfers) {
      if (transfer.direction == Direction::kPull)
        streams[{transfer.node, transfer.stream}].push_back(&transfer);
    }
    for (const auto& [stream, pulls] : streams) {
      const std::uint64_t prefetch_bytes =
          std::ranges::max(pulls, {}, &ScenarioTransfer::size_bytes)->size_bytes *
              draw_choice<std::uint64_t>({1, 1, 2, 3}) +
          kMaximumTarOverheadBytes;
      for (ScenarioTransfer* pull : pulls) {
        pull->prefetch_bytes = prefetch_bytes;
        pull->deadline.reset();
        pull->if_infeasible = InfeasiblePolicy::kQueue;
      }
    }
    result_.deletes_pulled_files = random_.draw_bool(0.5);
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

  // Reaches the staging of files whose parts are decoded separately, and resumed after a restart.
  void convert_to_multipart_checkpoints() {
    constexpr std::uint64_t kScale = 40;
    const std::uint64_t size_bytes = random_.draw_integer(9 * kMebibyte, 26 * kMebibyte) / kScale;
    for (int checkpoint_count = 0; ScenarioTransfer & transfer : scenario_.transfers) {
      transfer.size_bytes /= kScale;
      if (transfer.direction == Direction::kPull || ++checkpoint_count > 3) continue;
      transfer.size_bytes = size_bytes;
      transfer.content = ContentKind::kCheckpoint;
    }
    scale_sizes(kScale);
    scale_rates(kScale);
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
    for (auto* crosslinks : {&scenario_.crosslink_plan, &scenario_.crosslinks}) {
      for (ScenarioCrosslink& crosslink : *crosslinks) crosslink.rate.bits_per_second *= factor;
    }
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
};

}  // namespace

SimulationCase generate_random_case(std::uint64_t seed, const std::vector<std::string>& fault_kinds) {
  return CaseGenerator(seed, fault_kinds).generate_case(fault_kinds);
}

}  // namespace obt
