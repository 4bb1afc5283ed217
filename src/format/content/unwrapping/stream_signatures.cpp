#include "format/content/unwrapping/stream_signatures.h"

#include "format/content/floats/bit_stream.h"
#include "format/content/lz77/deflate_format.h"
#include "format/content/lz77/snappy_format.h"
#include "format/content/lz77/zstd_format.h"

namespace obt {
namespace {

enum SignatureStart : std::uint8_t {
  kParquetStart = 0x15,
  kGzipStart = 0x1f,
  kZstdStart = 0x28,
  kJpegStart = 0xff
};

constexpr std::size_t kMaximumStreamHeaderBytes = 68 * kKibibyte;  // gzip's extra field can take 64 KiB.
constexpr std::size_t kMinimumPageTextBytes = 256;

bool is_signature(const std::uint8_t* bytes) {
  switch (bytes[0]) {
    case kParquetStart:  // The type of a data or dictionary page, and the tag of its size.
      return bytes[2] == kParquetStart && (bytes[1] == 0 || bytes[1] == 4 || bytes[1] == 6);
    case kGzipStart:  // Deflate, no reserved flag, and known values for the level and the operating system.
      return bytes[1] == 0x8b && bytes[2] == 8 && bytes[3] < 32 && bytes[8] <= 4 &&
             (bytes[9] < 20 || bytes[9] == 255);
    case kZstdStart:
      return bytes[1] == 0xb5 && bytes[2] == 0x2f && bytes[3] == 0xfd;
    case kJpegStart:  // The start of the image, and a marker for application data, a comment or quantization.
      return bytes[1] == 0xd8 && bytes[2] == 0xff &&
             (bytes[3] >> 4 == 0xe || bytes[3] == 0xfe || bytes[3] == 0xdb);
    default:
      return false;
  }
}

// RFC 1952, 2.3.
std::unique_ptr<LzParser> read_gzip_header(Decoder& input) {
  enum { kHasHeaderCrc = 2, kHasExtraField = 4, kHasName = 8, kHasComment = 16 };
  const std::uint8_t flags = input.read_raw(10)[3];
  if (flags & kHasExtraField) input.read_raw(load_element<std::uint16_t>(input.read_raw(2), 0));
  for (const int flag : {kHasName, kHasComment}) {
    const ByteView rest = input.get_remaining();
    if (flags & flag) input.read_raw(std::ranges::find(rest, 0) - rest.begin() + 1);
  }
  if (flags & kHasHeaderCrc) input.read_raw(2);
  return create_deflate_parser();
}

// RFC 8878, 3.1.1.1.
std::unique_ptr<LzParser> read_zstd_frame_header(Decoder& input) {
  const std::uint8_t descriptor = input.read_raw(5).back();
  const bool is_single_segment = descriptor & 32;
  if ((descriptor & 3) != 0) return nullptr;  // It needs a dictionary.
  std::uint64_t window_bytes = UINT64_MAX;
  if (!is_single_segment) {
    const std::uint8_t window = input.read_raw(1).front();
    window_bytes = std::uint64_t{8U + (window & 7)} << (7 + (window >> 3));
  }
  if (const std::size_t field_bytes = descriptor >> 6 == 0 ? is_single_segment : 1 << (descriptor >> 6)) {
    std::uint64_t text_bytes = 0;
    std::memcpy(&text_bytes, input.read_raw(field_bytes).data(), field_bytes);
    window_bytes = std::min(window_bytes, text_bytes + (field_bytes == 2 ? 256 : 0));
  }
  return window_bytes <= kMaximumLzWindowBytes ? create_zstd_parser(window_bytes) : nullptr;
}

// The 32-bit fields of a struct in Thrift's compact protocol. The field 5 of its field 8 has the key 805.
void read_thrift_integers(Decoder& input, int parent_key, std::map<int, std::uint64_t>& integers) {
  enum { kTrue = 1, kFalse = 2, kInteger32 = 5, kInteger64 = 6, kBinary = 8, kStruct = 12 };
  constexpr int kKeyBase = 100;
  for (int id = 0; const std::uint8_t tag = input.read_raw(1).front();) {
    const int type = tag & 15;
    id += tag >> 4;
    if (tag >> 4 == 0 || id >= kKeyBase || parent_key >= kKeyBase * kKeyBase)
      throw Error(ErrorCode::kMalformedData, "a page header has a field with id={} in {}", id, parent_key);
    if (type == kInteger32 || type == kInteger64) {
      integers[parent_key * kKeyBase + id] = input.read_varint() / 2;
    } else if (type == kBinary) {
      input.read_raw(input.read_varint());
    } else if (type == kStruct) {
      read_thrift_integers(input, parent_key * kKeyBase + id, integers);
    } else if (type != kTrue && type != kFalse) {
      throw Error(ErrorCode::kMalformedData, "a page header has a field with type={}", type);
    }
  }
}

// Only the file's footer names the codec, but snappy data starts with its size. Other codecs have signatures.
std::unique_ptr<LzParser> read_snappy_page_header(Decoder& input) {
  enum { kTextBytesKey = 2, kDefinitionLevelBytesKey = 805, kRepetitionLevelBytesKey = 806 };
  std::map<int, std::uint64_t> fields;
  read_thrift_integers(input, /*parent_key=*/0, fields);
  // A page of version 2 does not compress its levels.
  const std::size_t level_bytes =
      input.read_raw(fields[kDefinitionLevelBytesKey] + fields[kRepetitionLevelBytesKey]).size();
  const std::uint64_t text_bytes = input.read_varint(UINT32_MAX);
  if (text_bytes < kMinimumPageTextBytes || text_bytes + level_bytes != fields[kTextBytesKey]) return nullptr;
  return create_snappy_parser(text_bytes);
}

}  // namespace

std::size_t find_signature(ByteView bytes) {
  for (std::size_t offset = 0; offset + kSignatureBytes <= bytes.size(); ++offset) {
    if (is_signature(&bytes[offset])) return offset;
  }
  return bytes.size();
}

std::optional<OpenedStream> open_stream(ByteView bytes) {
  if (bytes.front() == kJpegStart) return OpenedStream{};
  bytes = bytes.first(std::min(bytes.size(), kMaximumStreamHeaderBytes));
  Decoder input(bytes);
  try {
    std::unique_ptr<LzParser> parser = bytes.front() == kGzipStart   ? read_gzip_header(input)
                                       : bytes.front() == kZstdStart ? read_zstd_frame_header(input)
                                                                     : read_snappy_page_header(input);
    if (parser) return OpenedStream{bytes.size() - input.get_remaining().size(), std::move(parser)};
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the signature was a coincidence.
  }
  return std::nullopt;
}

bool has_compressed_stream(ByteView sample) {
  constexpr int kMaximumAttemptCount = 256;
  for (int attempt = 0; attempt < kMaximumAttemptCount; ++attempt) {
    sample = sample.subspan(find_signature(sample));
    if (sample.empty()) return false;
    if (open_stream(sample)) return true;
    sample = sample.subspan(1);
  }
  return false;
}

}  // namespace obt
