#include "cli/watch/file_completeness.h"

#include <boost/endian/conversion.hpp>
#include <fstream>

namespace obt {
namespace {

constexpr std::string_view kZipStartSignature = "PK\3\4";
constexpr std::string_view kZipEndSignature = "PK\5\6";
constexpr std::uint64_t kZipEndRecordBytes = 22;  // Its last field is the length of the comment that follows.
constexpr std::uint64_t kSafetensorsLengthBytes = 8;

bool has_zip_end_record(const Path& path, std::uint64_t size_bytes) {
  const std::string tail =
      read_file_range(path, {size_bytes - std::min(size_bytes, kZipEndRecordBytes + UINT16_MAX), size_bytes});
  const std::size_t index = tail.rfind(kZipEndSignature);
  if (index == tail.npos || tail.size() - index < kZipEndRecordBytes) return false;
  const std::size_t comment_index = index + kZipEndRecordBytes;
  return comment_index + boost::endian::load_little_u16(&as_bytes(tail)[comment_index - 2]) == tail.size();
}

bool has_all_tensors(const Path& path, std::uint64_t size_bytes) {
  const std::string prefix = read_file_range(path, {0, kSafetensorsLengthBytes});
  if (prefix.size() < kSafetensorsLengthBytes) return false;
  const std::uint64_t header_bytes = boost::endian::load_little_u64(as_bytes(prefix).data());
  constexpr std::uint64_t kMaximumHeaderBytes = 100'000'000;  // The format's limit.
  if (header_bytes > std::min(size_bytes, kMaximumHeaderBytes)) return false;
  const std::uint64_t data_offset = kSafetensorsLengthBytes + header_bytes;
  const Json header =
      Json::parse(read_file_range(path, {kSafetensorsLengthBytes, data_offset}), nullptr, false);
  const Json::json_pointer end_offset("/data_offsets/1");
  return header.is_object() && std::ranges::all_of(header, [&](const Json& tensor) {
           return !tensor.contains(end_offset) || tensor[end_offset] <= size_bytes - data_offset;
         });
}

}  // namespace

Completeness check_file_completeness(const Path& path) {
  const std::uint64_t size_bytes = std::filesystem::file_size(path);
  const bool is_safetensors = path.extension() == ".safetensors";
  if (!is_safetensors && read_file_range(path, {0, kZipStartSignature.size()}) != kZipStartSignature)
    return Completeness::kUnknown;
  const bool is_complete =
      is_safetensors ? has_all_tensors(path, size_bytes) : has_zip_end_record(path, size_bytes);
  return is_complete ? Completeness::kComplete : Completeness::kTruncated;
}

std::string read_file_range(const Path& path, Range range) {
  std::ifstream file(path);
  std::string text(range.size(), '\0');
  text.resize(file.seekg(range.begin).read(text.data(), text.size()).gcount());
  return text;
}

Json read_json_file(const Path& path) { return Json::parse(std::ifstream(path), nullptr, false); }

}  // namespace obt
