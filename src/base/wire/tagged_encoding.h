// The encoding of control messages and records, which later versions can extend: the Protocol Buffers wire
// format, derived from OBT_FIELDS.
//
// A field's number is its position in OBT_FIELDS, from 1. So append new fields, and replace a deleted one by
// kRetiredField<T>. A field that is zero or empty is omitted, and an absent field decodes as zero or empty,
// whatever its member initializer says. Unknown fields are skipped. A struct with a member `unknown_fields`
// keeps them instead, so that a signature over it survives a node of an older version.
#pragma once

#include "base/wire/serialization.h"

namespace obt {

class TaggedWriter {
 public:
  void write_varint(std::uint32_t number, std::uint64_t value);
  void write_bytes(std::uint32_t number, ByteView bytes);
  void write_raw(ByteView bytes) { buffer_ += as_text(bytes); }
  ByteView get_view() const { return as_bytes(buffer_); }

 private:
  std::string buffer_;
};

// Every method throws kMalformedData on invalid input.
class TaggedReader {
 public:
  explicit TaggedReader(ByteView bytes) : remaining_(bytes) {}

  bool read_next_field();
  std::uint32_t get_number() const { return number_; }
  ByteView get_whole_field() const { return field_; }
  ByteView get_varint() const;  // Still encoded.
  ByteView get_bytes() const;

 private:
  ByteView remaining_;
  std::uint32_t number_ = 0;
  ByteView field_;
  std::optional<ByteView> varint_;
  std::optional<ByteView> bytes_;
};

namespace tagged {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept ByteString = std::same_as<T, std::string> || std::same_as<T, Bytes>;
template <typename T>
concept PackedList = kIsInstance<T, std::vector> && requires {
  T::value_type::kHasFixedLayout;
};
// It takes any number of occurrences of its field, so it needs a message of its own inside another
// collection.
template <typename T>
concept Collection =
    !ByteString<T> && !PackedList<T> &&
    (kIsInstance<T, std::optional> || kIsInstance<T, std::vector> || kIsInstance<T, std::map>);
// Values above kMaximum, which a later version may send, decode as kUnknown.
template <typename T>
concept OpenEnum = BoundedEnum<T> && requires {
  T::kUnknown;
};
// A frequent struct that will never be extended declares kHasFixedLayout, and is encoded positionally.
template <typename T>
concept Extensible = HasFields<T> && !requires {
  T::kHasFixedLayout;
};
template <typename T>
concept KeepsUnknownFields = requires(T value) {
  value.unknown_fields;
};

// A message whose fields are references to existing values.
template <typename... Types>
struct FieldList {
  std::tuple<Types&...> fields;

