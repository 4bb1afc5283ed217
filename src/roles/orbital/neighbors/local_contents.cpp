#include "roles/orbital/neighbors/local_contents.h"

#include "archive/object_store/directory/directory_store.h"
#include "archive/publication/part_pipeline.h"
#include "format/content/payload/file_index.h"
#include "format/content/payload/payload_decoder.h"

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

// Decoding is sequential, so a range before the previous one starts it again.
ObjectFragmentReader::RangeSource create_decoding_range_source(std::function<ByteSource()> open_source) {
  return [open_source = std::move(open_source), source = ByteSource(), offset = UINT64_MAX](
             Range range, const ByteSink& sink) mutable {
    if (range.begin < offset) {
      source = open_source();
      offset = 0;
    }
    for (Bytes chunk(kMebibyte); offset < range.end;) {
      const bool is_skipped = offset < range.begin;
      const std::uint64_t limit_bytes = std::min(kMebibyte, (is_skipped ? range.begin : range.end) - offset);
      const std::size_t size_bytes = source(std::span(chunk).first(limit_bytes));
      if (size_bytes == 0) return;
      offset += size_bytes;
      if (!is_skipped) sink(std::span(chunk).first(size_bytes));
    }
  };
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
                                         context.random)) {
  for (const auto& [id, entry] : ledger_.get_entries()) add_push(entry);
}

void LocalContents::add_push(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPush || !context_.cluster.has_crosslinks()) return;
  if (push_ids_.size() > 2 * ledger_.get_entries().size())
    std::erase_if(push_ids_, [this](const auto& item) { return ledger_.find_entry(item.second) == nullptr; });
  push_ids_[entry.manifest->content->sha256] = entry.id;
}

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

void LocalContents::exclude_file(const Sha256Digest& sha256) {
  excluded_files_[sha256] = context_.get_time() + kFileExclusionDuration;
  expiry_timer_.arm_after(kExpiryInterval);
}

void LocalContents::remove_expired_entries() {
  const MonotonicTime time = context_.get_time() + kExpiryInterval;
  std::erase_if(retained_pulls_, [&](const auto& item) { return item.second.expiry_time < time; });
  std::erase_if(excluded_files_, [&](const auto& item) { return item.second < time; });
  if (!retained_pulls_.empty() || !excluded_files_.empty()) expiry_timer_.arm_after(kExpiryInterval);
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
  const std::optional<Path> copy_path = bases_.find_copy_path(sha256);
  return copy_path ? copy_path : space_.find_file(sha256);
}

const CustodyEntry* LocalContents::find_push(const Sha256Digest& sha256) const {
  const auto id = push_ids_.find(sha256);
  const CustodyEntry* entry = id == push_ids_.end() ? nullptr : ledger_.find_entry(id->second);
  if (entry == nullptr || entry->get_payload_range().empty() || !ledger_.has_whole_payload(*entry))
    return nullptr;
  const Content& content = *entry->manifest->content;
  const bool has_base = !content.base || bases_.find_copy_path(content.base->sha256);
  return has_base && content.compression != Compression::kZstd ? entry : nullptr;
}

std::shared_ptr<ObjectFragmentReader> LocalContents::open_file_reader(const Content& file) const {
  if (excluded_files_.contains(file.sha256)) return nullptr;
  if (const std::optional<Path> path = find_file(file.sha256)) {
    const ObjectDescriptor object{
        path->lexically_normal().lexically_relative(data_directory_.lexically_normal()), file.sha256,
        file.is_directory};
    const auto read_range = [&file_system = file_system_, store = data_store_, path, object](
                                Range range, const ByteSink& sink) {
      if (file_system.get_status(*path).value_or(FileStatus()).is_special)
        throw Error(ErrorCode::kNotFound, "{} is a link or a special file", path->string());
      store->read_object_range(object, range, sink);
    };
    return std::make_shared<ObjectFragmentReader>(read_range, *path, file);
  }
  const CustodyEntry* push = find_push(file.sha256);
  if (push == nullptr) return nullptr;
  const Content& content = *push->manifest->content;
  const auto open_source =
      [&file_system = file_system_, content, payload = context_.store.open_reader(push->id),
       base_path = content.base ? bases_.find_copy_path(content.base->sha256) : std::nullopt] {
        DecodingSources sources{content.payload_bytes,
                                create_payload_range_reader(payload, content.payload_bytes)};
        if (content.compression == Compression::kNone)
          return create_range_source(sources.read_payload, content.payload_bytes, /*read_ahead_count=*/0);
        if (base_path) {
          sources.base_bytes = content.base->size_bytes;
          sources.read_base =
              create_range_reader(file_system.open_file(*base_path, OpenMode::kRead, CacheMode::kBuffered));
        }
        return create_decoding_source(content.verbatim_bytes, sources);
      };
  return std::make_shared<ObjectFragmentReader>(create_decoding_range_source(open_source),
                                                "push " + to_string(push->id), file);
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
  if (!excluded_files_.contains(state.sha256) &&
      (find_file(state.sha256) || find_push(state.sha256) != nullptr))
    state.file_ranges = Range{0, kMaximumPayloadBytes};
}

std::optional<LocalContents::Source> LocalContents::open_source(const Content& content, Encoding encoding,
                                                                PayloadTag payload_tag) {
  const Content file = describe_plain_file(content);
  const auto reader = encoding == Encoding::kFile ? open_file_reader(file) : nullptr;
  // A whole copy in the custody store needs no hashing, and outlasts the deletion of the file.
  if (const std::optional<StoredPull> pull = find_pull(content.sha256);
      pull && pull->sources.contains(encoding) &&
      (encoding == Encoding::kFile || pull->payload_tag == payload_tag)) {
    const Source& source = pull->sources.at(encoding);
    if (!reader || source.ranges.contains_range({0, content.size_bytes})) return source;
  }
  if (!reader) return std::nullopt;
  const PayloadDescriptor descriptor{.size_bytes = file.size_bytes, .segment_bytes = file.segment_bytes};
  return Source{std::bind_front(&ObjectFragmentReader::read_fragment, reader, descriptor), descriptor,
                Range{0, file.size_bytes}, /*computes_states=*/true, file.sha256};
}

}  // namespace obt
