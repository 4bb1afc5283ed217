// The bundles that the engine has supplied for one contact, ahead of its pacer.
#pragma once

#include <deque>

#include "transport/link/link_layer.h"

namespace obt {

// Both are totals of one contact.
struct SupplyLimit {
  std::uint64_t taken_bytes = 0;
  std::uint64_t limit_bytes = 0;  // The engine adds bundles while it has supplied less.
};

struct QueuedBundle : OutboundBundle {
  int urgency = 0;  // Higher goes first.
};

class BundleQueue {
 public:
  BundleQueue(EventLoop& loop, std::function<void(SupplyLimit)> announce_limit);

  void add_bundle(QueuedBundle bundle);
  std::optional<OutboundBundle> take_bundle(BitRate send_rate);

 private:
  void update_limit(BitRate send_rate, std::uint64_t unsent_bytes);
  void set_limit(std::uint64_t limit_bytes);

  std::function<void(SupplyLimit)> announce_limit_;
  std::deque<QueuedBundle> bundles_;
  int last_urgency_ = 0;  // Of the bundle that was added last.
  std::uint64_t taken_bytes_ = 0;
  std::uint64_t limit_bytes_ = 0;
  Timer limit_timer_;  // Armed while the bundle in progress alone outlasts the lead time.
};

}  // namespace obt
