// Maps an offset in an orbital node's send queue to the time at which all bytes before it have arrived.
#pragma once

#include "format/manifest/manifest.h"
#include "transport/routing/contact_graph.h"

namespace obt {

// All archive nodes serve one store, so a contact graph has one vertex for them.
inline constexpr NodeId kArchiveVertex = kNoNode;

// Books `volume` onto the routes that complete it soonest. The queue crosses the space link in order, on all
// open contacts at once, so the curve depends on neither the boundaries nor the order of the files.
class DeliveryCurve {
 public:
  DeliveryCurve(const ContactGraph& graph, NodeId orbital_node, Direction direction, double volume);

  double get_arrival_time(double offset) const;  // kUnlimited if the contacts end first.
  double get_arrived_volume(double time) const;  // The inverse.

 private:
  // A piecewise linear function. Both vectors are non-decreasing.
  std::vector<double> offsets_{0};
  std::vector<double> arrival_times_{0};
};

}  // namespace obt
