#include "format/bundle/cbor_stream.h"

#include <cbor.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/core/error.h"

namespace obt {
namespace {

void append_header(Bytes& output, auto encode, std::uint64_t value) {
  std::array<std::uint8_t, 9> header;
  const std::size_t size = encode(value, header.data(), header.size());
  for (std::size_t index = 0; index < size; ++index) output.push_back(header[index]);
}

// Decodes one item. `callbacks` store a T only for the expected item type.
template <typename T>
T read_item(ByteView input, std::size_t& offset, const cbor_callbacks& callbacks, std::string_view expected) {
  std::optional<T> value;
  const cbor_decoder_result result =
      cbor_stream_decode(input.data() + offset, input.size() - offset, &callbacks, &value);
  if (result.status != CBOR_DECODER_FINISHED || !value) {
    throw Error(ErrorCode::kMalformedData, "expected a CBOR {} at offset={}", expected, offset);
  }
  offset += result.read;
  return *value;
}

constexpr auto kStoreNumber = [](void* context, auto value) {
  *static_cast<std::optional<std::uint64_t>*>(context) = value;
};

}  // namespace

void CborWriter::write_unsigned(std::uint64_t value) { append_header(output_, cbor_encode_uint, value); }

void CborWriter::write_array_header(std::size_t item_count) {
  append_header(output_, cbor_encode_array_start, item_count);
}

void CborWriter::write_byte_string_header(std::size_t size) {
  append_header(output_, cbor_encode_bytestring_start, size);
}

std::uint64_t CborReader::read_unsigned() {
  cbor_callbacks callbacks = cbor_empty_callbacks;
  callbacks.uint8 = kStoreNumber;
  callbacks.uint16 = kStoreNumber;
  callbacks.uint32 = kStoreNumber;
  callbacks.uint64 = kStoreNumber;
  return read_item<std::uint64_t>(input_, offset_, callbacks, "unsigned integer");
}

std::uint64_t CborReader::read_array_header() {
  cbor_callbacks callbacks = cbor_empty_callbacks;
  callbacks.array_start = kStoreNumber;
  return read_item<std::uint64_t>(input_, offset_, callbacks, "array");
}

ByteView CborReader::read_byte_string() {
  cbor_callbacks callbacks = cbor_empty_callbacks;
  callbacks.byte_string = [](void* context, cbor_data data, auto size) {
    static_cast<std::optional<ByteView>*>(context)->emplace(data, size);
  };
  return read_item<ByteView>(input_, offset_, callbacks, "byte string");
}

// The header differs from an unsigned integer only in its major type.
std::uint64_t CborReader::read_byte_string_header() {
  const ByteView remaining = input_.subspan(offset_);
  Bytes header(1 + sizeof(std::uint64_t));
  std::copy_n(remaining.begin(), std::min(remaining.size(), header.size()), header.begin());
  header[0] ^= CBOR_TYPE_BYTESTRING << 5;
  CborReader reader(ByteView(header).first(std::min(remaining.size(), header.size())));
  const std::uint64_t size = reader.read_unsigned();
  offset_ += reader.get_offset();
  return size;
}

bool CborReader::skip_marker(std::uint8_t marker) {
  if (offset_ == input_.size() || input_[offset_] != marker) return false;
  ++offset_;
  return true;
}

}  // namespace obt
