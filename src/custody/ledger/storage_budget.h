// Accounts for storage_bytes, and evicts redundant copies when space is needed.
#pragma once

#include "base/core/rounding.h"
#include "custody/ledger/ledger.h"
#include "custody/store/byte_total.h"

namespace obt {

// The least storage that a station leaves unpinned.
inline constexpr std::uint64_t kMinimumTransitBytes = 2 * std::uint64_t{kMaximumSegmentBytes};

// Files whose storage counts as free, except for a required part.
class StorageCache {
 public:
  virtual ~StorageCache() = default;
  virtual std::uint64_t get_stored_bytes() const = 0;
  virtual std::uint64_t get_required_bytes() const = 0;
  virtual std::uint64_t get_releasing_bytes() const = 0;               // Of files whose removal is running.
  virtual void limit_disposable_bytes(std::uint64_t limit_bytes) = 0;  // Removes files that are not required.
};

class StorageBudget {
 public:
  StorageBudget(NodeContext& context, Ledger& ledger);

  std::uint64_t get_capacity_bytes() const;  // The lesser of storage_bytes and what the disk allows.
  std::uint64_t get_disk_capacity_bytes() const;
  std::uint64_t get_used_bytes() const;
  std::uint64_t get_free_bytes() const;
  std::uint64_t get_evictable_bytes() const {
    return evictable_pulls_.get_total() + evictable_pushes_.get_total();
  }
  std::uint64_t get_obtainable_bytes() const;  // Free after evicting everything that may be evicted.
  // Call it when the policy's selection changes for a reason other than kHoldingEvents.
  void update_evictable_bytes(const CustodyEntry& entry);
  // Evicts until size_bytes are free. Returns false, and evicts nothing, if that is not obtainable.
  bool evict_until_free(std::uint64_t size_bytes);
  // Evicts what it can until the disk holds size_bytes in addition to the used storage.
  void evict_for_unbudgeted_bytes(std::uint64_t size_bytes);
  // Free storage is not free disk space while it holds the cache, parity, or bytes that are being released.
  std::uint64_t get_releasing_bytes() const;
  // Returns whether the disk has size_bytes for payloads now. If not, it starts to free them.
  bool reclaim_disk_space(std::uint64_t size_bytes);

  void set_pinned_bytes(std::uint64_t size_bytes) { pinned_bytes_ = size_bytes; }
  // Disk space that is not free, although it does not count towards storage_bytes.
  void set_unbudgeted_bytes(std::uint64_t size_bytes) { unbudgeted_bytes_ = size_bytes; }
  void set_cache(StorageCache& cache) { cache_ = &cache; }
  // Storage in use outside the custody store: files on the disk, and reservations.
  void set_external_file_bytes(std::uint64_t size_bytes) { external_file_bytes_ = size_bytes; }
  void set_reservation(const TransferId& id, std::uint64_t size_bytes) {
    reserved_.set_bytes(id, size_bytes);
  }

  // Reserves storage for an upload, which fills the disk before the store counts it.
  void set_upload_bytes(const TransferId& id, std::uint64_t size_bytes);
  // Disk space that cancelled uploads are about to free.
  void set_preempted_bytes(std::uint64_t size_bytes) { preempted_bytes_ = size_bytes; }
  std::uint64_t get_preempted_bytes() const { return preempted_bytes_; }
  std::uint64_t get_upload_bytes(const TransferId& id) const { return uploads_.get_bytes(id); }

 private:
  ByteTotal& get_evictable_total(Direction direction) {
    return direction == Direction::kPull ? evictable_pulls_ : evictable_pushes_;
  }
  std::uint64_t get_usable_bytes() const;
  bool evict_ranges(std::uint64_t required_bytes);

  NodeContext& context_;
  Ledger& ledger_;
  StorageCache* cache_ = nullptr;
  std::uint64_t configured_bytes_;
  const bool is_station_ = context_.is_station(context_.self);
  std::uint64_t pinned_bytes_ = 0;
  std::uint64_t external_file_bytes_ = 0;
  std::uint64_t unbudgeted_bytes_ = 0;
  ByteTotal reserved_;
  ByteTotal uploads_;
  std::uint64_t preempted_bytes_ = 0;
  std::uint64_t disk_capacity_before_uploads_ = 0;
  ByteTotal evictable_pulls_;
  ByteTotal evictable_pushes_;
};

constexpr std::uint64_t round_up_to_segments(std::uint64_t size_bytes) {
  return round_up_to_multiple(size_bytes, kMaximumSegmentBytes);
}

}  // namespace obt
