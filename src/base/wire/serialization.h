// The positional encoding of packet headers, keys and version 1 records. It cannot be extended: see
// tagged_encoding.h.
//
// Unsigned integers and enums are LEB128 varints; signed integers, durations and times are zigzag varints.
// Strings, vectors, maps and interval sets start with a count, an optional with a bool, a variant with its
// index. A struct is the concatenation of the members that it lists in OBT_FIELDS.
#pragma once

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>
#include <variant>

#include "base/core/bytes.h"
#include "base/core/error.h"
#include "base/core/fields.h"
#include "base/core/interval_set.h"
#include "base/core/units.h"

namespace obt {

enum class FieldLayout { kCurrent, kVersion1 };

// Keeps the position of a deleted member of type T in a field list. Its value is discarded.
template <typename T>
struct RetiredField {};
template <typename T>
inline constexpr RetiredField<T> kRetiredField;

template <typename T>
concept HasFields = requires(T value) {
  value.tie_fields();
};

// A serialized enum names its highest enumerator kMaximum, so that the decoder can reject other values.
template <typename T>
concept BoundedEnum = std::is_enum_v<T> && requires {
  T::kMaximum;
};

constexpr std::uint64_t convert_to_varint(std::unsigned_integral auto value) { return value; }
constexpr std::uint64_t convert_to_varint(std::signed_integral auto value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ (value < 0 ? ~std::uint64_t{0} : 0);
}
constexpr std::uint64_t convert_to_varint(BoundedEnum auto value) {
  return static_cast<std::uint64_t>(value);
}
constexpr std::uint64_t convert_to_varint(Duration value) { return convert_to_varint(value.count()); }
constexpr std::uint64_t convert_to_varint(WallTime value) {
  return convert_to_varint(value.time_since_epoch());
}
constexpr std::uint64_t convert_to_varint(BitRate value) { return value.bits_per_second; }

template <HasFields T, typename Visitor>
void visit_fields(T& value, FieldLayout layout, const Visitor& visitor) {
  if constexpr (requires { value.tie_version_1_fields(); }) {
    if (layout == FieldLayout::kVersion1) return std::apply(visitor, value.tie_version_1_fields());
  }
  std::apply(visitor, value.tie_fields());
}

template <typename T>
concept Varint = requires(T value) {
  convert_to_varint(value);
};

class Encoder {
 public:
  Encoder() = default;
  explicit Encoder(FieldLayout layout) : layout_(layout) {}

  void write_raw(ByteView bytes);
  void write_varint(std::uint64_t value);
  Bytes take_bytes() { return std::move(bytes_); }

  void write(Varint auto value) { write_varint(convert_to_varint(value)); }
  template <typename T>
  void write(RetiredField<T>) {
    write(T{});
  }
  void write(const std::string& value);
  void write(const Bytes& value);
  void write(const IntervalSet& value);
  void write(const HasFields auto& value) {
    visit_fields(value, layout_, [&](const auto&... fields) { (write(fields), ...); });
  }
  template <std::size_t Size>
  void write(const std::array<std::uint8_t, Size>& value) {
    write_raw(value);
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename T>
  void write(const std::vector<T>& values) {
    write(values.size());
    for (const T& value : values) write(value);
  }
  template <typename Key, typename Value>
  void write(const std::map<Key, Value>& entries) {
    write(entries.size());
    for (const auto& [key, value] : entries) {
      write(key);
      write(value);
    }
  }
  template <typename... Alternatives>
  void write(const std::variant<Alternatives...>& value) {
    write(value.index());
    std::visit([&](const auto& alternative) { write(alternative); }, value);
  }

 private:
  FieldLayout layout_ = FieldLayout::kCurrent;
  Bytes bytes_;
};

// Every method throws kMalformedData on truncated or out-of-range input. Allocation is proportional to the
// input size.
class Decoder {
 public:
  explicit Decoder(ByteView bytes, FieldLayout layout = FieldLayout::kCurrent)
      : remaining_(bytes), layout_(layout) {}

  ByteView read_raw(std::size_t size);
  std::uint64_t read_varint(std::uint64_t maximum = UINT64_MAX);
  ByteView get_remaining() const { return remaining_; }

  template <std::unsigned_integral T>
  void read(T& value) {
    value = static_cast<T>(read_varint(std::numeric_limits<T>::max()));
  }
  template <std::signed_integral T>
  void read(T& value) {
    const std::uint64_t zigzag = read_varint(std::numeric_limits<std::make_unsigned_t<T>>::max());
    value = static_cast<T>((zigzag >> 1) ^ -(zigzag & 1));
  }
  template <BoundedEnum T>
  void read(T& value) {
    value = static_cast<T>(read_varint(static_cast<std::uint64_t>(T::kMaximum)));
  }
  void read(Duration& value) { value = Duration(read_value<std::int64_t>()); }
  void read(WallTime& value) { value = WallTime(read_value<Duration>()); }
  void read(BitRate& value) { read(value.bits_per_second); }
  void read(std::string& value);
  void read(Bytes& value);
  void read(IntervalSet& value);
  void read(HasFields auto& value) {
    visit_fields(value, layout_, [&](auto&... fields) { (read(fields), ...); });
  }
  template <typename T>
  void read(RetiredField<T>) {
    read_value<T>();
  }
  template <std::size_t Size>
  void read(std::array<std::uint8_t, Size>& value) {
    std::ranges::copy(read_raw(Size), value.begin());
  }
  template <typename T>
  void read(std::optional<T>& value) {
    value.reset();
    if (read_value<bool>()) value = read_value<T>();
  }
  template <typename T>
  void read(std::vector<T>& values) {
    values.clear();
    for (std::size_t count = read_count(); count > 0; --count) read(values.emplace_back());
  }
  template <typename Key, typename Value>
  void read(std::map<Key, Value>& entries) {
    entries.clear();
    for (std::size_t count = read_count(); count > 0; --count) read(entries[read_value<Key>()]);
  }
  template <typename... Alternatives>
  void read(std::variant<Alternatives...>& value) {
    const std::uint64_t encoded_index = read_varint(sizeof...(Alternatives) - 1);
    std::uint64_t index = 0;
    ((index++ == encoded_index ? read(value.template emplace<Alternatives>()) : void()), ...);
  }

  template <typename T>
  T read_value() {
    T value{};
    read(value);
    return value;
  }

 private:
  std::size_t read_count() { return read_varint(remaining_.size()); }

  ByteView remaining_;
  FieldLayout layout_;
};

template <typename T>
Bytes encode_value(const T& value, FieldLayout layout = FieldLayout::kCurrent) {
  Encoder encoder(layout);
  encoder.write(value);
  return encoder.take_bytes();
}

template <typename T>
T decode_value(ByteView bytes, FieldLayout layout = FieldLayout::kCurrent) {
  Decoder decoder(bytes, layout);
  T value = decoder.read_value<T>();
  if (!decoder.get_remaining().empty()) {
    throw Error(ErrorCode::kMalformedData, "{} bytes follow the encoded value",
                decoder.get_remaining().size());
  }
  return value;
}

}  // namespace obt
