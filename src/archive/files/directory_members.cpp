#include "archive/files/directory_members.h"

#include <mutex>

#include "base/core/rounding.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

TarMembers read_stored_headers(const RangeReader& read_range, const ObjectDescriptor& descriptor, Range range,
                               std::size_t maximum_header_count = SIZE_MAX) {
  try {
    return list_tar_members(read_range, range, maximum_header_count);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument) throw;
    throw Error(ErrorCode::kIo, "{} is corrupt after offset {}: {}", descriptor.key, range.begin,
                error.what());
  }
}

// Returns the offset of the first block after the last file of `members` that is part of no entry.
std::uint64_t find_entries_end(const RangeReader& read_range, const TarMembers& members, Range range) {
  for (const auto& [name, member] : members)
    range.begin =
        std::max(range.begin, round_up_to_multiple(member.offset + member.size_bytes, kTarBlockBytes));
  for (Bytes header(kTarBlockBytes); range.begin + kTarBlockBytes <= range.end;) {
    read_range(range.begin, header);
    const std::optional<std::uint64_t> size_bytes = parse_tar_member_size(header);
    if (!size_bytes) break;
    range.begin += kTarBlockBytes + round_up_to_multiple(*size_bytes, kTarBlockBytes);
  }
  return range.begin;
}

// Each header has a checksum, except that a zeroed one passes for the archive's trailer.
TarMembers list_span_members(const RangeReader& read_range, const ObjectDescriptor& descriptor, Range span) {
  TarMembers members = read_stored_headers(read_range, descriptor, span);
  if (const std::uint64_t end = find_entries_end(read_range, members, span); end < span.end)
    throw Error(ErrorCode::kIo, "{} is corrupt: it has no tar header at offset {}", descriptor.key, end);
  return members;
}

bool has_only_zeros(const RangeReader& read_range, Range range) {
  for (Bytes chunk; range.begin < range.end; range.begin += chunk.size()) {
    chunk.resize(std::min(range.size(), kBulkChunkBytes));
    read_range(range.begin, chunk);
    if (std::ranges::count(chunk, 0) != std::ssize(chunk)) return false;
  }
  return true;
}

// Without spans, data after the supposed trailer is either legal padding or the rest of the entries.
TarMembers list_archive_members(ObjectStore& store, const ObjectDescriptor& descriptor,
                                const Content& content) {
  const RangeReader read_range = store.open_range_reader(descriptor);
  TarMembers members = read_stored_headers(read_range, descriptor, {0, content.size_bytes});
  const std::uint64_t end = find_entries_end(read_range, members, {0, content.size_bytes});
  const auto read_archive = [&](const ByteSink& sink) { store.read_object(descriptor, sink); };
  if (has_only_zeros(read_range, {end, content.size_bytes}) ||
      compute_streamed_sha256(read_archive) == content.sha256)
    return members;
  throw Error(ErrorCode::kIo, "{} is corrupt: it has no tar header at offset {}", descriptor.key, end);
}

}  // namespace

TarMembers list_directory_members(ObjectStore& store, const ObjectDescriptor& descriptor,
                                  const Content& content) {
  const std::vector<MemberSpan> spans = decode_member_spans(content.member_checksums, content.size_bytes);
  if (spans.empty()) return list_archive_members(store, descriptor, content);
  const RangeReader read_range = store.open_range_reader(descriptor);
  std::mutex mutex;
  TarMembers members;
  std::vector<BlockingJob> jobs;
  jobs.reserve(spans.size());
  for (const MemberSpan& span : spans) {
    jobs.emplace_back([&] {
      TarMembers span_members = list_span_members(read_range, descriptor, span.range);
      const std::scoped_lock lock(mutex);
      members.merge(span_members);
    });
  }
  store.run_jobs(jobs);
  return members;
}

// The archive of `obt push` is sorted, so a binary search finds the span. That of another program may not be.
std::optional<TarMember> find_directory_member(ObjectStore& store, const ObjectDescriptor& descriptor,
                                               const Content& content, const std::string& name) {
  const RangeReader read_range = store.open_range_reader(descriptor);
  const std::vector<MemberSpan> spans = decode_member_spans(content.member_checksums, content.size_bytes);
  TarMembers members;
  if (!spans.empty()) {
    const auto next_span = std::partition_point(spans.begin() + 1, spans.end(), [&](const MemberSpan& span) {
      if (members.contains(name)) return false;
      // The entry follows its implied parents.
      members = read_stored_headers(read_range, descriptor, span.range, /*maximum_header_count=*/1);
      return members.empty() || Path(members.rbegin()->first) <= Path(name);
    });
    if (!members.contains(name))
      members = read_stored_headers(read_range, descriptor, std::prev(next_span)->range);
  }
  if (!members.contains(name)) members = list_directory_members(store, descriptor, content);
  if (!members.contains(name)) return std::nullopt;
  return members.at(name);
}

}  // namespace obt
