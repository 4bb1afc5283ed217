#include "archive/files/directory_members.h"

#include <mutex>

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

}  // namespace

TarMembers list_directory_members(ObjectStore& store, const ObjectDescriptor& descriptor,
                                  const Content& content) {
  const RangeReader read_range = store.open_range_reader(descriptor);
  const std::vector<MemberSpan> spans = decode_member_spans(content.member_checksums, content.size_bytes);
  if (spans.empty()) return read_stored_headers(read_range, descriptor, {0, content.size_bytes});
  std::mutex mutex;
  TarMembers members;
  std::vector<BlockingJob> jobs;
  jobs.reserve(spans.size());
  for (const MemberSpan& span : spans) {
    jobs.emplace_back([&] {
      TarMembers span_members = read_stored_headers(read_range, descriptor, span.range);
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
