// Accounts for the storage of pulls: whole-file reservations, and visible files until the user deletes them.
#pragma once

#include "custody/storage_budget.h"
#include "status/catalog.h"

namespace obt {

// The reason to refuse a pull that can never fit into storage_bytes.
std::optional<Reason> find_size_refusal(const Content& content, std::uint64_t storage_bytes);

class InboxSpace {
 public:
  InboxSpace(EventLoop& loop, FileSystem& file_system, Ledger& ledger, StorageBudget& storage,
             const Catalog& catalog);

  // Returns whether the pull has, or now gets, a reservation of size_bytes.
  bool reserve_file(const CustodyEntry& entry, std::uint64_t size_bytes);
  void cancel_reservation(const TransferId& id);
  bool is_reserved(const TransferId& id) const { return reservations_.get_bytes(id) > 0; }
  // What a pull could reserve after reservations of cancelled_bytes were cancelled.
  std::uint64_t get_unreserved_bytes(std::uint64_t cancelled_bytes = 0) const;
  std::uint64_t get_reserved_bytes(const TransferId& id) const { return reservations_.get_bytes(id); }
  const std::map<TransferId, std::uint64_t>& get_reservations() const { return reservations_.get_parts(); }

  void add_file(const Path& path, const Content& content);
  void forget_files(const Sha256Digest& sha256);
  std::optional<Path> find_file(const Sha256Digest& sha256) const;
  // Returns nullopt if there are more than `limit`.
  std::optional<std::vector<Sha256Digest>> list_digests(std::size_t limit) const;
  void recount_files();  // Advances the next background check of which files still exist.

 private:
  struct InboxFile {
    Sha256Digest sha256{};
    std::string path;
    std::uint64_t size_bytes = 0;
    auto operator<=>(const InboxFile&) const = default;
  };

  void update_usage(const CustodyEntry& entry);
  void check_files_after(const InboxFile& last_checked_file);
  void forget_file(const InboxFile& file);

  EventLoop& loop_;
  FileSystem& file_system_;
  Ledger& ledger_;
  StorageBudget& storage_;
  ByteTotal reservations_;
  std::set<InboxFile> files_;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t peak_push_bytes_ = 0;  // The most that pushes have held without being evictable.
  bool is_recounting_ = false;
  MonotonicTime earliest_recount_time_;
  Timer recount_timer_{loop_, [this] { check_files_after({}); }};
};

}  // namespace obt
