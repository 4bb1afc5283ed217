#include "archive/object_store/object_store.h"

#include <numeric>

#include "format/content/payload/part_index.h"
#include "format/manifest/base_file.h"
#include "format/manifest/hash_chain.h"

namespace obt {

ObjectStore::ObjectStore(const std::string& owner_name, RandomSource& random)
    : owner_prefix_(owner_name + "+"),
      process_prefix_(fmt::format("{}{:016x}-", owner_prefix_, random.draw_value<std::uint64_t>())) {}

std::vector<std::string> ObjectStore::list_prefixed_children(const std::string& key,
                                                             const std::string& name_prefix) {
  std::vector<std::string> names = list_children(key);
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(name_prefix); });
  return names;
}

std::vector<std::string> ObjectStore::list_later_children(const std::string& key,
                                                          const std::string& start_name) {
  std::vector<std::string> names = list_children(key);
  names.erase(names.begin(), std::ranges::upper_bound(names, start_name));
  return names;
}

std::vector<std::string> ObjectStore::list_descendants(const std::string& key, int depth) {
  if (depth == 0) return {key};
  std::vector<std::string> keys;
  for (const std::string& name : list_children(key))
    std::ranges::move(list_descendants(fmt::format("{}/{}", key, name), depth - 1), std::back_inserter(keys));
  return keys;
}

bool ObjectStore::create_records(const std::vector<std::pair<std::string, Bytes>>& records) {
  bool is_created = false;
  for (const auto& [key, bytes] : records) is_created = create_record(key, bytes);
  return is_created;
}

StagedObject ObjectStore::stage_copy(const std::string& staging_name, const ObjectDescriptor& descriptor,
                                     const StagedObject& source, std::uint64_t size_bytes) {
  constexpr std::size_t kConcurrentPartCount = 8;
  const std::unique_ptr<ObjectWriter> writer = begin_object(staging_name, descriptor);
  writer->set_final_size(size_bytes);
  const std::uint64_t part_bytes = compute_part_bytes(size_bytes);
  std::vector<BlockingJob> jobs;
  for (std::uint64_t offset = 0; offset < size_bytes; offset += part_bytes) {
    jobs.emplace_back([&, offset] {
      const Buffer part = Buffer::allocate(std::min(part_bytes, size_bytes - offset));
      read_range(source.descriptor.key, offset, part.get_view());
      writer->write_part(offset / part_bytes, offset, part.get_view());
    });
  }
  run_limited_jobs(jobs, kConcurrentPartCount);
  run_jobs(writer->begin_unpacking());
  return writer->finish_object();
}

void ObjectStore::run_jobs(std::span<const BlockingJob> jobs) {
  for (const BlockingJob& job : jobs) job();
}

void ObjectStore::run_limited_jobs(std::span<const BlockingJob> jobs, std::size_t concurrency) {
  std::atomic<std::size_t> next_index = 0;
  run_jobs(std::vector<BlockingJob>(std::min(jobs.size(), concurrency), [&] {
    for (std::size_t index = next_index++; index < jobs.size(); index = next_index++) jobs[index]();
  }));
}

RangeReader ObjectStore::open_range_reader(const ObjectDescriptor& descriptor) {
  return std::bind_front(&ObjectStore::read_range, this, descriptor.key);
}

std::string ObjectStore::create_staging_name() {
  return process_prefix_ + std::to_string((*staging_count_)++);
}

std::uint64_t compute_fingerprint_value(ByteView receipt) {
  const Sha256Digest digest = compute_sha256(receipt);
  return std::accumulate(digest.begin(), digest.begin() + sizeof(std::uint64_t), std::uint64_t{0},
                         [](std::uint64_t value, std::uint8_t byte) { return value << 8 | byte; });
}

bool is_published_key(const std::string& key) {
  const Path root = *Path(key).begin();
  return root == "objects" || root == "inbox" || root == kRecoveredKey;
}

std::string format_base_key(std::string_view prefix, std::string_view stream, std::string_view label) {
  return fmt::format("bases/{}/{}/{}/file", Path(prefix).filename().native(), stream, label);
}

std::string format_object_key(std::string_view prefix, std::string_view stream, std::uint64_t sequence,
                              std::string_view name) {
  if (is_supply_stream(stream))
    return format_base_key(prefix, name, stream.substr(kSupplyStreamPrefix.size()));
  return fmt::format("{}/{}/{:08}/{}", prefix, stream, sequence, name);
}

std::string get_object_name(const std::string& key) {
  if (!key.starts_with("inbox/")) return Path(key).filename();
  const std::size_t stream_end = key.find('/', key.find('/') + 1);
  return key.substr(key.find('/', stream_end + 1) + 1);
}

std::string format_recovered_key(std::string_view node_name, std::string_view stream, const TransferId& id,
                                 std::string_view name) {
  if (is_supply_stream(stream)) return format_object_key(node_name, stream, /*sequence=*/0, name);
  return fmt::format("{}/{}/{}/{}/{}", kRecoveredKey, node_name, stream, to_string(id), name);
}

}  // namespace obt
