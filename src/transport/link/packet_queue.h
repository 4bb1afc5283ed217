// A queue for records that are added, indexed and removed once per packet.
#pragma once

#include <boost/circular_buffer.hpp>

namespace obt {

// std::deque allocates for every 512 bytes, which scatters the records and defeats the CPU's prefetcher.
// Adding or removing a record invalidates references to the others.
template <typename T>
class PacketQueue : public boost::circular_buffer<T> {
 public:
  void push_back(T value) {
    reserve_record();
    boost::circular_buffer<T>::push_back(std::move(value));
  }

  void push_front(T value) {
    reserve_record();
    boost::circular_buffer<T>::push_front(std::move(value));
  }

  void pop_front() {
    boost::circular_buffer<T>::pop_front();
    if (this->empty()) this->set_capacity(0);  // An idle contact keeps no memory.
  }

 private:
  void reserve_record() {
    if (this->full()) this->set_capacity(2 * this->size() + 1);
  }
};

}  // namespace obt
