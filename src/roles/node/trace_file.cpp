#include "roles/node/trace_file.h"

#include <cstring>

namespace obt {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

struct RecordHeader {
  std::uint32_t format_version = kFormatVersion;
  std::uint32_t size_bytes = 0;
};

}  // namespace

std::vector<TraceRecord> TraceFileReader::read_new_records() {
  std::ifstream file(path_, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(offset_));
  std::vector<TraceRecord> records;
  std::string body;
  for (RecordHeader header; file.read(reinterpret_cast<char*>(&header), sizeof header);) {
    if (header.format_version != kFormatVersion) {
      throw Error(ErrorCode::kMalformedData,
                  "{}: trace record at offset {} has format version {}, expected {}", path_.string(), offset_,
                  header.format_version, kFormatVersion);
    }
    body.resize(header.size_bytes);
    if (!file.read(body.data(), header.size_bytes)) break;
    records.push_back(decode_value<TraceRecord>(as_bytes(body)));
    offset_ += sizeof header + header.size_bytes;
  }
  return records;
}

TraceFileWriter::TraceFileWriter(const Path& path) : file_(path, std::ios::binary | std::ios::app) {
  if (!file_)
    throw Error(ErrorCode::kIo, "cannot open trace file {}: {}", path.string(), std::strerror(errno));
  TraceFileReader reader(path);
  reader.read_new_records();
  std::filesystem::resize_file(path, reader.get_offset());
}

void TraceFileWriter::record_event(const TraceEvent& event) {
  const Bytes body = encode_value(TraceRecord{std::chrono::steady_clock::now().time_since_epoch(), event});
  const RecordHeader header{.size_bytes = static_cast<std::uint32_t>(body.size())};
  file_.write(reinterpret_cast<const char*>(&header), sizeof header) << as_text(body);
}

}  // namespace obt
