// Runs of equally sized datagrams, which one system call sends or receives.
#pragma once

#include "transport/link/session/packet_format.h"

namespace obt {

// `batch` holds datagrams of datagram_size bytes; the last may be shorter. Requires datagram_size > 0.
template <typename Byte>
void visit_datagrams(std::span<Byte> batch, std::size_t datagram_size, const auto& visit_datagram) {
  for (std::size_t offset = 0; offset < batch.size(); offset += datagram_size) {
    visit_datagram(batch.subspan(offset, std::min(datagram_size, batch.size() - offset)));
  }
}

// Another thread may have left `batch` in the cache of its core.
inline void prefetch_next_datagram(ByteView batch, ByteView datagram) {
  const ByteView rest = batch.subspan(datagram.data() + datagram.size() - batch.data());
  prefetch_bytes(rest.first(std::min(rest.size(), datagram.size())));
}

// Collects datagrams of equal size for one send call. All peers share it, so flush it before yielding.
class DatagramBatch {
 public:
  explicit DatagramBatch(DatagramSocket& socket) : socket_(socket) {}

  MutableByteView get_next_datagram() const {
    return buffer_.get_view().subspan(size_, kMaximumDatagramBytes);
  }
  // Keeps datagram_size bytes of get_next_datagram(). With `encryptor`, they are plaintext.
  void commit_datagram(NodeId peer, std::size_t datagram_size, const SharedEncryptor& encryptor = nullptr);
  bool prefers_plaintext() const { return prefers_plaintext_; }
  void flush_datagrams();

 private:
  DatagramSocket& socket_;
  Buffer buffer_ = Buffer::allocate(kMaximumBatchBytes + kMaximumDatagramBytes);
  NodeId peer_ = kNoNode;
  SharedEncryptor encryptor_;
  bool prefers_plaintext_ = false;
  std::size_t size_ = 0;
  std::size_t datagram_size_ = 0;
};

}  // namespace obt
