// Runs of equally sized datagrams, which one system call sends or receives.
#pragma once

#include "transport/link/session/packet_format.h"

namespace obt {

// `batch` holds datagrams of datagram_size bytes; the last may be shorter. Requires datagram_size > 0.
void visit_datagrams(ByteView batch, std::size_t datagram_size, const auto& visit_datagram) {
  for (std::size_t offset = 0; offset < batch.size(); offset += datagram_size) {
    visit_datagram(batch.subspan(offset, std::min(datagram_size, batch.size() - offset)));
  }
}

// Collects datagrams of equal size for one send call. All peers share it, so flush it before yielding.
class DatagramBatch {
 public:
  explicit DatagramBatch(DatagramSocket& socket) : socket_(socket) {}

  MutableByteView get_next_datagram() const {
    return buffer_.get_view().subspan(size_, kMaximumDatagramBytes);
  }
  void commit_datagram(NodeId peer, std::size_t datagram_size);  // Keeps that much of get_next_datagram().
  void flush_datagrams();

 private:
  DatagramSocket& socket_;
  Buffer buffer_ = Buffer::allocate(kMaximumBatchBytes + kMaximumDatagramBytes);
  NodeId peer_ = kNoNode;
  std::size_t size_ = 0;
  std::size_t datagram_size_ = 0;
};

}  // namespace obt
