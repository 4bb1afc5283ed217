// Repeats items to their destinations, in turns, until they are removed.
#pragma once

#include <map>
#include <utility>

#include "base/core/event_loop.h"
#include "base/core/round_robin_set.h"

namespace obt {

struct OutboxOptions {
  std::size_t batch_size = 1;     // The most items in one call of the sender.
  Duration send_delay = 0s;       // Items that are added within this time share their first batch.
  Duration repeat_interval = 1s;  // Each destination gets one repeated batch in each interval.
};

// An item is a key. The sender composes the message from current state, and may add and remove items.
template <typename Item>
class Outbox {
 public:
  using Sender = std::function<void(NodeId destination, const std::vector<Item>& batch)>;

  Outbox(EventLoop& loop, OutboxOptions options, Sender send_batch)
      : options_(options),
        send_batch_(std::move(send_batch)),
        send_timer_(loop, [this] { send_new_items(); }),
        repeat_timer_(loop, [this] { repeat_items(); }) {}

  // The item is sent after send_delay, whatever the backlog, unless that batch is full. Add an item again
  // when its message has changed.
  void add_item(NodeId destination, const Item& item) {
    items_[destination].insert(item);
    new_items_[destination].insert(item);
    send_timer_.arm_after(options_.send_delay);
    repeat_timer_.arm_after(options_.repeat_interval);
  }
  void remove_item(NodeId destination, const Item& item) {
    for (ItemMap* items : {&items_, &new_items_}) {
      const auto position = items->find(destination);
      if (position == items->end()) continue;
      position->second.erase(item);
      if (position->second.empty()) items->erase(position);
    }
  }
  // Sends the destination's next batch at once, for example when its contact has opened.
  void send_next_batch(NodeId destination) {
    if (const auto position = items_.find(destination); position != items_.end())
      send_batch_(destination, position->second.select_next(options_.batch_size));
  }
  bool has_items(NodeId destination) const { return items_.contains(destination); }

 private:
  using ItemMap = std::map<NodeId, RoundRobinSet<Item>>;  // No set is empty.

  void send_new_items() {
    for (auto next = new_items_.begin(); next != new_items_.end();) {
      auto items = new_items_.extract(next);
      send_batch_(items.key(), items.mapped().select_next(options_.batch_size));
      next = new_items_.upper_bound(items.key());
    }
  }
  void repeat_items() {
    for (auto next = items_.begin(); next != items_.end();) {
      const NodeId destination = next->first;
      send_next_batch(destination);
      next = items_.upper_bound(destination);
    }
    if (!items_.empty()) repeat_timer_.arm_after(options_.repeat_interval);
  }

  OutboxOptions options_;
  Sender send_batch_;
  ItemMap items_;
  ItemMap new_items_;  // The subset that awaits send_timer_.
  Timer send_timer_;
  Timer repeat_timer_;
};

}  // namespace obt
