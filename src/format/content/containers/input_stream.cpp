#include "format/content/containers/input_stream.h"

#include <algorithm>

namespace obt {

ByteSource create_memory_source(ByteView bytes) {
  return [bytes](MutableByteView buffer) mutable {
    const std::size_t count = std::min(bytes.size(), buffer.size());
    std::copy_n(bytes.data(), count, buffer.data());
    bytes = bytes.subspan(count);
    return count;
  };
}

ByteView InputStream::peek_bytes(std::size_t size) {
  if (lookahead_.size() < size && source_) {
    if (lookahead_.data() - buffer_.data() + size > buffer_.size()) {
      const Buffer buffer = Buffer::allocate(2 * size);
      std::ranges::copy(lookahead_, buffer.data());
      buffer_ = buffer;
      lookahead_ = buffer_.get_view().first(lookahead_.size());
    }
    const MutableByteView extended(lookahead_.data(), size);
    lookahead_ = extended.first(lookahead_.size() + read_source(extended.subspan(lookahead_.size())));
  }
  return lookahead_.first(std::min(size, lookahead_.size()));
}

std::size_t InputStream::read_bytes(MutableByteView bytes) {
  std::size_t count = std::min(bytes.size(), lookahead_.size());
  std::copy_n(lookahead_.data(), count, bytes.data());
  lookahead_ = lookahead_.subspan(count);
  count += read_source(bytes.subspan(count));
  offset_ += count;
  return count;
}

void InputStream::unread_bytes(ByteView bytes) {
  const std::size_t size = bytes.size() + lookahead_.size();
  if (lookahead_.empty() || lookahead_.data() - buffer_.data() < std::ssize(bytes)) {
    const Buffer buffer = Buffer::allocate(size);
    std::copy_n(lookahead_.data(), lookahead_.size(), buffer.data() + bytes.size());
    buffer_ = buffer;
    lookahead_ = buffer_.get_view().subspan(bytes.size());
  }
  lookahead_ = {lookahead_.data() - bytes.size(), size};
  std::copy_n(bytes.data(), bytes.size(), lookahead_.data());
  offset_ -= bytes.size();
}

std::size_t InputStream::read_source(MutableByteView bytes) {
  std::size_t total = 0;
  while (total < bytes.size() && source_) {
    const std::size_t count = source_(bytes.subspan(total));
    if (count == 0) source_ = nullptr;
    total += count;
  }
  return total;
}

}  // namespace obt
