#include "transport/link/session/datagram_batch.h"

#include <cstring>

namespace obt {
namespace {

// A send thread has used this memory last, so a prefetch for reading would leave it shared.
#ifdef __x86_64__
[[gnu::target("prfchw")]]
#endif
void prefetch_for_writing(MutableByteView bytes) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(bytes.data() + offset, /*rw=*/1);
    asm volatile("");  // As in prefetch_bytes().
  }
}

}  // namespace

void DatagramBatch::commit_datagram(NodeId peer, std::size_t datagram_size,
                                    const SharedEncryptor& encryptor) {
  if (size_ > 0 && (peer != peer_ || encryptor != encryptor_ || datagram_size > datagram_size_)) {
    const Buffer datagram = buffer_.get_slice(size_, datagram_size);
    flush_datagrams();
    std::memmove(buffer_.data(), datagram.data(), datagram_size);
  }
  if (size_ == 0) {
    peer_ = peer;
    encryptor_ = encryptor;
    datagram_size_ = datagram_size;
  }
  size_ += datagram_size;
  const std::size_t size_limit = std::min(kMaximumBatchBytes, kMaximumBatchDatagrams * datagram_size_);
  if (datagram_size < datagram_size_ || size_ + datagram_size_ > size_limit) flush_datagrams();
  if (encryptor && size_ + 3 * datagram_size <= buffer_.size())
    prefetch_for_writing(buffer_.get_view().subspan(size_ + 2 * datagram_size, datagram_size));
}

void DatagramBatch::flush_datagrams() {
  if (size_ == 0) return;
  if (encryptor_) {
    const Buffer batch = std::exchange(buffer_, Buffer::allocate(buffer_.size())).get_slice(0, size_);
    socket_.send_plaintext(peer_, batch, datagram_size_, std::exchange(encryptor_, nullptr));
  } else {
    socket_.send_datagrams(peer_, buffer_.get_view().first(size_), datagram_size_);
  }
  size_ = 0;
  prefers_plaintext_ = socket_.has_send_threads();
}

}  // namespace obt
