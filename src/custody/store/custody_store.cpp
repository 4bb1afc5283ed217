#include "custody/store/custody_store.h"

#include "custody/store/disk_space.h"
#include "custody/store/payload/fragment_writer.h"
#include "custody/store/payload/ingest_pipeline.h"
#include "custody/store/scrubber.h"

namespace obt {
namespace {

// The least time between the starts of two commits, by what waits for the second.
constexpr Duration kRecordCommitInterval = 25ms;
constexpr Duration kFragmentCommitInterval = 10ms;
constexpr Duration kDiskSpaceMaximumAge = 10ms;

class JournaledStore final : public CustodyStore, private DiskIntegrity {
 public:
  JournaledStore(const StoreOptions& options, FileSystem& file_system, EventLoop& loop)
      : options_(options),
        file_system_(file_system),
        loop_(loop),
        file_cache_(std::make_shared<FileCache>(file_system)),
        problems_(options, file_system, loop),
        journal_(options.directory, *file_cache_, loop, problems_),
        directory_(options.directory, file_cache_, journal_, loop, problems_),
        index_(directory_, *file_cache_, journal_, loop),
        writer_(options.directory, file_system, loop, index_, problems_,
                std::bind_front(&JournaledStore::handle_batch, this)),
        commit_timer_(loop, [this] { start_commit(); }),
        last_commit_time_(loop.get_time() - kRecordCommitInterval) {
    const JournalFiles::ReplaySummary summary =
        journal_.recover_records(std::bind_front(&JournaledStore::load_entry, this));
    position_ = summary.sequence;
    has_lost_commits_ = summary.has_lost_commits;
    index_.reconcile_files(has_lost_commits_);
    problems_.check_quarantine();
  }

  void put_record(RecordTable table, Bytes key, Bytes value) override {
    change_record(table, std::move(key), std::move(value));
  }

  void erase_record(RecordTable table, const Bytes& key) override { change_record(table, key, std::nullopt); }

  void visit_records(RecordTable table, const std::function<void(ByteView, ByteView)>& visitor) override {
    InitialTable& initial = initial_tables_[table];
    initial.is_visited = true;
    for (const JournalEntry& entry : initial.entries) visitor(entry.key, *entry.value);
  }

  void request_commit(std::function<void()> callback) override {
    commit_requests_.push_back({writer_.flush_writes(), std::move(callback)});
    schedule_commit(Duration::zero());
  }

  void write_fragment(Fragment fragment, std::function<void(WriteOutcome)> callback) override {
    scrubber_.record_activity();
    writer_.write_fragment(std::move(fragment), std::move(callback));
  }

  void read_fragment(const TransferId& id, Range range, std::function<void(std::optional<Fragment>)> callback,
                     FragmentTransform transform) override {
    const SharedPayload payload = index_.find_payload(id);
    if (!payload || !payload->durable_ranges.contains_range(range)) {
      return loop_.schedule_callback(loop_.get_time(), std::bind_front(std::move(callback), std::nullopt));
    }
    scrubber_.record_activity();
    const auto read = std::make_shared<PayloadRead>(payload, range);
    loop_.submit_work(
        WorkLane::kRead, [read, transform = std::move(transform)] { read->read_segments(transform); },
        [this, read, payload, callback = std::move(callback)](const std::optional<Error>& error) {
          problems_.record_outcome("payload read", error);
          if (payload->storage->take_repair_flag()) problems_.record_repair();
          if (!read->drop_damaged_ranges(index_).empty()) {
            scrubber_.schedule_retries(payload);
            schedule_commit(kRecordCommitInterval);
          }
          callback(read->take_fragment());
        });
  }

  std::shared_ptr<PayloadReader> open_reader(const TransferId& id) override {
    const SharedPayload payload = index_.find_payload(id);
    return payload ? payload->storage : nullptr;
  }

  std::shared_ptr<IngestWriter> begin_ingest(const PayloadDescriptor& descriptor) override {
    const PayloadFiles files = directory_.allocate_files();
    return std::make_shared<IngestPipeline>(descriptor, files, options_.use_ingest_threads,
                                            directory_.create_removal_deferrer(files));
  }

