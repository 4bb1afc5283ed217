// A hand-written correct run, which tests break in one way each.
#pragma once

#include "programs/lab/analysis/report.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {

// Two pushes of one stream cross a pass from 10 s to 20 s, whose capacity after loss is 1,000 bytes a second.
struct ObservedRun {
  static constexpr NodeId kSatellite = 1;
  static constexpr NodeId kStation = 2;
  static constexpr NodeId kOtherStation = 3;
  static constexpr NodeId kArchive = 4;
  static constexpr Range kWholeFile{0, 900};

  ObservedRun() {
    scenario.nodes = {{"sat", Role::kOrbital},
                      {"gs-1", Role::kStation},
                      {"gs-2", Role::kStation},
                      {"archive", Role::kArchive}};
    scenario.contacts = {{kSatellite, kStation, 10s, 20s, BitRate{16'000}, BitRate{8'000}, 0.5},
                         {kSatellite, kOtherStation, 30s, 40s, BitRate{16'000}, BitRate{8'000}, 0.5}};
    observation.end_time = 60s;
    observation.maximum_detection_delay = 0s;
    add_delivered_push(10s);
    add_delivered_push(11s);
  }

  void add_delivered_push(Duration start) {
    const std::size_t index = scenario.transfers.size();
    scenario.transfers.push_back({1s, kSatellite, Direction::kPush, "stream", kWholeFile.end});
    const Sha256Digest digest{static_cast<std::uint8_t>(index + 1)};
    TransferStatus status{.id = {1, index},
                          .orbital_node = kSatellite,
                          .name = format_transfer_name(index),
                          .reason = {ReasonCode::kWaitingForContact, "waiting for a contact"}};
    observation.transfers.push_back({digest, status, 2s});
    status.state = TransferState::kVisible;
    observation.final_statuses[kSatellite].push_back(status);
    add_hop(index, start + 50ms, start + 1s, {kSatellite, kStation});
    add_hop(index, start + 1100ms, start + 1200ms, {kStation, kArchive});
    observation.files.push_back({start + 1500ms, "/objects/" + status.name, kSatellite, Direction::kPush,
                                 "stream", index + 1, status.name, digest});
  }

  void add_hop(std::size_t row_index, Duration send_time, Duration store_time, NodePair pair) {
    const auto [sender, receiver] = pair;
    add_event(send_time, sender, TraceEventType::kSent, receiver, row_index);
    add_event(store_time, receiver, TraceEventType::kStored, sender, row_index);
    add_event(store_time, receiver, TraceEventType::kSignalled, sender, row_index);
    add_event(store_time + 30ms, sender, TraceEventType::kAcknowledged, receiver, row_index);
  }

  void add_event(Duration time, NodeId node, TraceEventType type, NodeId peer = kNoNode,
                 std::size_t row_index = 0) {
    observation.trace.push_back(
        {time, node, {type, {1, row_index}, scenario.transfers[row_index].direction, peer, kWholeFile}});
  }

  // Removes the row's file, and returns its final status.
  TransferStatus& set_final_state(std::size_t row_index, TransferState state) {
    TransferStatus& status = observation.final_statuses[kSatellite].at(row_index);
    std::erase_if(observation.files, [&](const ObservedFile& file) { return file.name == status.name; });
    status.state = state;
    return status;
  }

  Report create_report() const { return evaluate_run(scenario, observation); }

  Scenario scenario;
  Observation observation;
};

}  // namespace obt
