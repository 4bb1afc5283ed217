#include "archive/files/slice_verification.h"

#include <mutex>

#include "base/core/parallel_jobs.h"
#include "base/core/rounding.h"
#include "format/manifest/file_slices.h"
#include "format/manifest/hash_chain.h"

namespace obt {

bool verify_slices(ObjectStore& store, const ObjectDescriptor& descriptor, const Content& content,
                   const std::function<void()>& check_cancellation, const SliceBlockSink& sink) {
  const std::vector<HashState>& states = content.slice_states;
  const std::uint64_t slice_bytes = compute_slice_bytes(content.size_bytes);
  const std::size_t slice_count = states.size() + 1;
  if (states.empty() || slice_count != divide_rounding_up(content.size_bytes, slice_bytes)) return false;

  const RangeReader read_range = store.open_range_reader(descriptor);
  std::mutex cancellation_mutex;
  std::atomic<bool> is_intact = true;
  std::atomic<bool> has_sink_failed = false;
  const auto consume_block = [&](std::uint64_t offset, ByteView bytes) {
    try {
      if (sink.consume_block) sink.consume_block(offset, bytes);
    } catch (const Error&) {
      has_sink_failed = true;
      is_intact = false;
      throw;
    }
  };
  const auto verify_slice = [&](std::size_t index) {
    Range range{index * slice_bytes, std::min((index + 1) * slice_bytes, content.size_bytes)};
    Sha256Hasher hasher(index == 0 ? kInitialHashState : states[index - 1], range.begin);
    const Buffer buffer = Buffer::allocate_aligned(sink.block_bytes);
    while (!range.empty() && is_intact) {
      if (const std::scoped_lock lock(cancellation_mutex); check_cancellation) check_cancellation();
      const MutableByteView block = buffer.get_view().first(std::min(range.size(), buffer.size()));
      read_range(range.begin, block);
      hasher.append_bytes(block);
      consume_block(range.begin, block);
      range.begin += block.size();
    }
    if (index == states.size() ? hasher.get_digest() != content.sha256 : hasher.get_state() != states[index])
      is_intact = false;
  };
  try {
    // A thread for each slice also keeps the store busy while others hash.
    run_parallel_jobs(slice_count, verify_slice, static_cast<int>(slice_count));
    bool has_excess_bytes = false;
    store.read_object_range(descriptor, {content.size_bytes, content.size_bytes + 1},
                            [&](ByteView bytes) { has_excess_bytes |= !bytes.empty(); });
    return is_intact && !has_excess_bytes;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable || has_sink_failed) throw;
    return false;
  }
}

}  // namespace obt
