// Accounts for the storage of pulls: whole-file reservations, and visible files until the user deletes them.
#pragma once

#include "archive/status/catalog.h"
#include "custody/ledger/storage_budget.h"
#include "format/manifest/base_key.h"

namespace obt {

inline std::uint64_t get_reservation_bytes(const Content& content) {
  return std::max(content.size_bytes, content.payload_bytes);
}

// The reason to refuse a pull that can never fit into storage_bytes.
std::optional<Reason> find_size_refusal(const Content& content, std::uint64_t storage_bytes);

// A base that an open pull may need.
struct KeptBase {
  std::string visible_path;
  std::uint64_t size_bytes = 0;
  bool has_link = false;  // A hard link takes storage once the user has deleted visible_path.
  bool has_copy = false;  // The base was fetched again.
};

// Whether the pull's payload becomes its file, and so needs no second copy on the disk. Requires its content.
inline bool is_payload_linked(const CustodyEntry& entry) {
  return entry.find_content()->compression == Compression::kNone && entry.find_encryption() == nullptr;
}

class InboxSpace {
 public:
  InboxSpace(EventLoop& loop, FileSystem& file_system, Ledger& ledger, StorageBudget& storage,
             const Catalog& catalog);

  // Returns whether the pull has, or now gets, a reservation of size_bytes.
  // Pulls whose data is not yet due share the disk space for decoding.
  bool reserve_file(const CustodyEntry& entry, std::uint64_t size_bytes, bool is_data_due = true);
  void set_admitted(const CustodyEntry& entry,
                    bool is_admitted);  // Then pushes leave its decoding space free.
  const std::map<TransferId, std::uint64_t>& get_decoding_reservations() const {
    return decoding_reservations_.get_parts();
  }
  bool had_reservation(const CustodyEntry& entry) const;                       // Before a restart.
  void set_copied_bytes(const CustodyEntry& entry, std::uint64_t size_bytes);  // Of its file, from neighbors.
  void cancel_reservation(const TransferId& id);
  bool is_reserved(const TransferId& id) const { return reservations_.get_bytes(id) > 0; }
  // What a pull could reserve after reservations or bases of cancelled_bytes were removed.
  std::uint64_t get_unreserved_bytes(std::uint64_t cancelled_bytes = 0) const;
  // A compressed payload and its file share the disk until the publication, also beyond storage_bytes.
  // Returns how much the disk lacks for both, if the reservations cancelled_ids and bases of base_bytes were
  // removed.
  std::uint64_t count_missing_disk_bytes(const CustodyEntry& entry,
                                         const std::set<TransferId>& cancelled_ids = {},
                                         std::uint64_t base_bytes = 0, bool is_data_due = true) const;
  std::uint64_t get_reserved_bytes(const TransferId& id) const { return reservations_.get_bytes(id); }
  const std::map<TransferId, std::uint64_t>& get_reservations() const { return reservations_.get_parts(); }

  void add_file(const Path& path, const std::string& stream, const Content& content);
  std::uint64_t get_stream_bytes(const std::string& stream) const {  // Of its files.
    return stream_bytes_.contains(stream) ? stream_bytes_.at(stream) : 0;
  }
  void forget_files(const Sha256Digest& sha256);
  std::optional<Path> find_file(const Sha256Digest& sha256) const;
  std::vector<Path> list_paths(const Sha256Digest& sha256) const;
  std::vector<HeldBase> list_restored_checkpoints() const;
  // Returns nullopt if there are more than `limit`.
  std::optional<std::vector<Sha256Digest>> list_digests(std::size_t limit) const;
  void recount_files();  // Advances the next background check of which files still exist.

  void set_base(const BaseKey& key, const std::optional<KeptBase>& base);
  std::uint64_t get_base_bytes(const BaseKey& key) const;  // What removing it would free.

 private:
  struct InboxFile {
    Sha256Digest sha256{};
    std::string path;
    std::uint64_t size_bytes = 0;
    std::string stream;

    auto operator<=>(const InboxFile& other) const {
      return std::tie(sha256, path, size_bytes) <=> std::tie(other.sha256, other.path, other.size_bytes);
    }
  };

  std::uint64_t get_stored_bytes() const;  // Of visible files and bases.
  std::uint64_t get_peak_push_bytes() const;
  void set_admitted_bytes(const TransferId& id, std::uint64_t decoding_bytes);
  void repeat_listing();
  void add_listed_files(const std::vector<TransferStatus>& pulls);
  void update_usage(const CustodyEntry& entry);
  void check_files_after(const InboxFile& last_checked_file);
  void forget_file(const InboxFile& file);

  EventLoop& loop_;
  FileSystem& file_system_;
  Ledger& ledger_;
  StorageBudget& storage_;
  const Catalog& catalog_;
  ByteTotal reservations_;
  ByteTotal decoding_reservations_;  // Disk space in addition to those.
  ByteTotal admitted_decoding_bytes_;
  ByteTotal copied_bytes_;
  std::set<std::pair<std::uint64_t, TransferId>> admitted_pulls_;  // The same, by size.
  std::set<InboxFile> files_;
  std::map<std::string, HeldBase> restored_checkpoints_;  // By path.
  std::uint64_t file_bytes_ = 0;
  std::map<std::string, std::uint64_t> stream_bytes_;
  std::map<BaseKey, KeptBase> bases_;
  // By day of the monotonic clock: the most that pushes have held without being evictable.
  std::map<std::int64_t, std::uint64_t> peak_push_bytes_;
  bool is_recounting_ = false;
  MonotonicTime earliest_recount_time_;
  Timer listing_timer_{loop_, [this] { repeat_listing(); }};
  Timer recount_timer_{loop_, [this] { check_files_after({}); }};
};

}  // namespace obt
