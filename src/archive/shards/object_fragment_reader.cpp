#include "archive/shards/object_fragment_reader.h"

#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr std::uint64_t kBlockBytes = 4 * kMebibyte;
constexpr std::size_t kMaximumCachedBlocks = 3;

}  // namespace

ObjectFragmentReader::ObjectFragmentReader(ObjectStore& store, const Content& content)
    : ObjectFragmentReader(
          std::bind_front(&ObjectStore::read_object_range, &store,
                          ObjectDescriptor{content.origin, content.sha256, content.is_directory}),
          content.origin.empty() ? "" : store.format_location(content.origin), content) {}

Fragment ObjectFragmentReader::read_fragment(const PayloadDescriptor& descriptor, Range range) {
  OBT_CHECK(descriptor.size_bytes == content_.payload_bytes && is_valid_fragment_range(descriptor, range));
  Fragment fragment{describe_plaintext(descriptor), range.begin, Buffer::allocate(range.size())};
  const std::lock_guard lock(mutex_);
  for (std::uint64_t offset = range.begin; offset < range.end;) {
    const Block& block = get_block(offset / kBlockBytes);
    const std::uint64_t begin = offset % kBlockBytes;
    const std::uint64_t size_bytes = std::min(block.bytes.size() - begin, range.end - offset);
    std::ranges::copy(ByteView(block.bytes).subspan(begin, size_bytes),
                      fragment.data.get_view().subspan(offset - range.begin).begin());
    if (offset == range.begin) fragment.begin_state = block.states[begin / kMinimumSegmentBytes];
    fragment.end_state = block.states[(begin + size_bytes - 1) / kMinimumSegmentBytes + 1];
    offset += size_bytes;
  }
  if (range.end == content_.payload_bytes) cached_blocks_.clear();
  OBT_CHECK(verify_fragment(fragment));  // It also computes the inner states.
  return fragment;
}

const ObjectFragmentReader::Block& ObjectFragmentReader::get_block(std::uint64_t index) {
  if (cached_blocks_.contains(index)) return cached_blocks_.at(index);
  while (block_end_states_.size() < index) read_block(block_end_states_.size());
  if (cached_blocks_.size() == kMaximumCachedBlocks) cached_blocks_.erase(cached_blocks_.begin());
  return cached_blocks_.emplace(index, read_block(index)).first->second;
}

ObjectFragmentReader::Block ObjectFragmentReader::read_block(std::uint64_t index) {
  const Range range{index * kBlockBytes, std::min((index + 1) * kBlockBytes, content_.payload_bytes)};
  Block block;
  read_range_(range,
              [&](ByteView bytes) { block.bytes.insert(block.bytes.end(), bytes.begin(), bytes.end()); });
  const Error change_error(ErrorCode::kMalformedData, "{} was changed after its publication", location_);
  if (block.bytes.size() != range.size()) throw Error(change_error);
  Sha256Hasher hasher(index == 0 ? kInitialHashState : block_end_states_[index - 1], range.begin);
  for (std::size_t offset = 0; offset < block.bytes.size(); offset += kMinimumSegmentBytes) {
    block.states.push_back(hasher.get_state());
    hasher.append_bytes(
        ByteView(block.bytes)
            .subspan(offset, std::min<std::size_t>(kMinimumSegmentBytes, block.bytes.size() - offset)));
  }
  const bool is_last = range.end == content_.payload_bytes;
  block.states.push_back(is_last ? hasher.get_digest() : hasher.get_state());
  if (index == block_end_states_.size())
    block_end_states_.push_back(is_last ? content_.payload_sha256 : block.states.back());
  if (block.states.back() != block_end_states_[index]) throw Error(change_error);
  return block;
}

}  // namespace obt