  explicit FieldList(Types&... values) : fields(values...) {}
  auto tie_fields() const { return fields; }
};

template <HasFields T>
TaggedWriter write_message(const T& value);
template <HasFields T>
void read_message(ByteView bytes, T&& value);

template <typename T>
void write_element(TaggedWriter& writer, std::uint32_t number, const T& value, bool is_zero_omitted = false) {
  const auto write_bytes = [&](ByteView bytes) {
    if (!bytes.empty() || !is_zero_omitted) writer.write_bytes(number, bytes);
  };
  if constexpr (Varint<T>) {
    const std::uint64_t varint = convert_to_varint(value);
    if (varint != 0 || !is_zero_omitted) writer.write_varint(number, varint);
  } else if constexpr (ByteString<T>) {
    write_bytes({reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
  } else if constexpr (Extensible<T>) {
    write_bytes(write_message(value).get_view());
  } else if constexpr (Collection<T>) {
    write_bytes(write_message(FieldList(value)).get_view());
  } else if constexpr (kIsInstance<T, std::variant>) {
    TaggedWriter message;
    std::visit([&](const auto& alternative) { write_element(message, value.index() + 1, alternative); },
               value);
    write_bytes(message.get_view());
  } else if constexpr (PackedList<T>) {
    if (!is_zero_omitted || !value.empty()) write_bytes(encode_value(value));
  } else if (!is_zero_omitted || value != T{}) {  // Byte arrays, interval sets and fixed layouts.
    write_bytes(encode_value(value));
  }
}

template <typename T>
void write_field(TaggedWriter& writer, std::uint32_t number, const T& value) {
  if constexpr (kIsInstance<T, std::optional>) {
    if (value) write_element(writer, number, *value);
  } else if constexpr (kIsInstance<T, std::map>) {
    for (const auto& entry : value) write_element(writer, number, FieldList(entry.first, entry.second));
  } else if constexpr (Collection<T>) {
    for (const auto& element : value) write_element(writer, number, element);
  } else if constexpr (!kIsInstance<T, RetiredField>) {
    write_element(writer, number, value, true);
  }
}

template <HasFields T>
TaggedWriter write_message(const T& value) {
  TaggedWriter writer;
  std::uint32_t number = 0;
  std::apply([&](const auto&... fields) { (write_field(writer, ++number, fields), ...); },
             value.tie_fields());
  if constexpr (KeepsUnknownFields<T>) writer.write_raw(value.unknown_fields);
  return writer;
}

template <typename T>
void read_element(const TaggedReader& reader, T& value);

// An unknown alternative is an error, because the variant has no value that could stand for it.
template <typename... Alternatives>
void read_variant(ByteView bytes, std::variant<Alternatives...>& value) {
  TaggedReader reader(bytes);
  if (!reader.read_next_field() || reader.get_number() > sizeof...(Alternatives)) {
    throw Error(ErrorCode::kMalformedData, "unknown alternative={}", reader.get_number());
  }
  std::uint32_t number = 0;
  ((++number == reader.get_number() ? read_element(reader, value.template emplace<Alternatives>()) : void()),
   ...);
}

template <typename T>
void read_element(const TaggedReader& reader, T& value) {
  if constexpr (OpenEnum<T>) {
    const auto index = decode_value<std::uint64_t>(reader.get_varint());
    value = index > static_cast<std::uint64_t>(T::kMaximum) ? T::kUnknown : static_cast<T>(index);
  } else if constexpr (Varint<T>) {
    value = decode_value<T>(reader.get_varint());
  } else if constexpr (ByteString<T>) {
    const ByteView bytes = reader.get_bytes();
    value.assign(bytes.begin(), bytes.end());
  } else if constexpr (Extensible<T>) {
    read_message(reader.get_bytes(), value);
  } else if constexpr (Collection<T>) {
    read_message(reader.get_bytes(), FieldList(value));
  } else if constexpr (kIsInstance<T, std::variant>) {
    read_variant(reader.get_bytes(), value);
  } else {
    value = decode_value<T>(reader.get_bytes());
  }
}

template <typename T>
void read_field(const TaggedReader& reader, T& value) {
  if constexpr (kIsInstance<T, std::optional>) {
    value = typename T::value_type{};
    read_element(reader, *value);
  } else if constexpr (kIsInstance<T, std::map>) {
    std::pair<typename T::key_type, typename T::mapped_type> entry;
    read_message(reader.get_bytes(), FieldList(entry.first, entry.second));
    value.insert(value.end(), std::move(entry));
  } else if constexpr (Collection<T>) {
    read_element(reader, value.emplace_back());
  } else if constexpr (!kIsInstance<std::remove_const_t<T>, RetiredField>) {
    read_element(reader, value);
  }
}

template <typename T>
void clear_field(T& value) {
  if constexpr (HasFields<T>) {
    std::apply([](auto&... fields) { (clear_field(fields), ...); }, value.tie_fields());
  } else if constexpr (!kIsInstance<std::remove_const_t<T>, RetiredField>) {
    value = T{};
  }
  if constexpr (KeepsUnknownFields<T>) value.unknown_fields.clear();
}

template <HasFields T>
void read_message(ByteView bytes, T&& value) {
  clear_field(value);
  for (TaggedReader reader(bytes); reader.read_next_field();) {
    std::uint32_t field_count = 0;
    std::apply(
        [&](auto&... fields) {
          ((++field_count == reader.get_number() ? read_field(reader, fields) : void()), ...);
        },
        value.tie_fields());
    if constexpr (KeepsUnknownFields<T>) {
      if (reader.get_number() > field_count) {
        std::ranges::copy(reader.get_whole_field(), std::back_inserter(value.unknown_fields));
      }
    }
  }
}

}  // namespace tagged

// A value that is not a struct is encoded as field 1.
template <typename T>
Bytes encode_tagged(const T& value) {
  if constexpr (tagged::Extensible<T>) {
    const TaggedWriter writer = tagged::write_message(value);
    const ByteView bytes = writer.get_view();
    return Bytes(bytes.begin(), bytes.end());
  } else if constexpr (HasFields<T>) {
    return encode_value(value);
  } else {
    return encode_tagged(tagged::FieldList(value));
  }
}

template <typename T>
T decode_tagged(ByteView bytes) {
  T value{};
  if constexpr (tagged::Extensible<T>) {
    tagged::read_message(bytes, value);
  } else if constexpr (HasFields<T>) {
    value = decode_value<T>(bytes);
  } else {
    tagged::read_message(bytes, tagged::FieldList(value));
  }
  return value;
}

}  // namespace obt
