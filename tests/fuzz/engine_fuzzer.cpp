// Control messages from an authenticated peer to running engines of every role.
//
// Starting a fleet costs far more than handling a message, so consecutive inputs share fleets. The inputs
// since their start are saved, and `engine_fuzzer engine_history/*` replays a failure.
#include <fstream>

#include "fuzz/fuzz_target.h"
#include "roles/common/push/custody_scope.h"
#include "roles/common/push/messages.h"
#include "roles/gateway/log_notice.h"
#include "roles/node/hostile_fleet.h"

namespace obt {
namespace {

using Fleet = HostileFleet;

constexpr std::size_t kInputsBetweenRestarts = 400;
constexpr Duration kTimeAfterMessage = 15ms;  // Longer than two hops.
constexpr Duration kTimeBeforeRestart = 1s;   // For the timers that the last messages started.

struct Route {
  NodeId sender = kNoNode;
  NodeId recipient = kNoNode;
  bool is_relayed = false;
};

constexpr auto kRoutes = std::to_array<Route>({{Fleet::kStation, Fleet::kSatellite},
                                               {Fleet::kStation, Fleet::kGateway},
                                               {Fleet::kOtherStation, Fleet::kStation},
                                               {Fleet::kOtherSatellite, Fleet::kStation},
                                               {Fleet::kGateway, Fleet::kStation},
                                               {Fleet::kOtherGateway, Fleet::kGateway},
                                               {Fleet::kOtherSatellite, Fleet::kGateway, true},
                                               {Fleet::kOtherSatellite, Fleet::kOtherGateway, true},
                                               {Fleet::kGateway, Fleet::kSatellite, true}});

bool send_on_route(Fleet& fleet, const Route& route, Bytes message) {
  if (!route.is_relayed) return fleet.send_message(route.recipient, std::move(message));
  Envelope envelope{.origin = route.sender, .destination = route.recipient, .message = std::move(message)};
  envelope.tag = compute_message_tag(fleet.get_hostile_keys(), route.recipient, encode_value(envelope));
  return fleet.send_message(Fleet::kStation, encode_message(envelope));
}

// The fleet is deterministic, so its transfers have the same ids in every run.
std::array<TransferStatus, 2> submit_transfers(Fleet& fleet) {
  return {fleet.push_file(Bytes(40'000, 7)), fleet.pull_object()};
}

void save_input(std::size_t index, ByteView input) {
  const Path directory = "engine_history";
  std::filesystem::create_directory(directory);
  std::ofstream(directory / fmt::format("{:04}", index)) << as_text(input);
}

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  Fleet fleet(Fleet::kStation);
  std::vector<Bytes> inputs;
  for (const TransferStatus& status : submit_transfers(fleet)) {
    const TransferId id = status.id;
    const IntervalSet segments = Range{0, 2};
    const Manifest manifest{.id = id,
                            .orbital_node = Fleet::kSatellite,
                            .direction = status.direction,
                            .stream = "stream",
                            .name = "file",
                            .content = status.content};
    const std::vector<DemandItem> items{{id, true, Range{0, kMebibyte}}};
    for (const Bytes& message :
         {encode_message(Envelope{Fleet::kOtherStation, Fleet::kSatellite, {}, true, Bytes(4, 3)}),
          encode_message(PeerStatus{100, 0, 1, Fleet::kGateway, 5, 5, BitRate{1000}}),
          encode_message(CustodySignal{
              9, 1, 100, {{id, false, 1, segments, segments, segments}}, {{Fleet::kStation, 5s}}}),
          encode_message(CustodyQuery{1, {id}}),
          encode_message(Rejection{id, segments}),
          encode_message(FinalNotice{id, Fleet::kSatellite, TransferState::kVisible, 1, kSimulationEpoch}),
          encode_message(ManifestList{{manifest}}),
          encode_message(Demand{Fleet::kSatellite, items}),
          encode_message(PrefetchList{Fleet::kSatellite, items}),
          encode_message(ScopeStatement{1, 0, segments, 2, 3}),
          encode_message(ScopeReply{1, true, 1, 2}),
          encode_message(WitnessMessage{1, segments}),
          encode_message(SurveyQuery{1, Fleet::kSatellite}),
          encode_message(SurveyReply{1, Fleet::kSatellite, {manifest}, id}),
          encode_message(NodeReport{{Fleet::kStation}, {{Fleet::kSatellite, Fleet::kStation}}, {{id}}}),
          encode_message(CommandList{{{manifest, true, 3}}}),
          encode_message(StatusList{{status}}),
          encode_message(ChainReport{{{{1}}, {{2}, {{3}}}}}),
          encode_message(ChainNotice{{{1}, {{2}}, {{3}}}}),
          encode_message(StalledPullList{{{manifest.id}}}),
          encode_message(PullOfferList{{{manifest}}, {{manifest.id, manifest.id}}}),
          encode_message(LogNotice{{{manifest.orbital_node, {"pulls/sat-1", {.next_index = 1}}}}})}) {
      for (std::size_t index = 0; index < kRoutes.size(); ++index)
        inputs.push_back(prepend_selector(index, message));
    }
  }
  return inputs;
}

void run_fuzz_input(ByteView input) {
  if (input.size() < 2) return;
  static std::size_t input_count = 0;
  thread_local std::map<NodeId, Fleet>
      fleets;  // By sender. Destroyed before the static objects that they use.
  const std::size_t index = input_count++ % kInputsBetweenRestarts;
  save_input(index, input);

  const Route& route = kRoutes[input[0] % kRoutes.size()];
  const auto [entry, is_new] = fleets.try_emplace(route.sender, route.sender);
  Fleet& fleet = entry->second;
  if (is_new) submit_transfers(fleet);
  OBT_CHECK(send_on_route(fleet, route, Bytes(input.begin() + 1, input.end())));
  fleet.run_for(kTimeAfterMessage);
  if (index + 1 < kInputsBetweenRestarts) return;
  for (auto& [sender, finished_fleet] : fleets) finished_fleet.run_for(kTimeBeforeRestart);
  fleets.clear();
}

}  // namespace obt
