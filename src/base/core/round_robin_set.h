// An ordered set whose elements take turns.
#pragma once

#include <set>
#include <vector>

namespace obt {

template <typename Key>
class RoundRobinSet {
 public:
  void insert(const Key& key) { keys_.insert(key); }
  void erase(const Key& key) { keys_.erase(key); }
  void set_membership(const Key& key, bool is_member) { is_member ? insert(key) : erase(key); }
  bool contains(const Key& key) const { return keys_.contains(key); }
  bool empty() const { return keys_.empty(); }

  // Up to `limit` distinct elements, starting after the last one that an earlier call returned.
  std::vector<Key> select_next(std::size_t limit) {
    std::vector<Key> selection;
    for (auto key = keys_.upper_bound(last_key_); selection.size() < std::min(limit, keys_.size()); ++key) {
      if (key == keys_.end()) key = keys_.begin();
      last_key_ = selection.emplace_back(*key);
    }
    return selection;
  }

 private:
  std::set<Key> keys_;
  Key last_key_{};
};

}  // namespace obt
