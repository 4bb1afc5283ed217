// A durable queue of checkpoints in a directory, for any number of committing and draining processes.
//
//   entries/INDEX/intent    The record without its checksum. Not synced.
//   entries/INDEX/data      Hard links to the checkpoint's files, or copies.
//   entries/INDEX/held      The record that applies if the committer ends while it awaits a confirmation.
//   entries/INDEX/record    Written once `data` is durable: the commit point.
//   entries/INDEX.removed   An entry that is being deleted. The highest stays, so no index is used twice.
//   damaged/INDEX           What is left of an entry that differs from its commit.
//   lock                    Byte 0 locks the list of entries, and byte INDEX that entry.
//   sources, stream         Digests of recently committed paths; the stream of the first drainer.
#pragma once

#include "base/core/fields.h"
#include "base/platform/file_descriptor.h"
#include "format/manifest/group_member.h"
#include "programs/cli/upload.h"

namespace obt {

struct OutboxRecord {
  std::string name;  // In the archive.
  std::string source_path;
  std::string idempotency_key;
  std::uint64_t size_bytes = 0;  // Of the upload: the file, or the directory's tar archive.
  std::uint64_t crc64 = 0;       // Of the same bytes.
  bool is_superseded = false;
  std::string failure;                        // Of the last attempt to push it.
  std::vector<std::string> executable_paths;  // A later chmod of the source also reaches its links.
  std::optional<GroupMember> group_member;
  bool has_reused_links = false;  // It links to files whose name the job seems to reuse.
  // Only in `held`: the entry is no step if source_path has a file that `data` lacks.
  bool needs_source_check = false;
  OBT_FIELDS(name, source_path, idempotency_key, size_bytes, crc64, is_superseded, failure, executable_paths,
             group_member, has_reused_links, needs_source_check)
};

// What a held commit becomes if its job ends without confirming it.
enum class UnconfirmedAction {
  kCheck,    // It is canceled if the job has added a file to the source.
  kCommit,   // It is committed as requested.
  kUngroup,  // It is committed outside its group, under a name from which no job resumes.
};

// Applies UnconfirmedAction::kUngroup.
void remove_from_group(OutboxRecord& record);

// A job cannot resume from an entry with the other names, so those supersede no checkpoint that it needs.
inline bool is_resumable_name(std::string_view name) { return !name.starts_with("weights-only-"); }

enum class OutboxState { kCommitting, kCommitted, kBlocked, kSuperseded, kInterrupted };

struct OutboxEntry {
  std::uint64_t index = 0;
  OutboxState state = OutboxState::kCommitting;
  OutboxRecord record;  // If it is unreadable, only `failure` is set.
};

inline bool is_committed(const OutboxEntry& entry) {
  return entry.state == OutboxState::kCommitted || entry.state == OutboxState::kBlocked;
}

// An entry's data or record differs from what was committed (kMalformedData), or cannot be read (kIo).
struct DamagedEntryError : Error {
  using Error::Error;
};

// Thread-safe.
class CheckpointOutbox {
 public:
  enum class Mode { kOpenExisting, kCreateIfMissing };
  enum class DrainResult { kEmpty, kLocked, kRemoved };
  // Returns once the node has accepted the upload, or throws. The upload is null for an entry that is
  // superseded or interrupted, which must be reported instead.
  using EntryHandler = std::function<void(const OutboxEntry&, const Upload*)>;

  // An entry that this process is committing. It becomes kInterrupted if the process ends.
  struct Reservation {
    OutboxEntry entry;
    FileDescriptor lock;
    bool is_source_known = false;  // A recent entry had the same source_path.
  };

  CheckpointOutbox(FileSystem& file_system, Path directory, Mode mode);

  void create_if_missing();

  FileSystem& get_file_system() const { return file_system_; }
  const Path& get_directory() const { return directory_; }
  Path get_data_path(std::uint64_t index) const { return get_entry_path(index) / "data"; }
  std::vector<OutboxEntry> list_entries() const;  // Sorted by index.

  // Returns nullopt if the entry would exceed limit_bytes together with the others, of which only the newest
  // keep_latest - 1 count if keep_latest is not 0. It syncs nothing, because the job waits for it.
  std::optional<Reservation> reserve_entry(const OutboxRecord& record, std::uint64_t limit_bytes,
                                           std::uint32_t keep_latest);
  // Computes the entry's checksum, calls verify_data(), and syncs the data.
  void seal_entry(Reservation& reservation, const std::function<void()>& verify_data);
  // Makes a sealed entry survive the end of this process, and a power loss. No drainer takes it before that.
  void hold_entry(const Reservation& reservation, UnconfirmedAction action);
  // Commits a sealed entry durably.
  void commit_entry(Reservation& reservation);
  void cancel_reservation(const Reservation& reservation) { remove_entry(reservation.entry.index); }

  // Passes the lowest entry to handle_entry(), and removes it unless that throws.
  DrainResult drain_first_entry(const EntryHandler& handle_entry);
  // Frees the data of the entries that precede keep_latest committed ones and have a proven successor, except
  // one that is being pushed. It ignores the members of groups with several ranks. It reads the successor,
  // unless that has sealed_index, which the caller has just committed.
  std::vector<OutboxEntry> supersede_entries(std::uint32_t keep_latest, std::uint64_t sealed_index = 0);
  // Replaces the links of each entry with has_reused_links by copies. Otherwise the job's next save would
  // have to wait for that copy.
  void copy_reused_links();
  OutboxEntry discard_entry(std::uint64_t index);
  // Removes the entry from the queue, and returns the path that its data then has. nullopt if it is in use.
  std::optional<Path> quarantine_entry(std::uint64_t index);
  // Returns the stream of the first call, so that drainers cannot split the entries between streams.
  std::string bind_stream(const std::string& stream);

 private:
  struct Listing {
    std::vector<std::uint64_t> indexes;  // Both are sorted.
    std::vector<std::uint64_t> removed_indexes;
  };

  Path get_entry_path(std::uint64_t index) const;
  Path get_removed_path(std::uint64_t index) const;
  FileDescriptor lock_list() const;
  std::optional<FileDescriptor> try_lock_entry(std::uint64_t index) const;
  Listing read_listing() const;  // Without lock_list(), it may miss entries that change meanwhile.
  Listing lock_and_read_listing() const;
  // nullopt if it has been removed. has_other_owner says whether another process has its lock.
  std::optional<OutboxEntry> read_entry(std::uint64_t index, bool has_other_owner) const;
  std::vector<OutboxEntry> read_entries(const Listing& listing) const;
  bool confirm_successor(const OutboxEntry& successor, bool should_read);  // In superseding.cpp.
  void write_record(const OutboxEntry& entry);
  bool has_source_grown(const OutboxEntry& entry) const;
  void replace_links(const Path& path, const Path& copy_path);
  bool remember_source(const std::string& source_path);
  Upload open_data(const OutboxEntry& entry) const;
  Upload open_verified_data(const OutboxEntry& entry) const;
  void remove_entry(std::uint64_t index);  // Requires its lock.
  void delete_removed_entries();

  FileSystem& file_system_;
  Path directory_;
  Path entries_directory_ = directory_ / "entries";
};

}  // namespace obt
