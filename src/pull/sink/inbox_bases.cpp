#include "pull/sink/inbox_bases.h"

#include <spdlog/spdlog.h>

#include "content/tar_packer.h"
#include "core/file_operations.h"
#include "publication/base_store.h"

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

}  // namespace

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

std::optional<BaseFile> InboxBases::select_base(const std::string& stream) const {
  if (!newest_checkpoints_.contains(stream)) return std::nullopt;
  const BaseFile& base = newest_checkpoints_.at(stream);
  if (kRequiredBaseMultiple * base.size_bytes > space_.get_unreserved_bytes()) return std::nullopt;
  try {
    // Users often delete a file just before they pull the next, which a background check would miss.
    return environment_.file_system.get_status(get_visible_path(stream, base)) ? std::optional(base)
                                                                               : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void InboxBases::update_pull(const Manifest& request) {
  if (is_supply_stream(request.stream)) supply_streams_.insert(request.stream);
  set_reference(request, /*is_required=*/!request.content || request.content->base);
}

void InboxBases::close_pull(const Manifest& request) {
  const std::string name = Path(request.name).filename();
  const bool is_supply = is_supply_stream(request.stream);
  if (request.state == TransferState::kVisible && request.content && request.content->can_be_base &&
      !is_supply) {
    const Content& content = *request.content;
    const BaseFile base{request.sequence, name, content.size_bytes, content.sha256, content.is_directory};
    newest_checkpoints_[request.stream] = base;
    environment_.store.put_record(RecordTable::kPullBase, encode_value(request.stream),
                                  encode_stored_value(base));
  }
  set_reference(request, /*is_required=*/false);
  if (supply_streams_.erase(request.stream) == 0) return;
  // The fetched base counts from the moment at which its reservation ends.
  const auto key = parse_base_label(name, request.stream.substr(kSupplyStreamPrefix.size()));
  if (key && request.state == TransferState::kVisible && required_bases_.contains(*key))
    space_.set_base(*key, KeptBase{.size_bytes = request.content->size_bytes, .has_copy = true});
  schedule_update();
}

void InboxBases::set_reference(const Manifest& request, bool is_required) {
  const std::optional<BaseFile> delta_base = request.content ? request.content->base : std::nullopt;
  for (const std::optional<BaseFile>& base : {request.offered_base, delta_base}) {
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

Path InboxBases::get_visible_path(const std::string& stream, const BaseFile& base) const {
  return data_directory_ / format_object_key("inbox", stream, base.sequence, base.name);
}

void InboxBases::schedule_update() {
  is_update_due_ = true;
  update_job_.schedule_attempt();
}

JobAttempt InboxBases::prepare_update() {
  is_update_due_ = false;
  std::map<BaseKey, BaseFile> bases;
  std::set<BaseKey> kept_keys;
  for (auto& [key, base] : required_bases_) {
    bases[key] = base.file;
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

// Without a link, the delta is decoded against the visible file, or its base is fetched again.
KeptBase InboxBases::link_base(const BaseKey& key, const BaseFile& base) const {
  FileSystem& file_system = environment_.file_system;
  const Path visible_path = get_visible_path(key.stream, base);
  const Path link_path = data_directory_ / format_inbox_link_key(key);
  if (!file_system.get_status(link_path) && file_system.get_status(visible_path)) {
    const Path temporary_path = Path(link_path) += ".tmp";
    try {
      create_directories_durably(file_system, link_path.parent_path());
      file_system.remove_path(temporary_path);
      (base.is_directory ? link_directory : link_file)(file_system, visible_path, temporary_path);
      file_system.rename_path(temporary_path, link_path, RenameMode::kNoReplace);
      file_system.sync_directory(link_path.parent_path());
    } catch (const Error& error) {
      spdlog::warn("event=base_link_failed error=\"{}\"", error.what());
      file_system.remove_path(temporary_path);
    }
  }
  return {visible_path, base.size_bytes, file_system.get_status(link_path).has_value(),
          file_system.get_status(data_directory_ / format_copy_key(key)).has_value()};
}

}  // namespace obt