  void adopt_payload(const std::shared_ptr<IngestWriter>& writer) override {
    scrubber_.record_activity();
    const PayloadDescriptor descriptor = writer->get_descriptor();
    const IngestPipeline::Result result = dynamic_cast<IngestPipeline&>(*writer).take_result();
    index_.remove_payload(descriptor.id);
    const SharedPayload payload = index_.create_payload(
        {.descriptor = descriptor, .has_parity = true, .file_number = result.file_number});
    index_.add_blobs(*payload, result.blobs);
    index_.add_ranges(payload, Range{0, descriptor.size_bytes});
    schedule_commit(kRecordCommitInterval);
  }

  void release_ranges(const TransferId& id, const IntervalSet& ranges) override {
    const SharedPayload payload = index_.find_payload(id);
    if (!payload) return;
    index_.release_ranges(payload, ranges);
    schedule_commit(kRecordCommitInterval);
  }

  void remove_payload(const TransferId& id) override {
    if (has_lost_commits_ && !has_started_commit_) quarantine_payload(id);
    index_.remove_payload(id);
    schedule_commit(kRecordCommitInterval);
  }

  std::vector<PayloadDescriptor> list_payloads() const override {
    std::vector<PayloadDescriptor> descriptors;
    for (const auto& [id, payload] : index_.get_payloads()) {
      if (payload->is_recorded) descriptors.push_back(payload->get_descriptor());
    }
    return descriptors;
  }

  const IntervalSet& get_durable_ranges(const TransferId& id) const override {
    static const IntervalSet no_ranges;
    const SharedPayload payload = index_.find_payload(id);
    return payload ? payload->durable_ranges : no_ranges;
  }

  std::uint64_t get_used_bytes() const override {
    return index_.get_stored_bytes() + writer_.get_reserved_bytes();
  }
  std::uint64_t get_pending_bytes() const override { return writer_.get_pending_bytes(); }

  // The kernel answers from counters in memory, so the loop's thread can ask it.
  std::uint64_t get_available_disk_bytes() const override {
    const bool has_freed_space =
        std::exchange(freed_bytes_, index_.get_freed_bytes()) != index_.get_freed_bytes();
    if (loop_.get_time() < disk_space_expiry_ && !has_freed_space) return available_disk_bytes_;
    disk_space_expiry_ = loop_.get_time() + kDiskSpaceMaximumAge;
    try {
      available_disk_bytes_ = measure_payload_space(file_system_, options_.directory);
    } catch (const Error&) {
      available_disk_bytes_ = 0;
    }
    return available_disk_bytes_;
  }

  DiskIntegrity& get_integrity() override { return *this; }

 private:
  struct InitialTable {
    std::vector<JournalEntry> entries;
    bool is_visited = false;
  };
  struct CommitRequest {
    std::uint64_t flush_sequence = 0;
    std::function<void()> callback;
  };
  struct RunningCommit {
    std::vector<FragmentWrite> writes;
    std::vector<std::function<void()>> callbacks;
    bool advances_position = false;
  };

  std::uint64_t get_position() const override { return position_; }
  void advance_position() override { has_counted_changes_ = true; }
  bool has_lost_commits() const override { return has_lost_commits_; }
  std::uint64_t get_releasing_bytes() const override {
    return index_.get_released_bytes() - index_.get_freed_bytes();
  }

  std::string get_loss_cause(const TransferId& id) const override {
    const SharedPayload payload = index_.find_payload(id);
    return payload ? payload->damage.cause : "";
  }

  // Lost ranges leave the durable ranges at once, and restored ones return with the commit.
  void start_scrubbing(ScrubObserver observer) override {
    scrubber_.start_passes(
        [this, observer = std::move(observer)](const TransferId& id, const IntervalSet& lost_ranges) {
          if (lost_ranges.empty()) return request_commit([observer, id] { observer(id, {}); });
          schedule_commit(kRecordCommitInterval);
          observer(id, lost_ranges);
        });
  }

  // At start-up, users remove the payloads whose own records were lost. A submitted one may be the only copy.
  void quarantine_payload(const TransferId& id) {
    const SharedPayload payload = index_.find_payload(id);
    const FileStorage* storage = payload ? payload->get_file_storage() : nullptr;
    if (storage == nullptr || !storage->has_parity()) return;
    Quarantine(file_system_, options_.directory)
        .link_files({storage->get_files().get_path(PayloadFile::kData)});
  }

