// The bytes of one simulated file: what reads return, and what a power loss leaves.
#pragma once

#include <map>

#include "base/core/interval_set.h"
#include "base/simulation/seeded_random.h"

namespace obt {

// A sparse byte array. Copies share the immutable pages, and the page map until one of them changes.
class SparseBytes {
 public:
  static constexpr std::uint64_t kPageBytes = 4096;

  std::size_t read_at(std::uint64_t offset, MutableByteView bytes) const;
  void write_at(std::uint64_t offset, ByteView bytes);
  void copy_range(const SparseBytes& source, Range range);  // Copies holes too. Keeps the size.
  SparseBytes select_pages(Range range) const;              // A copy that is valid within `range`.
  void set_size(std::uint64_t size_bytes);
  std::uint64_t get_size() const { return size_bytes_; }
  std::uint64_t get_allocated_bytes() const { return get_pages().size() * kPageBytes; }
  std::uint64_t get_modification_count() const { return modification_count_; }
  void flip_bit(std::uint64_t offset);                       // No effect in a hole.
  void overwrite_page(std::uint64_t offset, ByteView page);  // No effect in a hole, or beyond the size.

 private:
  using Page = std::array<std::uint8_t, kPageBytes>;
  using PageMap = std::map<std::uint64_t, std::shared_ptr<const Page>>;  // By offset / kPageBytes.

  const PageMap& get_pages() const;
  PageMap& get_mutable_pages();
  void patch_page(std::uint64_t offset, ByteView bytes);
  void copy_partial_page(const SparseBytes& source, Range range);

  std::shared_ptr<PageMap> pages_;  // Null until the first write.
  std::uint64_t size_bytes_ = 0;
  std::uint64_t modification_count_ = 0;
};

enum class PowerLossMode {
  kRandom,   // Each unsynced change is absent, present or torn, and writes are reordered.
  kDropAll,  // Every unsynced change is absent.
};

enum class BlockFault { kZeroed, kGarbage, kUnreadable };

class SimulatedFileData {
 public:
  SimulatedFileData() = default;
  explicit SimulatedFileData(const SparseBytes& bytes) : current_(bytes), durable_(bytes) {}

  const SparseBytes& get_current() const { return current_; }
  const SparseBytes& get_durable() const { return durable_; }

  void write_at(std::uint64_t offset, ByteView bytes);
  void set_size(std::uint64_t size_bytes);
  void punch_hole(Range range);
  void flip_bit(std::uint64_t offset);
  void overwrite_page(std::uint64_t offset, ByteView page);  // Durable. Keeps the size.
  void sync_changes();
  // As on Linux after a failed fsync: reads still return the changes, but no later sync stores them.
  void discard_unsynced_changes() { unsynced_changes_.clear(); }
  void simulate_power_loss(SeededRandom& random, double survival_probability);

 private:
  enum class ChangeType { kWrite, kPunchHole, kResize };
  struct Change {
    ChangeType type = ChangeType::kWrite;
    Range range;  // For kResize, `end` is the new size.
    SparseBytes source;
  };

  static void apply_change(const Change& change, SparseBytes& target);
  void apply_torn_write(const Change& change, SeededRandom& random);

  SparseBytes current_;
  SparseBytes durable_;
  std::vector<Change> unsynced_changes_;
};

}  // namespace obt
