// Which ranges of which payloads the store holds, and where. It frees their space once that is safe.
#pragma once

#include <set>

#include "store/payload/file_storage.h"
#include "store/payload/inline_storage.h"

namespace obt {

inline constexpr std::uint32_t kPayloadIndexTable = 127;  // The journal table; above every RecordTable.

struct PayloadRecord {
  PayloadDescriptor descriptor;
  IntervalSet ranges;
  bool has_parity = false;
  std::uint64_t file_number = 0;  // 0 for an inline payload.
  BlobPositions blob_positions;

  OBT_FIELDS(descriptor, ranges, has_parity, file_number, blob_positions)
};

struct Payload {
  std::shared_ptr<PayloadStorage> storage;
  IntervalSet stored_ranges;    // Durable after the next commit.
  IntervalSet durable_ranges;   // The part of stored_ranges that a finished commit lists.
  IntervalSet writing_ranges;   // A worker is writing these.
  IntervalSet released_ranges;  // Released since the last commit started.
  std::uint64_t stored_bytes = 0;
  std::uint64_t release_count = 0;
  std::size_t punch_job_count = 0;  // No write may start unless it is 0.
  std::set<std::uint64_t> retained_logs;
  bool is_recorded = false;  // The journal has its record, or the next commit will.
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
  PayloadIndex(Path data_directory, std::shared_ptr<FileCache> file_cache, Journal& journal, EventLoop& loop);

  // Start-up: load_record() for each record, then reconcile_files(), which blocks.
  void load_record(PayloadRecord record);
  void reconcile_files();

  const std::map<TransferId, SharedPayload>& get_payloads() const { return payloads_; }
  SharedPayload find_payload(const TransferId& id) const;
  std::uint64_t get_stored_bytes() const { return stored_bytes_; }

  PayloadFiles allocate_files() { return get_files(next_file_number_++); }
  SharedPayload create_payload(PayloadRecord record);  // Without ranges: record.ranges is ignored.
  void add_blobs(Payload& payload, const Blobs& blobs);
  // Requires that the ranges are synced, or were passed to add_blobs().
  void add_ranges(const SharedPayload& payload, const IntervalSet& ranges);
  void release_ranges(const SharedPayload& payload, const IntervalSet& ranges);
  void remove_payload(const TransferId& id);

  void prepare_commit();  // Appends the changes to the journal, whose commit must start next.
  void finish_commit();
  // Any thread may call the result, also after the index is destroyed.
  std::function<void()> create_removal_deferrer(const PayloadFiles& files);

 private:
  struct DeferredRemovals {
    std::mutex mutex;
    std::vector<PayloadFiles> files;
  };

  struct CommittedChange {
    SharedPayload payload;
    IntervalSet stored_ranges;
    IntervalSet released_ranges;
  };

  PayloadFiles get_files(std::uint64_t file_number) const {
    return {file_cache_, data_directory_, file_number};
  }
  void retry_deferred_removals();
  void retain_log(Payload& payload, std::uint64_t log_number);
  void update_stored_bytes(Payload& payload);
  void punch_holes(const CommittedChange& change);
  void delete_payloads(const std::vector<SharedPayload>& payloads);

  const Path data_directory_;
  const std::shared_ptr<FileCache> file_cache_;
  Journal& journal_;
  EventLoop& loop_;
  std::map<TransferId, SharedPayload> payloads_;
  std::uint64_t stored_bytes_ = 0;
  std::uint64_t next_file_number_ = 1;

  std::set<TransferId> changed_ids_;
  std::vector<SharedPayload> removed_payloads_;
  std::vector<CommittedChange> committing_changes_;
  std::vector<SharedPayload> committing_removals_;
  std::shared_ptr<DeferredRemovals> deferred_removals_ = std::make_shared<DeferredRemovals>();
  Timer deferred_removal_timer_{loop_, [this] { retry_deferred_removals(); }};
};

}  // namespace obt