  void load_entry(JournalEntry& entry) {
    if (entry.table == kPayloadIndexTable)
      return index_.load_record(decode_stored_value<PayloadRecord>(*entry.value));
    if (entry.table == kRemovedFilesTable)
      return directory_.load_removal(decode_value<std::uint64_t>(entry.key));
    initial_tables_[static_cast<RecordTable>(entry.table)].entries.push_back(std::move(entry));
  }

  // kNode holds the positions of other disks. Counting it would make two idle nodes advance each other for
  // ever.
  void change_record(RecordTable table, Bytes key, std::optional<Bytes> value) {
    journal_.append_entry({static_cast<std::uint32_t>(table), std::move(key), std::move(value)});
    has_counted_changes_ |= table != RecordTable::kNode;
    schedule_commit(kRecordCommitInterval);
  }

  void handle_batch(std::vector<FragmentWrite> writes) {
    std::ranges::move(writes, std::back_inserter(uncommitted_writes_));
    schedule_commit(commit_requests_.empty() ? kFragmentCommitInterval : Duration::zero());
  }

  // A commit starts from a timer, so that it includes all changes of the current loop callback.
  void schedule_commit(Duration interval) {
    next_commit_interval_ = std::min(interval, next_commit_interval_.value_or(interval));
    if (running_commit_) return;
    commit_timer_.arm_at(std::max(loop_.get_time(), last_commit_time_ + *next_commit_interval_));
  }

  void start_commit() {
    last_commit_time_ = loop_.get_time();
    has_started_commit_ = true;
    next_commit_interval_.reset();
    running_commit_ = RunningCommit{std::exchange(uncommitted_writes_, {})};
    while (!commit_requests_.empty() && writer_.has_finished(commit_requests_.front().flush_sequence)) {
      running_commit_->callbacks.push_back(std::move(commit_requests_.front().callback));
      commit_requests_.pop_front();
    }
    running_commit_->advances_position = std::exchange(has_counted_changes_, false) || index_.has_changes();
    index_.prepare_commit();
    journal_.start_commit([this] { finish_commit(); });
  }

  void finish_commit() {
    const RunningCommit commit = *std::exchange(running_commit_, std::nullopt);
    if (commit.advances_position) position_ = journal_.get_sequence();
    index_.finish_commit();
    std::erase_if(initial_tables_, [](const auto& table) { return table.second.is_visited; });
    if (next_commit_interval_) schedule_commit(kRecordCommitInterval);
    for (const FragmentWrite& write : commit.writes) {
      const bool is_held = write.payload->durable_ranges.contains_range(write.range);
      write.callback(is_held ? WriteOutcome::kDurable : WriteOutcome::kFailed);
    }
    for (const auto& callback : commit.callbacks) callback();
  }

  const StoreOptions options_;
  FileSystem& file_system_;
  EventLoop& loop_;
  const std::shared_ptr<FileCache> file_cache_;  // Shared with ingest writers, which may outlive the store.
  DiskProblems problems_;
  Journal journal_;
  PayloadDirectory directory_;
  PayloadIndex index_;
  FragmentWriter writer_;
  Scrubber scrubber_{file_system_, loop_, journal_, index_, [this] { schedule_commit(Duration::zero()); }};
  std::map<RecordTable, InitialTable> initial_tables_;
  std::uint64_t position_ = 0;
  bool has_counted_changes_ = false;
  bool has_lost_commits_ = false;
  bool has_started_commit_ = false;

  Timer commit_timer_;
  MonotonicTime last_commit_time_;
  std::optional<Duration> next_commit_interval_;  // Set while changes await a commit.
  std::vector<FragmentWrite> uncommitted_writes_;
  std::deque<CommitRequest> commit_requests_;
  std::optional<RunningCommit> running_commit_;

  mutable std::uint64_t available_disk_bytes_ = 0;
  mutable std::uint64_t freed_bytes_ = 0;  // At that measurement.
  mutable MonotonicTime disk_space_expiry_;
};

}  // namespace

std::unique_ptr<CustodyStore> open_custody_store(const StoreOptions& options, FileSystem& file_system,
                                                 EventLoop& loop) {
  return std::make_unique<JournaledStore>(options, file_system, loop);
}

}  // namespace obt
