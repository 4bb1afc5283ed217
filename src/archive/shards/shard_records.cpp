#include "archive/shards/shard_records.h"

#include <charconv>
#include <ranges>

namespace obt {
namespace {

constexpr std::size_t kPartitionDigitCount = 2;
constexpr std::size_t kRevisionDigitCount = 16;

bool has_hex_prefix(std::string_view text, std::size_t digit_count) {
  return std::min(text.find_first_not_of("0123456789abcdef"), text.size()) == digit_count;
}

}  // namespace

bool try_write(const BlockingJob& write) {
  try {
    write();
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    return false;
  }
}

std::string create_revision(ObjectStore& store, std::uint64_t number) {
  return fmt::format("{:016x}-{}", number, store.create_staging_name());
}

std::uint64_t parse_revision_number(std::string_view revision) {
  std::uint64_t number = 0;
  std::from_chars(revision.data(), revision.data() + revision.size(), number, 16);
  return number;
}

std::optional<RevisionName> parse_revision_name(const std::string& name) {
  if (!has_hex_prefix(name, kDigestDigitCount) || name.size() == kDigestDigitCount) return std::nullopt;
  RevisionName result{name.substr(0, kDigestDigitCount), name.substr(kDigestDigitCount + 1)};
  if (name[kDigestDigitCount] != '-' || !has_hex_prefix(result.revision, kRevisionDigitCount))
    return std::nullopt;
  return result;
}

bool is_digest(std::string_view text) {
  return text.size() == kDigestDigitCount && has_hex_prefix(text, kDigestDigitCount);
}

Sha256Digest parse_digest(std::string_view digits) {
  Sha256Digest digest{};
  std::ranges::copy(parse_hex(digits), digest.begin());
  return digest;
}

std::string format_partition_key(const std::string& parent_key, const std::string& digest) {
  return join_key(parent_key, digest.substr(0, kPartitionDigitCount));
}

std::vector<std::string> list_partitioned_children(ObjectStore& store, const std::string& parent_key) {
  std::vector<std::string> partitions = store.list_children(parent_key);
  std::erase_if(partitions,
                [](const std::string& name) { return !has_hex_prefix(name, kPartitionDigitCount); });
  std::vector<std::vector<std::string>> listings(partitions.size());
  std::vector<BlockingJob> jobs;
  jobs.reserve(partitions.size());
  for (std::size_t index = 0; index < partitions.size(); ++index)
    jobs.emplace_back(
        [&, index] { listings[index] = store.list_children(join_key(parent_key, partitions[index])); });
  store.run_jobs(jobs);
  std::vector<std::string> names;
  for (std::vector<std::string>& listing : listings) std::ranges::move(listing, std::back_inserter(names));
  return names;
}

std::vector<std::string> list_revision_keys(ObjectStore& store, const std::string& parent_key,
                                            const std::string& digest) {
  std::vector<std::string> keys;
  const std::vector<std::string> names = store.list_prefixed_children(parent_key, digest + '-');
  for (const std::string& name : names | std::views::reverse) {
    if (parse_revision_name(name)) keys.push_back(join_key(parent_key, name));
  }
  return keys;
}

void create_revision_record(ObjectStore& store, const std::string& parent_key, const std::string& digest,
                            ByteView record) {
  const std::vector<std::string> keys = list_revision_keys(store, parent_key, digest);
  const std::string previous_revision =
      keys.empty() ? "" : keys.front().substr(parent_key.size() + digest.size() + 2);
  store.create_record(fmt::format("{}/{}-{}", parent_key, digest,
                                  create_revision(store, parse_revision_number(previous_revision) + 1)),
                      record);
}

}  // namespace obt
