#include "archive/status/recent_statuses.h"

namespace obt {

RecentStatuses::RecentStatuses(CustodyStore& store) : store_(store) {
  store_.visit_records(RecordTable::kCatalog, [&](ByteView, ByteView value) {
    const auto record = decode_stored_value<StatusRecord>(value);
    index_record(record, value);
    if (is_version_1_value(value)) last_version_1_serial_ = std::max(last_version_1_serial_, record.serial);
  });
}

void RecentStatuses::index_record(const StatusRecord& record, ByteView encoded_record) {
  records_[record.serial].assign(encoded_record.begin(), encoded_record.end());
  serials_by_id_[record.status.id] = record.serial;
  if (holds_idempotency_key(record.status))
    ids_by_idempotency_key_[record.status.idempotency_key] = record.status.id;
  last_serial_ = std::max(last_serial_, record.serial);
}

void RecentStatuses::add_status(TransferStatus status, bool is_amendment) {
  if (has_status(status.id)) remove_record(serials_by_id_.at(status.id));
  const StatusRecord record{last_serial_ + 1, std::move(status), is_amendment};
  Bytes encoded_record = encode_stored_value(record);
  index_record(record, encoded_record);
  store_.put_record(RecordTable::kCatalog, encode_value(record.status.id), std::move(encoded_record));
}

void RecentStatuses::mark_deleted(const TransferId& pull_id) {
  if (!has_status(pull_id)) return;
  Bytes& encoded_record = records_.at(serials_by_id_.at(pull_id));
  auto record = decode_stored_value<StatusRecord>(encoded_record);
  if (std::exchange(record.status.is_deleted, true)) return;
  record.original_checksum = compute_crc32c(encoded_record);
  encoded_record = encode_stored_value(record);
  store_.put_record(RecordTable::kCatalog, encode_value(pull_id), encoded_record);
}

void RecentStatuses::remove_record(std::uint64_t serial) {
  const TransferStatus status = decode_stored_value<StatusRecord>(records_.extract(serial).mapped()).status;
  serials_by_id_.erase(status.id);
  const auto key = ids_by_idempotency_key_.find(status.idempotency_key);
  if (key != ids_by_idempotency_key_.end() && key->second == status.id) ids_by_idempotency_key_.erase(key);
  store_.erase_record(RecordTable::kCatalog, encode_value(status.id));
}

void RecentStatuses::remove_oldest_records(std::size_t maximum_count, std::uint64_t maximum_serial) {
  while (records_.size() > maximum_count && records_.begin()->first <= maximum_serial)
    remove_record(records_.begin()->first);
}

std::optional<TransferStatus> RecentStatuses::find_status(const TransferId& id) const {
  const auto serial = serials_by_id_.find(id);
  if (serial == serials_by_id_.end()) return std::nullopt;
  return decode_stored_value<StatusRecord>(records_.at(serial->second)).status;
}

std::optional<TransferStatus> RecentStatuses::find_by_idempotency_key(const std::string& key) const {
  const auto id = ids_by_idempotency_key_.find(key);
  return id == ids_by_idempotency_key_.end() ? std::nullopt : find_status(id->second);
}

void RecentStatuses::visit_records(std::uint64_t after_serial,
                                   const std::function<bool(StatusRecord)>& visitor) const {
  for (auto record = records_.upper_bound(after_serial); record != records_.end(); ++record) {
    if (!visitor(decode_stored_value<StatusRecord>(record->second))) return;
  }
}

std::uint64_t RecentStatuses::compute_checksum(std::uint64_t serial) const {
  const auto record = records_.find(serial);
  if (record == records_.end()) return 0;
  return decode_stored_value<StatusRecord>(record->second)
      .original_checksum.value_or(compute_crc32c(record->second));
}

}  // namespace obt
