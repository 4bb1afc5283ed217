// A FIFO of datagrams that wait for their release times.
#pragma once

#include <deque>
#include <functional>

#include "base/core/bytes.h"
#include "base/core/units.h"

namespace obt {

class DelayLine {
 public:
  struct Datagram {
    Duration release_time;
    ByteView bytes;
  };
  // `bytes` holds the datagrams, which fit one UDP_SEGMENT send.
  using BatchHandler = std::function<void(std::span<const Datagram> datagrams, const Buffer& bytes)>;

  void push_datagram(Duration release_time, ByteView bytes);
  void release_datagrams(Duration now, const BatchHandler& handle_batch);
  bool empty() const { return datagrams_.empty(); }
  Duration get_next_release_time() const { return datagrams_.front().release_time; }

 private:
  struct Chunk {
    Buffer storage;
    std::size_t used_bytes = 0;
    std::size_t datagram_count = 0;
  };

  std::deque<Chunk> chunks_;
  std::deque<Datagram> datagrams_;
};

}  // namespace obt
