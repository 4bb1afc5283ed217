// Which ranges of which payloads the store holds, and where. It frees their space once that is safe.
#pragma once

#include <set>

#include "custody/store/payload/inline_storage.h"
#include "custody/store/payload/payload_directory.h"

namespace obt {

inline constexpr std::uint32_t kPayloadIndexTable = 127;  // The journal table; above every RecordTable.

// Ranges of a submitted payload that could not be read or repaired. They may be the only copy, and the fault
// may be temporary, so they stay on disk.
struct PayloadDamage {
  IntervalSet ranges;
  std::string cause;

  OBT_FIELDS(ranges, cause)
};

struct PayloadRecord {
  PayloadDescriptor descriptor;
  IntervalSet ranges;
  bool has_parity = false;
  std::uint64_t file_number = 0;  // 0 for an inline payload.
  BlobPositions blob_positions;
  PayloadDamage damage;

  OBT_FIELDS(descriptor, ranges, has_parity, file_number, blob_positions, damage)
  OBT_VERSION_1_FIELDS(descriptor, ranges, has_parity, file_number, blob_positions)
};

struct Payload {
  std::shared_ptr<PayloadStorage> storage;
  IntervalSet stored_ranges;    // Durable after the next commit.
  IntervalSet durable_ranges;   // The part of stored_ranges that a finished commit lists.
  IntervalSet writing_ranges;   // A worker is writing these.
  IntervalSet released_ranges;  // Released since the last commit started.
  PayloadDamage damage;
  std::uint64_t stored_bytes = 0;
  std::uint64_t released_bytes = 0;  // Since the last commit started.
  std::uint64_t release_count = 0;
  std::size_t punch_job_count = 0;  // No write may start unless it is 0.
  std::set<std::uint64_t> retained_logs;
  bool is_recorded = false;   // The journal has its record, or the next commit will.
  bool is_committed = false;  // A finished commit lists it.
  bool is_removed = false;

  const PayloadDescriptor& get_descriptor() const { return storage->get_descriptor(); }
  // Exactly one of these two is not null.
  FileStorage* get_file_storage() const { return dynamic_cast<FileStorage*>(storage.get()); }
  InlineStorage* get_inline_storage() const { return dynamic_cast<InlineStorage*>(storage.get()); }
};
using SharedPayload = std::shared_ptr<Payload>;

// Call it on the loop's thread only.
class PayloadIndex {
 public:
  PayloadIndex(PayloadDirectory& directory, FileCache& file_cache, Journal& journal, EventLoop& loop)
      : directory_(directory), file_cache_(file_cache), journal_(journal), loop_(loop) {}

  // Start-up: load_record() for each record, then reconcile_files(), which blocks.
  void load_record(PayloadRecord record);
  void reconcile_files(bool has_lost_commits);

  const std::map<TransferId, SharedPayload>& get_payloads() const { return payloads_; }
  SharedPayload find_payload(const TransferId& id) const;
  std::uint64_t get_stored_bytes() const { return stored_bytes_; }
  // Totals since start-up. Released bytes count as freed after the attempt to punch or delete them.
  std::uint64_t get_released_bytes() const { return released_bytes_; }
  std::uint64_t get_freed_bytes() const { return freed_bytes_; }

  SharedPayload create_payload(PayloadRecord record);  // Without ranges: record.ranges is ignored.
  SharedPayload create_empty_payload(const PayloadDescriptor& descriptor);  // For received fragments.
  void add_blobs(Payload& payload, const Blobs& blobs);
  // Requires that the ranges are synced, or were passed to add_blobs().
  void add_ranges(const SharedPayload& payload, const IntervalSet& ranges);
  void release_ranges(const SharedPayload& payload, const IntervalSet& ranges);
  void drop_damaged_ranges(const SharedPayload& payload, const PayloadDamage& damage);
  void remove_payload(const TransferId& id);

  bool has_changes() const { return !changed_ids_.empty() || !removed_payloads_.empty(); }
  void prepare_commit();  // Appends the changes to the journal, whose commit must start next.
  void finish_commit();

 private:
  struct CommittedChange {
    SharedPayload payload;
    IntervalSet stored_ranges;
    IntervalSet released_ranges;
    std::uint64_t released_bytes = 0;
  };

  SharedPayload insert_payload(std::shared_ptr<PayloadStorage> storage);
  void retain_log(Payload& payload, std::uint64_t log_number);
  void update_stored_bytes(Payload& payload);
  bool punch_holes(const CommittedChange& change);
  void delete_payloads(const std::vector<SharedPayload>& payloads);

  PayloadDirectory& directory_;
  FileCache& file_cache_;
  Journal& journal_;
  EventLoop& loop_;
  std::map<TransferId, SharedPayload> payloads_;
  std::uint64_t stored_bytes_ = 0;
  std::uint64_t released_bytes_ = 0;
  std::uint64_t freed_bytes_ = 0;

  std::set<TransferId> changed_ids_;
  std::vector<SharedPayload> removed_payloads_;
  std::vector<CommittedChange> committing_changes_;
  std::vector<SharedPayload> committing_removals_;
};

}  // namespace obt
