#include "roles/orbital/neighbors/local_contents.h"

#include "archive/object_store/directory/directory_store.h"
#include "archive/shards/object_fragment_reader.h"

namespace obt {
namespace {

constexpr Duration kPullRetentionDuration = 5s;
constexpr Duration kFileExclusionDuration = 10min;
constexpr Duration kExpiryInterval = 500ms;
constexpr std::size_t kMaximumAnnouncedRangeCount = 8;

IntervalSet select_announced_ranges(const IntervalSet& ranges) {
  if (ranges.size() <= kMaximumAnnouncedRangeCount) return ranges;
  return ranges & Range{0, std::next(ranges.begin(), kMaximumAnnouncedRangeCount)->begin};
}

}  // namespace

LocalContents::LocalContents(NodeContext& context, FileSystem& file_system, Ledger& ledger,
                             const InboxSpace& space, const BaseCache& bases)
    : context_(context),
      file_system_(file_system),
      ledger_(ledger),
      space_(space),
      bases_(bases),
      data_directory_(context.cluster.get_node(context.self).data_directory),
      data_store_(create_directory_store({data_directory_, context.get_name(context.self)}, file_system,
                                         context.random)) {}

LocalContents::StoredPull LocalContents::describe_pull(const CustodyEntry& entry,
                                                       MonotonicTime expiry_time) const {
  StoredPull pull{.payload_tag = entry.payload_tag, .expiry_time = expiry_time};
  for (const auto& [encoding, descriptor] : {std::pair(Encoding::kPayload, *entry.descriptor),
                                             std::pair(Encoding::kFile, describe_copy(*entry.manifest))}) {
    const IntervalSet& ranges = context_.store.get_durable_ranges(descriptor.id);
    if (ranges.empty()) continue;
    const std::shared_ptr<PayloadReader> reader = context_.store.open_reader(descriptor.id);
    reader->defer_removal(expiry_time);
    pull.sources[encoding] = {std::bind_front(&PayloadReader::read_fragment, reader), descriptor, ranges};
  }
  return pull;
}

void LocalContents::retain_pull(const CustodyEntry& entry) {
  retained_pulls_[entry.manifest->content->sha256] =
      describe_pull(entry, context_.get_time() + kPullRetentionDuration);
  expiry_timer_.arm_after(kExpiryInterval);
}

void LocalContents::exclude_file(const Path& path) {
  excluded_paths_[path] = context_.get_time() + kFileExclusionDuration;
  expiry_timer_.arm_after(kExpiryInterval);
}

void LocalContents::remove_expired_entries() {
  const MonotonicTime time = context_.get_time() + kExpiryInterval;
  std::erase_if(retained_pulls_, [&](const auto& item) { return item.second.expiry_time < time; });
  std::erase_if(excluded_paths_, [&](const auto& item) { return item.second < time; });
  if (!retained_pulls_.empty() || !excluded_paths_.empty()) expiry_timer_.arm_after(kExpiryInterval);
}

std::optional<LocalContents::StoredPull> LocalContents::find_pull(const Sha256Digest& sha256) {
  const auto id = pull_ids_.find(sha256);
  const CustodyEntry* entry = id == pull_ids_.end() ? nullptr : ledger_.find_entry(id->second);
  if (entry != nullptr && !entry->is_closed()) return describe_pull(*entry, MonotonicTime::min());
  const auto retained = retained_pulls_.find(sha256);
  return retained == retained_pulls_.end() ? std::nullopt : std::optional(retained->second);
}

// A job can change a file in the inbox, but not a checkpoint's copy.
std::optional<Path> LocalContents::find_file(const Sha256Digest& sha256) const {
  std::vector<Path> paths = space_.list_paths(sha256);
  if (const std::optional<Path> copy_path = bases_.find_copy_path(sha256)) paths.insert(paths.begin(), *copy_path);
  const auto path = std::ranges::find_if(paths, [this](const Path& other) { return !excluded_paths_.contains(other); });
  return path == paths.end() ? std::nullopt : std::optional(*path);
}

void LocalContents::add_held_ranges(ContentState& state) {
  if (const std::optional<StoredPull> pull = find_pull(state.sha256)) {
    for (const auto& [encoding, source] : pull->sources) {
      (encoding == Encoding::kFile ? state.file_ranges : state.payload_ranges) =
          select_announced_ranges(source.ranges);
      if (encoding == Encoding::kFile) continue;
      state.payload_tag = pull->payload_tag;
      state.payload_bytes = source.descriptor.size_bytes;
    }
  }
  if (find_file(state.sha256)) state.file_ranges = Range{0, kMaximumPayloadBytes};
}

std::optional<LocalContents::Source> LocalContents::open_source(const Content& content, Encoding encoding,
                                                                PayloadTag payload_tag) {
  const std::optional<Path> path = encoding == Encoding::kFile ? find_file(content.sha256) : std::nullopt;
  // A whole copy in the custody store needs no hashing, and outlasts the deletion of the file.
  if (const std::optional<StoredPull> pull = find_pull(content.sha256);
      pull && pull->sources.contains(encoding) &&
      (encoding == Encoding::kFile || pull->payload_tag == payload_tag)) {
    const Source& source = pull->sources.at(encoding);
    if (!path || source.ranges.contains_range({0, content.size_bytes})) return source;
  }
  if (!path) return std::nullopt;
  Content file = describe_plain_file(content);
  file.origin = path->lexically_normal().lexically_relative(data_directory_.lexically_normal());
  const PayloadDescriptor descriptor{.size_bytes = file.size_bytes, .segment_bytes = file.segment_bytes};
  const auto read_fragment = [&file_system = file_system_, store = data_store_, path, descriptor,
                              reader = std::make_shared<ObjectFragmentReader>(*data_store_, file)](Range range) {
    if (file_system.get_status(*path).value_or(FileStatus()).is_special)
      throw Error(ErrorCode::kNotFound, "{} is a link or a special file", path->string());
    return reader->read_fragment(descriptor, range);
  };
  return Source{read_fragment, descriptor, Range{0, file.size_bytes}, path};
}

}  // namespace obt
