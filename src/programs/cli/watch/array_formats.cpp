#include "programs/cli/watch/array_formats.h"

#include <boost/endian/conversion.hpp>
#include <fstream>
#include <regex>

namespace obt {
namespace {

using enum Completeness;

constexpr std::size_t kHeaderBytes = 256;

// The library clears the superblock's write flag, and sets its end address, when it closes the file.
Completeness check_hdf5_file(ByteView header, std::uint64_t size_bytes) {
  constexpr std::size_t kMinimumFileBytes = 56;
  if (header.size() < kMinimumFileBytes) return kTruncated;
  struct FieldOffsets {
    std::size_t address_size;
    std::size_t flags;
    std::size_t end_address;
  };
  constexpr std::array<FieldOffsets, 4> kOffsetsByVersion = {
      {{13, 20, 40}, {13, 20, 44}, {9, 11, 28}, {9, 11, 28}}};
  const std::size_t version = header[8];
  if (version >= kOffsetsByVersion.size()) return kUnknown;
  const FieldOffsets& offsets = kOffsetsByVersion.at(version);
  if (header[offsets.address_size] != sizeof(std::uint64_t)) return kUnknown;
  const bool is_closed = (header[offsets.flags] & 1) == 0;
  return is_closed && size_bytes >= boost::endian::load_little_u64(&header[offsets.end_address]) ? kComplete
                                                                                                 : kTruncated;
}

// The full size proves nothing, because a memory-mapped array has it from the start.
Completeness check_numpy_file(const std::string& header, std::uint64_t size_bytes) {
  static const std::regex pattern(
      R"(\{'descr': '.[biufc](\d{1,2})', 'fortran_order': \w+, 'shape': \(([\d, ]*)\), \} *\n)");
  std::smatch match;
  if (!std::regex_search(header, match, pattern)) return kUnknown;
  std::uint64_t data_bytes = std::stoull(match[1]);
  std::istringstream shape(match[2]);
  for (std::uint64_t length = 0; shape >> length; shape.ignore()) data_bytes *= length;
  return size_bytes - match.position() - match.length() < data_bytes ? kTruncated : kUnknown;
}

std::uint64_t read_big_endian(std::istream& file, int byte_count) {
  std::uint64_t value = 0;
  for (int index = 0; index < byte_count; ++index) value = value << 8 | static_cast<std::uint8_t>(file.get());
  return value;
}

struct MessagePackHeader {
  std::uint64_t payload_bytes = 0;
  std::uint64_t child_count = 0;
};

MessagePackHeader read_message_pack_header(std::istream& file) {
  const auto type = static_cast<std::uint8_t>(file.get());
  // Consecutive types double the size of a length field, or of a payload.
  const auto read_length = [&](int first_type, int byte_count) {
    return read_big_endian(file, byte_count << (type - first_type));
  };
  if (type < 0x80 || type >= 0xe0) return {};                     // fixint
  if (type < 0x90) return {.child_count = 2UL * (type - 0x80)};   // fixmap
  if (type < 0xa0) return {.child_count = type - 0x90UL};         // fixarray
  if (type < 0xc0) return {type - 0xa0UL};                        // fixstr
  if (type < 0xc4) return {};                                     // nil, bool
  if (type < 0xc7) return {read_length(0xc4, 1)};                 // bin
  if (type < 0xca) return {read_length(0xc7, 1) + 1};             // ext
  if (type < 0xcc) return {4UL << (type - 0xca)};                 // float
  if (type < 0xd4) return {1UL << (type % 4)};                    // uint, int
  if (type < 0xd9) return {(1UL << (type - 0xd4)) + 1};           // fixext
  if (type < 0xdc) return {read_length(0xd9, 1)};                 // str
  if (type < 0xde) return {.child_count = read_length(0xdc, 2)};  // array
  return {.child_count = 2 * read_length(0xde, 2)};               // map
}

// It seeks over the payloads, which a library's parser would read in each scan.
Completeness check_message_pack_file(const Path& path, std::uint64_t size_bytes) {
  constexpr int kMaximumValueCount = 100'000;
  std::ifstream file(path);
  std::uint64_t remaining_count = 1;
  for (int index = 0; index < kMaximumValueCount; ++index) {
    const MessagePackHeader header = read_message_pack_header(file);
    const std::uint64_t end_offset = static_cast<std::uint64_t>(file.tellg()) + header.payload_bytes;
    if (!file || end_offset > size_bytes) return kTruncated;
    remaining_count = remaining_count + header.child_count - 1;
    if (remaining_count == 0) return end_offset == size_bytes ? kComplete : kUnknown;
    file.seekg(end_offset);
  }
  return kUnknown;
}

// The format has no signature. A checkpoint is a small map whose first key is a name.
bool has_message_pack_map(const std::string& header) {
  const ByteView bytes = as_bytes(header);
  if (bytes.size() < 2 || bytes[0] <= 0x80 || bytes[0] >= 0x90 || bytes[1] < 0xa3 || bytes[1] >= 0xc0)
    return false;
  return std::ranges::all_of(header.substr(2, bytes[1] - 0xa0), [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_';
  });
}

}  // namespace

Completeness check_array_file(const Path& path) {
  const std::string header = read_file_range(path, {0, kHeaderBytes});
  const std::uint64_t size_bytes = std::filesystem::file_size(path);
  if (header.starts_with("\x89HDF\r\n\x1a\n")) return check_hdf5_file(as_bytes(header), size_bytes);
  if (header.starts_with("\x93NUMPY")) return check_numpy_file(header, size_bytes);
  return has_message_pack_map(header) ? check_message_pack_file(path, size_bytes) : kUnknown;
}

}  // namespace obt
