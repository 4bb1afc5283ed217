// A node's durable state: payload ranges and small records, made durable by group commits.
#pragma once

#include "base/core/event_loop.h"
#include "base/core/file_system.h"
#include "base/wire/stored_value.h"
#include "format/manifest/file_slices.h"
#include "format/manifest/hash_chain.h"

namespace obt {

class ProblemRegistry;

enum class RecordTable {
  kNode,
  kCustody,
  kStream,
  kCatalog,
  kPublisher,
  kSpill,
  kPull,
  kBase,
  kPullBase,
  kRelease,
  kDeferredPull,
  kMaximum = kDeferredPull
};

using FragmentTransform = std::function<void(Fragment&)>;

enum class WriteOutcome {
  kDurable,  // Verified, and synced with its metadata. Also the outcome for a duplicate.
  kCorrupt,  // The data does not lead from begin_state to end_state, or the descriptor conflicts.
  kFailed,   // A write or a sync failed, or the disk is full.
};

// Writes a submitted file with its hash chain and parity. Its methods block, and one thread other than the
// loop's calls them. Destroying it before CustodyStore::adopt_payload() deletes what it wrote.
class IngestWriter {
 public:
  // Returns once the disk has size_bytes for payloads, or throws. It runs on the thread that appends.
  using SpaceRequester = std::function<void(std::uint64_t size_bytes)>;

  virtual ~IngestWriter() = default;
  virtual void set_space_requester(SpaceRequester requester) = 0;  // Without one, a full disk throws.
  virtual void append_bytes(ByteView bytes) = 0;
  virtual void append_source(const ByteSource& source) = 0;  // Reads it to its end, without a further copy.
  virtual Sha256Hasher copy_hasher() = 0;                    // Has hashed the bytes so far.
  // Reads bytes that were appended. Any thread may call it, until finish_writing().
  virtual void read_range(std::uint64_t offset, MutableByteView bytes) const = 0;
  virtual void finish_writing() = 0;
  // Valid after finish_writing(), on any thread.
  virtual PayloadDescriptor get_descriptor() const = 0;
  virtual Sha256Digest get_sha256() const = 0;
  virtual const SliceStates& get_slice_states() const = 0;  // Of the payload.
};

// Blocking, thread-safe access for worker threads to ranges that are durable.
class PayloadReader {
 public:
  virtual ~PayloadReader() = default;
  // Reads whole segments with their stored hash states. Throws kMalformedData if a checksum fails.
  virtual Fragment read_fragment(Range range) = 0;
  // The file that holds exactly the complete payload, for a hard link; nullopt if there is no such file.
  // The store never modifies a complete payload's file unless release_ranges() is called.
  virtual std::optional<Path> get_file_path() const = 0;
  // If the payload is removed, its files stay readable until `time`. Call it on the loop's thread.
  virtual void defer_removal(MonotonicTime /*time*/) {}
  // The granularity at which to search for the corrupt ranges.
  virtual std::uint64_t get_discard_unit_bytes() const { return kMaximumSegmentBytes; }
};

// The state of the disk below a CustodyStore. Call it on the loop's thread only.
class DiskIntegrity {
 public:
  // Receives the ranges that a scrub has dropped from a payload. They are empty if it has restored some.
  using ScrubObserver = std::function<void(const TransferId&, const IntervalSet& lost_ranges)>;

  virtual ~DiskIntegrity() = default;
  // Grows with each durable change to payloads or to a table other than kNode. It is 0 on an empty disk.
  virtual std::uint64_t get_position() const = 0;
  virtual void advance_position() = 0;        // With the next commit, whatever that changes.
  virtual bool has_lost_commits() const = 0;  // Whether start-up found journal damage beyond repair.
  // Why a payload that was submitted on this node lacks ranges that were not released. Otherwise empty.
  virtual std::string get_loss_cause(const TransferId& id) const = 0;
  // Bytes that get_used_bytes() no longer counts, and whose disk space is yet to be freed.
  virtual std::uint64_t get_releasing_bytes() const = 0;
  // From now on, verifies and repairs the stored data while the store is idle.
  virtual void start_scrubbing(ScrubObserver observer) = 0;
};

// Call it on the loop's thread only. No method blocks, and no callback runs from within a call.
class CustodyStore {
 public:
  virtual ~CustodyStore() = default;

  // Changes to records and to the payload index become durable in order, within 50 ms. Those made in one loop
  // callback are atomic. A commit that fails is retried until it succeeds.
  virtual void put_record(RecordTable table, Bytes key, Bytes value) = 0;
  virtual void erase_record(RecordTable table, const Bytes& key) = 0;
  // For start-up: visits the records that the store held when it opened, in any order. The next commit
  // frees that copy of a visited table.
  virtual void visit_records(RecordTable table,
                             const std::function<void(ByteView key, ByteView value)>& visitor) = 0;
  // Starts a commit at once. Calls back when all earlier changes are durable, and all earlier
  // write_fragment() calls have called back.
  virtual void request_commit(std::function<void()> callback) = 0;
  // The same, but it does not wait for fragments that a gateway spills to the object store.
  virtual void request_local_commit(std::function<void()> callback) { request_commit(std::move(callback)); }

  virtual void write_fragment(Fragment fragment, std::function<void(WriteOutcome)> callback) = 0;
  // Repairs corrupt and unreadable segments where it can. Otherwise it drops them from the durable ranges and
  // returns nullopt, as it does for a range that was released or whose file cannot be opened.
  // `transform` runs on the thread that reads the local disk. It must throw if the data fails its checksums.
  virtual void read_fragment(const TransferId& id, Range range,
                             std::function<void(std::optional<Fragment>)> callback,
                             FragmentTransform transform = nullptr) = 0;
  virtual std::shared_ptr<PayloadReader> open_reader(const TransferId& id) = 0;  // Null if unknown.

  // descriptor.size_bytes is the expected size, or 0 if unknown.
  virtual std::shared_ptr<IngestWriter> begin_ingest(const PayloadDescriptor& descriptor) = 0;
  // Adds a finished ingest to the payload index. It is durable with the next commit.
  virtual void adopt_payload(const std::shared_ptr<IngestWriter>& writer) = 0;

  // Both take effect on the durable ranges and the used bytes at once. After remove_payload(), pending
  // writes to that payload end with kFailed.
  virtual void release_ranges(const TransferId& id, const IntervalSet& ranges) = 0;
  virtual void remove_payload(const TransferId& id) = 0;

  virtual std::vector<PayloadDescriptor> list_payloads() const = 0;
  virtual const IntervalSet& get_durable_ranges(const TransferId& id) const = 0;  // Empty if unknown.
  bool has_whole_payload(const PayloadDescriptor& descriptor) const {
    return get_durable_ranges(descriptor.id).contains_range({0, descriptor.size_bytes});
  }
  virtual std::uint64_t get_used_bytes() const = 0;     // Payload bytes that are durable or being written.
  virtual std::uint64_t get_pending_bytes() const = 0;  // Fragment bytes in memory that await their write.
  // The disk's free space as recently measured, less a reserve for records.
  virtual std::uint64_t get_available_disk_bytes() const = 0;
  virtual DiskIntegrity& get_integrity() = 0;
};

struct StoreOptions {
  Path directory;
  bool use_ingest_threads = true;  // False in simulation, where an IngestWriter must start no thread.
  ProblemRegistry* problems = nullptr;
};

// Blocks while it migrates and recovers the store. Throws if the format version is newer than this program's.
std::unique_ptr<CustodyStore> open_custody_store(const StoreOptions& options, FileSystem& file_system,
                                                 EventLoop& loop);

}  // namespace obt
