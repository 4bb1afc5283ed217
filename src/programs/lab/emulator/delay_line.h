// A FIFO of datagrams that wait for their release times.
#pragma once

#include <deque>
#include <functional>

#include "base/core/bytes.h"
#include "base/core/units.h"

namespace obt {

// Storage that the delay lines of one thread reuse, because first touching memory costs more than copying.
using ChunkPool = std::vector<Buffer>;

class DelayLine {
 public:
  struct Datagram {
    Duration release_time;
    ByteView bytes;
  };
  // The datagrams are contiguous in memory and fit one UDP_SEGMENT send.
  using BatchHandler = std::function<void(std::span<const Datagram>)>;

  explicit DelayLine(ChunkPool& pool) : pool_(pool) {}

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

  ChunkPool& pool_;
  std::deque<Chunk> chunks_;
  std::deque<Datagram> datagrams_;
};

}  // namespace obt
