// The layout of a large payload: a sparse file that holds exactly its bytes.
#pragma once

#include <atomic>

#include "custody/store/payload/payload_files.h"
#include "custody/store/payload/payload_storage.h"

namespace obt {

class FileStorage final : public PayloadStorage {
 public:
  // The files stay open from before a write until its sync, so that the kernel reports write-back errors.
  using OpenFiles = std::vector<std::shared_ptr<File>>;

  // A new payload's files are created by its first write.
  FileStorage(const PayloadDescriptor& descriptor, bool has_parity, PayloadFiles files, bool is_new)
      : PayloadStorage(descriptor, has_parity), files_(std::move(files)), is_new_(is_new) {}

  const PayloadFiles& get_files() const { return files_; }
  std::uint64_t get_file_number() const { return files_.get_file_number(); }
  void set_complete(bool is_complete) { is_complete_ = is_complete; }  // Does not block.
  std::optional<Path> get_file_path() const override;
  void defer_removal(MonotonicTime time) override { earliest_removal_time_ = time; }
  MonotonicTime get_earliest_removal_time() const { return earliest_removal_time_; }

  // These two let new payloads share one directory sync, which write_fragments() otherwise makes itself. Call
  // the second after the first has returned true and the directory has been synced.
  bool create_new_files();
  void record_directory_sync();
  // Writes verified fragments, which are durable once the returned files are synced. They must overlap
  // neither each other nor those of concurrent calls.
  OpenFiles write_fragments(std::vector<Fragment> fragments);
  // Frees the disk space of `ranges`, unless the file is hard-linked or may be about to be.
  void punch_holes(const IntervalSet& ranges);
  void remove_files();  // Later writes fail.
  // Writes the parity and the record backups of a whole, intact stripe again if they are damaged.
  void repair_redundancy(const Fragment& stripe);

 private:
  RawSegments read_segments(Range range) override;
  RawSegments recover_segments(Range range) override;
  void read_parity(std::uint64_t stripe_index, MutableByteView symbols) override;
  void overwrite_segment(std::uint64_t offset, ByteView segment) override;

  std::uint64_t get_backup_index(std::uint64_t offset) const;
  bool restore_records(Range range, std::vector<SegmentRecord>& records);
  std::optional<HashState> find_state(std::uint64_t offset) const;
  void recompute_records(Range range);
  void prepare_files();
  OpenFiles begin_writes();
  void write_run(std::span<const Fragment> run);
  bool has_fragment_data(const Fragment& fragment);

  const PayloadFiles files_;
  const bool is_new_;
  MonotonicTime earliest_removal_time_ = MonotonicTime::min();
  std::atomic<bool> is_complete_ = false;
  mutable std::atomic<bool> is_exported_ = false;  // get_file_path() may have returned the path.
  std::mutex write_mutex_;     // Concurrent writers to one file would spin on its lock in the kernel.
  std::mutex creation_mutex_;  // Guards the next three members.
  bool is_directory_synced_ = false;
  bool are_files_prepared_ = false;
  bool is_removed_ = false;
};

}  // namespace obt
