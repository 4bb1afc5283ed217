#include "programs/lab/emulator/delay_line.h"

#include "base/core/datagram_socket.h"

namespace obt {
namespace {

constexpr std::size_t kChunkBytes = 256 * kKibibyte;

bool can_extend_batch(std::span<const DelayLine::Datagram> batch, std::size_t size) {
  if (batch.empty()) return true;
  const std::size_t datagram_size = batch.front().bytes.size();
  return batch.back().bytes.size() == datagram_size && size > 0 && size <= datagram_size &&
         batch.size() < kMaximumBatchDatagrams && batch.size() * datagram_size + size <= kMaximumBatchBytes;
}

}  // namespace

void DelayLine::push_datagram(Duration release_time, ByteView bytes) {
  if (chunks_.empty() || chunks_.back().used_bytes + bytes.size() > kChunkBytes)
    chunks_.push_back({Buffer::allocate(kChunkBytes)});
  Chunk& chunk = chunks_.back();
  const MutableByteView copy = chunk.storage.get_view().subspan(chunk.used_bytes, bytes.size());
  std::copy(bytes.begin(), bytes.end(), copy.begin());
  chunk.used_bytes += bytes.size();
  prefetch_bytes({copy.data() + copy.size(), std::min(copy.size(), kChunkBytes - chunk.used_bytes)});
  ++chunk.datagram_count;
  datagrams_.push_back({release_time, copy});
}

void DelayLine::release_datagrams(Duration now, const BatchHandler& handle_batch) {
  while (!empty() && get_next_release_time() <= now) {
    Chunk& chunk = chunks_.front();
    std::array<Datagram, kMaximumBatchDatagrams> batch;
    std::size_t count = 0;
    while (count < chunk.datagram_count && get_next_release_time() <= now &&
           can_extend_batch({batch.data(), count}, datagrams_.front().bytes.size())) {
      batch[count++] = datagrams_.front();
      datagrams_.pop_front();
    }
    const std::uint8_t* begin = batch.front().bytes.data();
    const std::uint8_t* end = batch[count - 1].bytes.data() + batch[count - 1].bytes.size();
    handle_batch({batch.data(), count}, chunk.storage.get_slice(begin - chunk.storage.data(), end - begin));
    chunk.datagram_count -= count;
    if (chunk.datagram_count == 0) chunks_.pop_front();
  }
}

}  // namespace obt
