#include "base/wire/tagged_encoding.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace obt {

void TaggedWriter::write_varint(std::uint32_t number, std::uint64_t value) {
  protozero::pbf_writer(buffer_).add_uint64(number, value);
}

void TaggedWriter::write_bytes(std::uint32_t number, ByteView bytes) {
  protozero::pbf_writer(buffer_).add_bytes(number, reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

bool TaggedReader::read_next_field() {
  try {
    protozero::pbf_reader reader(reinterpret_cast<const char*>(remaining_.data()), remaining_.size());
    if (!reader.next()) return false;
    number_ = reader.tag();
    varint_ = bytes_ = std::nullopt;
    const ByteView after_key = remaining_.last(reader.length());
    if (reader.wire_type() == protozero::pbf_wire_type::length_delimited) {
      const protozero::data_view view = reader.get_view();
      bytes_ = as_bytes(std::string_view(view.data(), view.size()));
    } else {
      const bool is_varint = reader.wire_type() == protozero::pbf_wire_type::varint;
      reader.skip();
      if (is_varint) varint_ = after_key.first(after_key.size() - reader.length());
    }
    field_ = remaining_.first(remaining_.size() - reader.length());
    remaining_ = remaining_.last(reader.length());
    return true;
  } catch (const protozero::exception& error) {
    throw Error(ErrorCode::kMalformedData, "invalid field {} bytes before the end of the message: {}",
                remaining_.size(), error.what());
  }
}

ByteView TaggedReader::get_varint() const {
  if (!varint_) throw Error(ErrorCode::kMalformedData, "field number={} is not a varint", number_);
  return *varint_;
}

ByteView TaggedReader::get_bytes() const {
  if (!bytes_) throw Error(ErrorCode::kMalformedData, "field number={} is not length-delimited", number_);
  return *bytes_;
}

}  // namespace obt
