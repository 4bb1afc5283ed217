#include "programs/cli/watch/file_formats.h"

#include <boost/endian/conversion.hpp>
#include <regex>

#include "base/platform/posix_file_system.h"
#include "format/content/containers/pickle_scanner.h"
#include "format/content/containers/safetensors_header.h"
#include "programs/cli/source_version.h"
#include "programs/cli/watch/checkpoint_names.h"

namespace obt {
namespace {

using enum Completeness;

constexpr std::string_view kZipStartSignature = "PK\3\4";

InputStream open_input(const Path& path) {
  return InputStream(
      [file = std::make_shared<FileDescriptor>(open_source_file(path))](MutableByteView bytes) {
        return check_system_call(read(file->get(), bytes.data(), bytes.size()), "read a checkpoint's file");
      });
}

Completeness compare_size(std::uint64_t size_bytes, std::uint64_t expected_bytes) {
  return size_bytes < expected_bytes ? kTruncated : size_bytes == expected_bytes ? kComplete : kUnknown;
}

// The end record's last field is the length of the comment that follows it.
Completeness check_zip_file(const Path& path, std::uint64_t size_bytes) {
  constexpr std::uint64_t kEndRecordBytes = 22;
  const std::string tail =
      read_file_text(path, size_bytes - std::min(size_bytes, kEndRecordBytes + UINT16_MAX));
  const std::size_t index = tail.rfind("PK\5\6");
  if (index == tail.npos || tail.size() - index < kEndRecordBytes) return kTruncated;
  const std::size_t comment_index = index + kEndRecordBytes;
  const std::size_t comment_bytes = boost::endian::load_little_u16(&as_bytes(tail)[comment_index - 2]);
  return comment_index + comment_bytes == tail.size() ? kComplete : kTruncated;
}

// In torch.save's format without ZIP, each storage follows the pickles, after its element count in 8 bytes.
Completeness check_pickle_file(const Path& path, std::uint64_t size_bytes, bool is_torch_file) {
  InputStream input = open_input(path);
  const PickleScan scan = is_torch_file ? scan_legacy_torch_pickles(input) : scan_pickle(input, 0);
  if (!scan.is_complete) return scan.is_truncated ? kTruncated : kUnknown;
  std::uint64_t expected_bytes = scan.end_distance;
  for (const auto& [key, storage] : scan.storages)
    expected_bytes += sizeof(std::uint64_t) + storage.size_bytes;
  return compare_size(size_bytes, expected_bytes);
}

Completeness check_safetensors_file(const Path& path, ByteView start, std::uint64_t size_bytes) {
  if (start.size() <= sizeof(std::uint64_t)) return kTruncated;
  InputStream input = open_input(path);
  const auto tensors = peek_safetensors_header(input, size_bytes);
  const std::uint64_t expected_bytes =
      tensors.empty() ? sizeof(std::uint64_t) + boost::endian::load_little_u64(start.data())
                      : tensors.rbegin()->first + tensors.rbegin()->second.size_bytes;
  return compare_size(size_bytes, expected_bytes);
}

Completeness check_numpy_file(const std::string& start, std::uint64_t size_bytes) {
  static const std::regex pattern(
      R"(\{'descr': '.[biufc](\d{1,2})', 'fortran_order': \w+, 'shape': \(([\d, ]*)\), \} *\n)");
  std::smatch match;
  if (!std::regex_search(start, match, pattern)) return kUnknown;
  std::uint64_t data_bytes = std::stoull(match[1]);
  std::istringstream shape(match[2]);
  for (std::uint64_t length = 0; shape >> length; shape.ignore()) data_bytes *= length;
  return compare_size(size_bytes, match.position() + match.length() + data_bytes);
}

// The library clears the superblock's write flag, and sets its end address, when it closes the file.
Completeness check_hdf5_file(ByteView header, std::uint64_t size_bytes) {
  constexpr std::size_t kMinimumFileBytes = 56;
  if (header.size() < kMinimumFileBytes) return kTruncated;
  const bool is_old_version = header[8] < 2;
  if (header[8] > 3 || header[is_old_version ? 13 : 9] != sizeof(std::uint64_t)) return kUnknown;
  const std::size_t end_address_offset = is_old_version ? 40 + 4 * header[8] : 28;
  const bool is_closed = (header[is_old_version ? 20 : 11] & 1) == 0;
  return is_closed && size_bytes >= boost::endian::load_little_u64(&header[end_address_offset]) ? kComplete
                                                                                                : kTruncated;
}

}  // namespace

Completeness check_file_format(const Path& path) {
  const std::uint64_t size_bytes = std::filesystem::file_size(path);
  const std::string start = read_file_text(path, 0, 256);
  if (path.extension() == ".safetensors") return check_safetensors_file(path, as_bytes(start), size_bytes);
  if (start.starts_with(kZipStartSignature)) return check_zip_file(path, size_bytes);
  if (start.starts_with("\x89HDF\r\n\x1a\n")) return check_hdf5_file(as_bytes(start), size_bytes);
  if (start.starts_with("\x93NUMPY")) return check_numpy_file(start, size_bytes);
  const bool is_torch_file = start.substr(0, 32).find(kLegacyTorchMagic) != start.npos;
  const bool has_torch_name = matches_any_pattern(path, {"*.pt", "*.pth", "*.ckpt"});
  if (start.starts_with('\x80') && (is_torch_file || matches_any_pattern(path, {"*.pkl", ".metadata"})))
    return check_pickle_file(path, size_bytes, is_torch_file);
  // A power loss can leave a file that has its size but not its data.
  if (has_torch_name && start.find_first_not_of('\0') == start.npos) return kTruncated;
  // DCP writes an empty file for a rank that has nothing to save.
  if (start.empty() && path.extension() == ".distcp") return kUnknown;
  return has_weights_extension(path) && kZipStartSignature.starts_with(start) ? kTruncated : kUnknown;
}

std::map<std::string, std::uint64_t> read_world_sizes(const Path& path) {
  // The pickle is the first member of the archive. Its header ends with the lengths of two fields.
  constexpr std::size_t kHeaderBytes = 30;
  InputStream input = open_input(path);
  const ByteView header = input.peek_bytes(kHeaderBytes);
  if (header.size() < kHeaderBytes || !as_text(header).starts_with(kZipStartSignature))
    return scan_legacy_torch_pickles(input).world_sizes;
  return scan_pickle(input, kHeaderBytes + boost::endian::load_little_u16(header.last(4).data()) +
                                boost::endian::load_little_u16(header.last(2).data()))
      .world_sizes;
}

std::string read_file_text(const Path& path, std::uint64_t offset, std::size_t maximum_bytes) {
  const auto file = PosixFileSystem().open_file(path, OpenMode::kRead, CacheMode::kBuffered);
  Bytes bytes(std::min(std::max(file->get_size(), offset) - offset, maximum_bytes));
  return std::string(as_text(bytes).substr(0, file->read_at(offset, bytes)));
}

}  // namespace obt
