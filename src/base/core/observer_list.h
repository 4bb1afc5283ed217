// Synchronous notification of several listeners, in the order of their registration.
#pragma once

#include <functional>
#include <vector>

namespace obt {

template <typename... Arguments>
class ObserverList {
 public:
  void add_observer(std::function<void(Arguments...)> observer) { observers_.push_back(std::move(observer)); }
  void notify_observers(Arguments... arguments) const {
    for (const auto& observer : observers_) observer(arguments...);
  }

 private:
  std::vector<std::function<void(Arguments...)>> observers_;
};

}  // namespace obt
