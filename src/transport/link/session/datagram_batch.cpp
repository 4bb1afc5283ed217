#include "transport/link/session/datagram_batch.h"

#include <cstring>

namespace obt {

void DatagramBatch::commit_datagram(NodeId peer, std::size_t datagram_size) {
  if (size_ > 0 && (peer != peer_ || datagram_size > datagram_size_)) {
    const std::uint8_t* datagram = buffer_.data() + size_;
    flush_datagrams();
    std::memmove(buffer_.data(), datagram, datagram_size);
  }
  if (size_ == 0) {
    peer_ = peer;
    datagram_size_ = datagram_size;
  }
  size_ += datagram_size;
  const std::size_t size_limit = std::min(kMaximumBatchBytes, kMaximumBatchDatagrams * datagram_size_);
  if (datagram_size < datagram_size_ || size_ + datagram_size_ > size_limit) flush_datagrams();
}

void DatagramBatch::flush_datagrams() {
  if (size_ > 0) socket_.send_datagrams(peer_, buffer_.get_view().first(size_), datagram_size_);
  size_ = 0;
}

}  // namespace obt
