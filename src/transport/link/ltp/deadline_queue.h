// At most one deadline for each key, in order of time.
#pragma once

#include <map>
#include <set>

#include "base/core/units.h"

namespace obt::ltp {

template <typename Key>
class DeadlineQueue {
 public:
  // Keeps an earlier deadline of the same key.
  void add_deadline(const Key& key, MonotonicTime time) {
    const auto entry = times_.try_emplace(key, time).first;
    if (entry->second < time) return;
    order_.erase({entry->second, key});
    entry->second = time;
    order_.emplace(time, key);
  }

  void remove_deadline(const Key& key) {
    if (const auto entry = times_.extract(key)) order_.erase({entry.mapped(), key});
  }

  std::optional<Key> take_expired_key(MonotonicTime now) {
    if (get_earliest_time() > now) return std::nullopt;
    const Key key = order_.begin()->second;
    remove_deadline(key);
    return key;
  }

  MonotonicTime get_earliest_time() const {
    return order_.empty() ? MonotonicTime::max() : order_.begin()->first;
  }

 private:
  std::map<Key, MonotonicTime> times_;
  std::set<std::pair<MonotonicTime, Key>> order_;
};

}  // namespace obt::ltp
