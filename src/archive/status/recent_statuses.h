// The newest final statuses, in memory and in the node's journal.
#pragma once

#include <unordered_map>

#include "archive/status/catalog_database.h"
#include "custody/store/custody_store.h"

namespace obt {

struct StatusRecord {
  std::uint64_t serial = 0;  // Ascending, from 1.
  TransferStatus status;
  bool is_amendment = false;
  std::optional<std::uint32_t> original_checksum;  // From before mark_deleted().

  OBT_FIELDS(serial, status, is_amendment, original_checksum)
  OBT_VERSION_1_FIELDS(serial, status)
};

// Not thread-safe. Only the loop's thread may change it.
class RecentStatuses {
 public:
  explicit RecentStatuses(CustodyStore& store);

  void add_status(TransferStatus status, bool is_amendment);  // Replaces the record with its id.
  void mark_deleted(const TransferId& pull_id);  // Its record, if any, keeps its serial and its checksum.
  // Removes the oldest records until maximum_count remain, but none with a serial above maximum_serial.
  void remove_oldest_records(std::size_t maximum_count, std::uint64_t maximum_serial);

  bool has_status(const TransferId& id) const { return serials_by_id_.contains(id); }
  std::optional<TransferStatus> find_status(const TransferId& id) const;
  std::optional<TransferStatus> find_by_idempotency_key(const std::string& key) const;
  // Visits records in ascending order while `visitor` returns true.
  void visit_records(std::uint64_t after_serial, const std::function<bool(StatusRecord)>& visitor) const;
  std::uint64_t compute_checksum(std::uint64_t serial) const;  // Of the record, or 0 if there is none.
  std::uint64_t get_last_serial() const { return last_serial_; }
  std::uint64_t get_last_version_1_serial() const { return last_version_1_serial_; }
  std::size_t get_size() const { return records_.size(); }

 private:
  void index_record(const StatusRecord& record, ByteView encoded_record);
  void remove_record(std::uint64_t serial);

  CustodyStore& store_;
  std::map<std::uint64_t, Bytes> records_;  // By serial.
  std::unordered_map<TransferId, std::uint64_t> serials_by_id_;
  std::unordered_map<std::string, TransferId> ids_by_idempotency_key_;
  std::uint64_t last_serial_ = 0;
  std::uint64_t last_version_1_serial_ = 0;
};

}  // namespace obt
