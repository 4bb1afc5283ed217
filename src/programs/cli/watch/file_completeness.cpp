#include "programs/cli/watch/file_completeness.h"

#include <fcntl.h>

#include <boost/endian/conversion.hpp>
#include <fstream>

#include "base/platform/file_descriptor.h"
#include "format/content/containers/pickle_scanner.h"
#include "programs/cli/watch/array_formats.h"
#include "programs/cli/watch/file_names.h"

namespace obt {
namespace {

constexpr std::string_view kZipStartSignature = "PK\3\4";
constexpr std::string_view kZipEndSignature = "PK\5\6";
constexpr std::uint64_t kZipEndRecordBytes = 22;  // Its last field is the length of the comment that follows.
constexpr std::uint64_t kSafetensorsLengthBytes = 8;
// A torch.save file that is no ZIP archive has five pickles: this number, a version, system information, the
// object and its storages' keys. Each storage follows as its element count in 8 bytes, and its elements.
constexpr std::size_t kSignatureBytes = 32;  // No tensor file is shorter.

InputStream open_input(const Path& path) {
  return InputStream([file = std::make_shared<std::ifstream>(path)](MutableByteView bytes) {
    return file->read(reinterpret_cast<char*>(bytes.data()), bytes.size()).gcount();
  });
}

PickleScan scan_legacy_torch_file(const Path& path) {
  InputStream input = open_input(path);
  return scan_legacy_torch_pickles(input);
}

// The pickle is the first member of the archive.
PickleScan scan_torch_zip_file(const Path& path) {
  constexpr std::size_t kLocalHeaderBytes = 30;  // It ends with the lengths of the name and the extra field.
  InputStream input = open_input(path);
  const ByteView header = input.peek_bytes(kLocalHeaderBytes);
  if (header.size() < kLocalHeaderBytes) return {};
  return scan_pickle(input, kLocalHeaderBytes + boost::endian::load_little_u16(header.last(4).data()) +
                                boost::endian::load_little_u16(header.last(2).data()));
}

Completeness check_legacy_torch_file(const Path& path, std::uint64_t size_bytes) {
  const PickleScan scan = scan_legacy_torch_file(path);
  std::uint64_t minimum_bytes = scan.end_distance;  // The scan omits storages of unknown types.
  for (const auto& [key, storage] : scan.storages)
    minimum_bytes += sizeof(std::uint64_t) + storage.size_bytes;
  if (scan.is_truncated || size_bytes < minimum_bytes) return Completeness::kTruncated;
  return size_bytes == minimum_bytes ? Completeness::kComplete : Completeness::kUnknown;
}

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
  const auto header =
      nlohmann::json::parse(read_file_range(path, {kSafetensorsLengthBytes, data_offset}), nullptr, false);
  const nlohmann::json::json_pointer end_offset("/data_offsets/1");
  return header.is_object() && std::ranges::all_of(header, [&](const nlohmann::json& tensor) {
           return !tensor.contains(end_offset) || tensor[end_offset] <= size_bytes - data_offset;
         });
}

}  // namespace

Completeness check_file_completeness(const Path& path) {
  using enum Completeness;
  const std::uint64_t size_bytes = std::filesystem::file_size(path);
  if (path.extension() == ".safetensors") return has_all_tensors(path, size_bytes) ? kComplete : kTruncated;
  // DCP writes an empty file for a rank that has nothing to save.
  if (size_bytes == 0)
    return has_tensor_extension(path) && path.extension() != ".distcp" ? kTruncated : kUnknown;
  const std::string start = read_file_range(path, {0, kSignatureBytes});
  if (start.starts_with(kZipStartSignature))
    return has_zip_end_record(path, size_bytes) ? kComplete : kTruncated;
  const bool is_pickle = start.starts_with('\x80');
  if (is_pickle && start.find(kLegacyTorchMagic) != start.npos)
    return check_legacy_torch_file(path, size_bytes);
  if (!has_tensor_extension(path)) return kUnknown;
  if (kZipStartSignature.starts_with(start)) return kTruncated;
  // A power loss can leave a file that has its size but not its data.
  const bool is_torch_file =
      path.extension() == ".pt" || path.extension() == ".pth" || path.extension() == ".ckpt";
  if (is_torch_file && start.find_first_not_of('\0') == start.npos) return kTruncated;
  const bool is_whole_pickle =
      is_pickle && (path.extension() == ".pkl" || (is_torch_file && size_bytes < kSignatureBytes));
  return is_whole_pickle && read_file_range(path, {size_bytes - 1, size_bytes}) != "." ? kTruncated
                                                                                       : kUnknown;
}

Completeness check_state_file_completeness(const Path& path) {
  const Completeness result = check_file_completeness(path);
  return result == Completeness::kUnknown ? check_array_file(path) : result;
}

bool has_plausible_end(const Path& path) {
  const std::uint64_t size_bytes = std::filesystem::file_size(path);
  const std::string start = read_file_range(path, {0, std::min<std::uint64_t>(size_bytes, kSignatureBytes)});
  return start.starts_with("\x93NUMPY") ||
         (start.starts_with('\x80') && read_file_range(path, {size_bytes - 1, size_bytes}) == ".");
}

bool is_truncated_json(const Path& path) {
  std::ifstream file(path);
  if (file.peek() == EOF) return true;
  std::int64_t depth = 0;
  bool is_in_string = false;
  for (char character = 0; file.get(character);) {
    if (character == '\\') file.ignore();
    if (character == '"') is_in_string = !is_in_string;
    if (!is_in_string && (character == '{' || character == '[')) ++depth;
    if (!is_in_string && (character == '}' || character == ']')) {
      --depth;
      if (depth == 0) return false;
    }
  }
  return depth > 0;
}

WriterState query_writer_state(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK), "open " + path.string());
  return query_writer_state(file.get());
}

bool has_unwritten_range(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK), "open " + path.string());
  return lseek(file.get(), 0, SEEK_HOLE) < lseek(file.get(), 0, SEEK_END);
}

std::map<std::string, std::uint64_t> read_job_parameters(const Path& path) {
  const bool is_zip = read_file_range(path, {0, kZipStartSignature.size()}) == kZipStartSignature;
  return (is_zip ? scan_torch_zip_file(path) : scan_legacy_torch_file(path)).world_sizes;
}

std::string read_file_range(const Path& path, Range range) {
  std::ifstream file(path);
  std::string text(range.size(), '\0');
  text.resize(file.seekg(range.begin).read(text.data(), text.size()).gcount());
  return text;
}

// An ordered object takes quadratic time to parse, and an index can have 100,000 keys.
nlohmann::json read_json_file(const Path& path) {
  return nlohmann::json::parse(std::ifstream(path), nullptr, false);
}

}  // namespace obt
