#include "archive/object_store/record_format.h"

#include <endian.h>
#include <spdlog/spdlog.h>

#include <bit>

namespace obt {
namespace {

constexpr std::string_view kRecordMagic = "OBTA";
constexpr std::uint8_t kRecordVersion = 2;
constexpr std::size_t kHeaderBytes = kRecordMagic.size() + 1;

using Checksum = std::array<std::uint8_t, 4>;

Checksum compute_checksum(ByteView bytes) { return std::bit_cast<Checksum>(htobe32(compute_crc32c(bytes))); }

}  // namespace

Bytes wrap_record(ByteView body) {
  Bytes record(kRecordMagic.begin(), kRecordMagic.end());
  record.push_back(kRecordVersion);
  record.insert(record.end(), body.begin(), body.end());
  std::ranges::copy(compute_checksum(record), std::back_inserter(record));
  return record;
}

UnwrappedRecord unwrap_record(const std::string& key, ByteView record) {
  if (record.size() < kHeaderBytes + sizeof(Checksum) || !as_text(record).starts_with(kRecordMagic)) {
    throw Error(ErrorCode::kMalformedData, "{} is not an archive record", key);
  }
  const std::uint8_t version = record[kRecordMagic.size()];
  if (version == 0 || version > kRecordVersion) {
    throw Error(ErrorCode::kMalformedData, "record {} has format version {}; this program reads 1 to {}", key,
                version, kRecordVersion);
  }
  const ByteView checked_bytes = record.first(record.size() - sizeof(Checksum));
  if (!std::ranges::equal(compute_checksum(checked_bytes), record.last(sizeof(Checksum)))) {
    throw Error(ErrorCode::kMalformedData, "record {} fails its checksum", key);
  }
  return {version, checked_bytes.subspan(kHeaderBytes)};
}

std::uint32_t get_record_checksum(ByteView record) {
  Checksum checksum;
  std::ranges::copy(record.last(sizeof checksum), checksum.begin());
  return be32toh(std::bit_cast<std::uint32_t>(checksum));
}

void log_damaged_record(const std::string& key, const Error& error) {
  spdlog::warn("event=record_damaged key={} cause={}", key, error.what());
}

}  // namespace obt
