#include "roles/orbital/pull/inbox_bases.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/directory/tar_layout.h"
#include "archive/publication/base_store.h"
#include "base/core/file_operations.h"
#include "format/content/tar_packer.h"
#include "roles/common/pull/base_selection.h"

namespace obt {
namespace {

// The archive sends a delta only for a file of up to twice the base's size, which must fit beside the base.
constexpr std::uint64_t kRequiredBaseMultiple = 2;

std::string format_copy_key(const BaseKey& key) {
  return format_base_key("inbox", key.stream, format_base_label(key.sequence, key.sha256));
}

void link_file(FileSystem& file_system, const Path& source, const Path& destination) {
  if (file_system.create_hard_link(source, destination)) return;
  throw Error(ErrorCode::kIo, "{} and {} are on different file systems", source.string(),
              destination.string());
}

void link_directory(FileSystem& file_system, const Path& source, const Path& destination) {
  const TarPacker listing(file_system, source);
  file_system.create_directory(destination);
  for (const TarEntry& entry : listing.get_entries()) {
    if (entry.is_directory) {
      file_system.create_directory(destination / entry.path);
    } else {
      link_file(file_system, source / entry.path, destination / entry.path);
    }
  }
}

// If it fails, the delta is decoded against the visible file, or the pull does without this copy of its base.
void link_atomically(FileSystem& file_system, const Path& source, const Path& destination, bool is_directory,
                     const std::function<void(const Path& temporary_path)>& prepare_link = nullptr) {
  const Path temporary_path = Path(destination) += ".tmp";
  try {
    create_directories_durably(file_system, destination.parent_path());
    file_system.remove_path(temporary_path);
    if (prepare_link) prepare_link(temporary_path);
    (is_directory ? link_directory : link_file)(file_system, source, temporary_path);
    file_system.rename_path(temporary_path, destination, RenameMode::kNoReplace);
    file_system.sync_directory(destination.parent_path());
  } catch (const Error& error) {
    spdlog::warn("event=base_link_failed error=\"{}\"", error.what());
    file_system.remove_path(temporary_path);
  }
}

// The content's payload and its alternative at `index` exchange their roles.
Content swap_payload(Content content, std::size_t index) {
  PayloadVariant& variant = content.alternatives[index];
  std::swap(content.payload_bytes, variant.payload_bytes);
  std::swap(content.payload_sha256, variant.payload_sha256);
  std::swap(content.base, variant.base);
  std::swap(content.base_origin, variant.base_origin);
  if (std::optional<PayloadCoding>& coding = variant.coding) {
    std::swap(content.compression, coding->compression);
    std::swap(content.verbatim_bytes, coding->verbatim_bytes);
    std::swap(content.payload_version, coding->payload_version);
  }
  return content;
}

}  // namespace

std::optional<Content> find_fallback_content(const Content& content) {
  for (std::size_t index = 0; content.base && index < content.alternatives.size(); ++index) {
    if (!content.alternatives[index].base) return swap_payload(content, index);
  }
  if (content.encoded_origin.empty()) return std::nullopt;
  return Content{.size_bytes = content.size_bytes,
                 .sha256 = content.sha256,
                 .is_directory = content.is_directory,
                 .payload_bytes = content.size_bytes,
                 .payload_sha256 = content.sha256,
                 .segment_bytes = content.segment_bytes,
                 .origin = content.encoded_origin,
                 .can_be_base = content.can_be_base,
                 .group_member = content.group_member};
}

InboxBases::InboxBases(const PublisherEnvironment& environment, InboxSpace& space, ProblemRegistry& problems)
    : environment_(environment),
      space_(space),
      data_directory_(environment.cluster.get_node(environment.self).data_directory),
      update_job_(environment.loop, problems,
                  {.subject = "inbox bases",
                   .action = "remove the obsolete files below bases/inbox/",
                   .remedy = "make the data directory writable"},
                  [this] { return prepare_update(); }) {
  environment_.store.visit_records(RecordTable::kPullBase, [this](ByteView key, ByteView value) {
    newest_checkpoints_[decode_value<std::string>(key)] = decode_stored_value<BaseFile>(value);
  });
  update_job_.schedule_attempt();
}

void InboxBases::offer_base(Manifest& request) const {
  std::vector<HeldBase> bases;
  if (const std::optional<RestorePath> path = parse_restore_request(request.name)) {
    bases = space_.list_restored_checkpoints();
    for (const auto& [base, copy_path] : list_copies_()) {
      bases.push_back(
          describe_series_base(base.origin, base.file.size_bytes, base.file.sha256, base.file.is_directory));
    }
    bases = rank_series_bases(std::move(bases), *path);
  }
  if (newest_checkpoints_.contains(request.stream)) bases.push_back({newest_checkpoints_.at(request.stream)});
  const auto base =
      std::ranges::find_if(bases, [&](const HeldBase& held) { return can_use_base(request, held.file); });
  if (base == bases.end()) return;
  request.pull.offered_base = base->file;
  request.pull.offered_base_origin = base->origin;
}

Content InboxBases::select_payload(const Manifest& request, const Content& content) const {
  if (content.base)
    return has_base(request.stream, *content.base) ? content
                                                   : find_fallback_content(content).value_or(content);
  for (std::size_t index = 0; index < content.alternatives.size(); ++index) {
    const std::optional<BaseFile>& base = content.alternatives[index].base;
    if (base && can_use_base(request, *base)) return swap_payload(content, index);
  }
  return content;
}

InboxBases::BaseSources InboxBases::find_sources(const BaseFile& base) const {
  BaseSources sources{base, space_.list_paths(base.sha256)};
  for (const auto& [copy, path] : list_copies_()) {
    if (copy.file.sha256 == base.sha256 && parse_restore_path(copy.origin)) sources.copy_path = path;
  }
  return sources;
}

// Users often delete a file just before they pull the next, which a background check would miss.
bool InboxBases::has_base(const std::string& stream, const BaseFile& base) const {
  const BaseKey key = create_base_key(stream, base);
  auto [file, paths, copy_path] = find_sources(base);
  if (copy_path) paths.push_back(*copy_path);
  if (required_bases_.contains(key))
    paths.insert(paths.end(),
                 {data_directory_ / format_inbox_link_key(key), data_directory_ / format_copy_key(key)});
  try {
    return std::ranges::any_of(
        paths, [this](const Path& path) { return environment_.file_system.get_status(path).has_value(); });
  } catch (const Error&) {
    return false;
  }
}

bool InboxBases::can_use_base(const Manifest& request, const BaseFile& base) const {
  return kRequiredBaseMultiple * base.size_bytes <=
             space_.get_unreserved_bytes(space_.get_reserved_bytes(request.id)) &&
         has_base(request.stream, base);
}

bool InboxBases::confirm_missing_base(const Manifest& request) {
  const auto base = required_bases_.find(create_base_key(request.stream, *request.content->base));
  if (base == required_bases_.end() || update_job_.get_last_error()) return true;
  return !is_update_due_ && !update_job_.is_running() && std::exchange(base->second.was_missing, true);
}

void InboxBases::update_pull(const Manifest& request) {
  if (is_supply_stream(request.stream)) supply_streams_.insert(request.stream);
  set_reference(request, /*is_required=*/!request.content || request.content->base);
}

void InboxBases::close_pull(const Manifest& request) {
  const std::string name = Path(request.get_resolved_name()).filename();
  const bool is_supply = is_supply_stream(request.stream);
  if (request.outcome.state == TransferState::kVisible && request.content && request.content->can_be_base &&
      !is_supply) {
    const Content& content = *request.content;
    const BaseFile base{request.outcome.sequence, name, content.size_bytes, content.sha256,
                        content.is_directory};
    newest_checkpoints_[request.stream] = base;
    environment_.store.put_record(RecordTable::kPullBase, encode_value(request.stream),
                                  encode_stored_value(base));
  }
  set_reference(request, /*is_required=*/false);
  if (supply_streams_.erase(request.stream) == 0) return;
  // The fetched base counts from the moment at which its reservation ends.
  const auto key = parse_base_label(name, request.stream.substr(kSupplyStreamPrefix.size()));
  if (key && request.outcome.state == TransferState::kVisible && required_bases_.contains(*key))
    space_.set_base(*key, KeptBase{.size_bytes = request.content->size_bytes, .has_copy = true});
  schedule_update();
}

void InboxBases::set_reference(const Manifest& request, bool is_required) {
  std::vector bases{request.pull.offered_base};
  if (request.content) bases.push_back(request.content->base);
  if (request.content && !is_required) {
    for (const PayloadVariant& variant : request.content->alternatives) bases.push_back(variant.base);
  }
  for (const std::optional<BaseFile>& base : bases) {
    if (!base) continue;
    const BaseKey key = create_base_key(request.stream, *base);
    if (is_required) {
      const auto [required, is_new] = required_bases_.try_emplace(key, RequiredBase{*base});
      required->second.pull_ids.insert(request.id);
      if (is_new) schedule_update();
    } else if (required_bases_.contains(key)) {
      required_bases_.at(key).pull_ids.erase(request.id);
      if (!required_bases_.at(key).pull_ids.empty()) continue;
      remove_base(key);
      required_bases_.erase(key);
    }
  }
}

void InboxBases::call_after_linking(std::function<void()> callback) {
  if (required_bases_.empty() || (!is_update_due_ && !update_job_.is_running())) return callback();
  link_callbacks_.push_back(std::move(callback));
  schedule_update();
}

std::vector<BaseKey> InboxBases::list_removable_bases(const PullPredicate& is_reserved) const {
  std::vector<BaseKey> keys;
  for (const auto& [key, base] : required_bases_) {
    if (space_.get_base_bytes(key) > 0 && std::ranges::none_of(base.pull_ids, is_reserved))
      keys.push_back(key);
  }
  return keys;
}

void InboxBases::remove_base(const BaseKey& key) {
  required_bases_.at(key).is_removal_due = true;
  space_.set_base(key, std::nullopt);
  schedule_update();
}

std::optional<Submission> InboxBases::plan_supply(const Manifest& request) {
  const std::string stream = format_supply_stream(*request.content->base);
  if (supply_streams_.contains(stream) || environment_.loop.get_time() < earliest_supply_time_)
    return std::nullopt;
  earliest_supply_time_ = environment_.loop.get_time() + kSupplyInterval;
  return Submission{.stream = stream,
                    .name = stream + "/" + request.stream,
                    .priority = compute_supply_priority(request.priority)};
}

void InboxBases::schedule_update() {
  is_update_due_ = true;
  update_job_.schedule_attempt();
}

JobAttempt InboxBases::prepare_update() {
  is_update_due_ = false;
  std::map<BaseKey, BaseSources> bases;
  std::set<BaseKey> kept_keys;
  for (auto& [key, base] : required_bases_) {
    bases[key] = find_sources(base.file);
    if (!std::exchange(base.is_removal_due, false)) kept_keys.insert(key);
  }
  const auto results = std::make_shared<std::map<BaseKey, KeptBase>>();
  const auto finish_update = [this, results, callbacks = std::exchange(link_callbacks_, {})] {
    for (const auto& [key, base] : *results) {
      if (required_bases_.contains(key) && !required_bases_.at(key).is_removal_due)
        space_.set_base(key, base);
    }
    for (const auto& callback : callbacks) callback();
  };
  return {[this, bases, kept_keys, results] {
            remove_other_files(kept_keys);
            for (const auto& [key, base] : bases) results->emplace(key, link_base(key, base));
          },
          finish_update, [finish_update](const Error&) { finish_update(); }};
}

void InboxBases::remove_other_files(const std::set<BaseKey>& kept_keys) const {
  FileSystem& file_system = environment_.file_system;
  const auto list_children = [&](const Path& path) {
    return file_system.get_status(path).value_or(FileStatus()).is_directory ? file_system.list_directory(path)
                                                                            : std::vector<std::string>();
  };
  const Path directory = data_directory_ / "bases" / "inbox";
  for (const std::string& stream : list_children(directory)) {
    for (const Path name : list_children(directory / stream)) {
      const std::optional<BaseKey> key = parse_base_label(stream, name.stem().native());
      if (key && !kept_keys.contains(*key)) file_system.remove_path(directory / stream / name);
    }
  }
}

KeptBase InboxBases::link_base(const BaseKey& key, const BaseSources& sources) const {
  FileSystem& file_system = environment_.file_system;
  const Path link_path = data_directory_ / format_inbox_link_key(key);
  const Path copy_path = data_directory_ / format_copy_key(key);
  const auto visible_path = std::ranges::find_if(sources.visible_paths, [&](const Path& path) {
    const std::optional<FileStatus> status = file_system.get_status(path);
    return status && !status->is_special && status->is_directory == sources.file.is_directory;
  });
  const bool is_visible = visible_path != sources.visible_paths.end();
  if (file_system.get_status(copy_path)) {
    file_system.remove_path(link_path);  // The copy was fetched because the linked file had been changed.
  } else if (!file_system.get_status(link_path)) {
    if (is_visible) {
      link_atomically(file_system, *visible_path, link_path, sources.file.is_directory,
                      [&](const Path& temporary_path) {
                        TarLayoutStore(file_system, data_directory_)
                            .copy_layout({visible_path->lexically_relative(data_directory_), key.sha256},
                                         format_inbox_link_key(key), temporary_path);
                      });
    } else if (sources.copy_path) {
      link_atomically(file_system, *sources.copy_path, copy_path, /*is_directory=*/false);
    }
  }
  return {is_visible ? visible_path->native() : "", sources.file.size_bytes,
          file_system.get_status(link_path).has_value(), file_system.get_status(copy_path).has_value()};
}

}  // namespace obt
