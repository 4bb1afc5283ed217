// The compact convergence layer: 3 header bytes in each packet, and one coded report for the whole link.
#pragma once

#include <functional>

#include "transport/link/convergence_layer.h"
#include "transport/link/session/replay_window.h"

namespace obt {

// Its reports name the link's packet numbers, so its segments need no sequence number of their own.
struct CompactLayerOptions {
  const ReplayWindow& received_packets;
  std::function<std::uint64_t()> get_next_packet_number;
  bool uses_erasure_coding = true;
};

std::unique_ptr<ConvergenceLayer> create_compact_layer(const CompactLayerOptions& options,
                                                       ConvergenceHost& host);
std::uint64_t compute_compact_fragment_bytes(MonotonicTime now, const PathEstimate& path, bool is_downlink);

}  // namespace obt
