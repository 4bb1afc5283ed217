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
  if (chunks_.empty() || chunks_.back().used_bytes + bytes.size() > kChunkBytes) {
    if (pool_.empty()) pool_.push_back(Buffer::allocate(kChunkBytes));
    chunks_.push_back({std::move(pool_.back())});
    pool_.pop_back();
  }
  Chunk& chunk = chunks_.back();
  const MutableByteView copy = chunk.storage.get_view().subspan(chunk.used_bytes, bytes.size());
  std::copy(bytes.begin(), bytes.end(), copy.begin());
  chunk.used_bytes += bytes.size();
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
    handle_batch({batch.data(), count});
    chunk.datagram_count -= count;
    if (chunk.datagram_count == 0) {
      pool_.push_back(std::move(chunk.storage));
      chunks_.pop_front();
    }
  }
}

}  // namespace obt
