#include "archive/object_store/store_reserve.h"

#include <cstring>

#include "base/core/split_mix.h"

namespace obt {
namespace {

constexpr const char* kReserveKey = "reserve";
constexpr std::size_t kFillerCount = 16;
constexpr std::size_t kFillerBytes = 256 * kKibibyte;  // About the largest intent or deletion record.

std::string format_filler_key(std::size_t index) { return fmt::format("{}/{:02}", kReserveKey, index); }

// The bytes are random and differ by `index`, because a store may compress or deduplicate them.
Bytes generate_filler(std::size_t index) {
  Bytes bytes(kFillerBytes);
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = compute_split_mix(index, offset);
    std::memcpy(&bytes[offset], &word, sizeof word);
  }
  return bytes;
}

std::set<std::string> list_filler_keys(ObjectStore& store) {
  std::set<std::string> keys;
  for (const std::string& name : store.list_children(kReserveKey))
    keys.insert(fmt::format("{}/{}", kReserveKey, name));
  return keys;
}

}  // namespace

void fill_store_reserve(ObjectStore& store) {
  const std::set<std::string> keys = list_filler_keys(store);
  std::vector<BlockingJob> jobs;
  for (std::size_t index = 0; index < kFillerCount; ++index) {
    if (keys.contains(format_filler_key(index))) continue;
    jobs.emplace_back(
        [&store, index] { store.create_record(format_filler_key(index), generate_filler(index)); });
  }
  store.run_jobs(jobs);
}

// The attempts are counted, because another gateway may refill the reserve between two of them.
void write_using_reserve(ObjectStore& store, const BlockingJob& write) {
  for (std::size_t removed_count = 0;; ++removed_count) {
    try {
      return write();
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kStorageExhausted || removed_count == kFillerCount) throw;
      const std::set<std::string> keys = list_filler_keys(store);
      if (keys.empty()) throw;
      store.remove_record(*keys.begin());
    }
  }
}

}  // namespace obt
