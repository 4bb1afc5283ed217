// Requests for the shards in an archive node's store.
#include <ranges>
#include <thread>

#include "api/authorization.h"
#include "api/fleet_queries.h"
#include "api/upload_permit.h"
#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_recompression.h"
#include "archive/shards/shard_versions.h"
#include "base/core/parallel_jobs.h"
#include "format/content/tar_unpacker.h"
#include "format/manifest/restore_path.h"
#include "roles/gateway/pull/pull_usage.h"
#include "roles/orbital/pull/shard_lister.h"

namespace obt {
namespace {

constexpr std::size_t kShardsPerDeletion = 1000;
constexpr int kShardReadThreadCount = 8;

JsonWriter describe_shard(const ShardEntry& shard) {
  JsonWriter document;
  document.add_field("object", shard.object);
  document.add_field("size_bytes", shard.content.size_bytes);
  document.add_field("sha256", format_hex(shard.content.sha256));
  document.add_field("is_directory", shard.content.is_directory);
  document.add_field("payload_bytes", shard.content.payload_bytes);
  document.add_field("put_time", shard.put_time);
  return document;
}

// deletion_times is empty, or has an element for each shard.
HttpResponse make_shard_listing(JsonWriter document, std::vector<ShardEntry> shards,
                                std::vector<WallTime> deletion_times = {}) {
  return {.write_body = [document = std::move(document), shards = std::move(shards),
                         deletion_times = std::move(deletion_times)](const ByteSink& sink) {
    const auto describe_element = [&](std::size_t index) {
      JsonWriter element = describe_shard(shards[index]);
      if (!deletion_times.empty()) element.add_field("deletion_time", deletion_times[index]);
      return element;
    };
    document.write_with_array("shards", shards.size(), describe_element, sink);
  }};
}

ObjectStore& get_store(const ApiCall& call) { return *call.node.get_archive().get_object_store(); }

// Gives each shard the payload that a pull would get.
std::vector<ShardEntry> select_payloads(ObjectStore& store, std::vector<ShardEntry> shards) {
  std::vector<BlockingJob> jobs;
  jobs.reserve(shards.size());
  for (ShardEntry& shard : shards)
    jobs.emplace_back([&] { shard.content = find_recompressed_content(store, shard.content); });
  store.run_jobs(jobs);
  return shards;
}

ShardEntry get_named_shard(const ApiCall& call, bool is_for_deletion = false) {
  const std::string object = get_required_parameter(call.query, "name");
  validate_object_name(object);
  std::optional<ShardEntry> shard =
      is_for_deletion ? find_entry_for_deletion(get_store(call), object, std::chrono::system_clock::now())
                      : find_shard_entry(get_store(call), object);
  if (shard) return *std::move(shard);
  throw Error(ErrorCode::kNotFound, "the archive has no shard '{}'", object);
}

// A new owner needs a moment to read its pull logs.
PullUsage collect_pull_usage(const ApiCall& call) {
  constexpr Duration kRetryInterval = 100ms;
  for (const auto deadline = std::chrono::steady_clock::now() + 10s;;
       std::this_thread::sleep_for(kRetryInterval)) {
    try {
      return run_fleet_query<PullUsage>(call, [](Engine& engine, const auto& callback) {
        engine.get_pull_usage().collect_usage(callback);
      });
    } catch (const Error&) {
      if (std::chrono::steady_clock::now() >= deadline) throw;
    }
  }
}

HttpResponse verify_shard(const ApiCall& call) {
  const ShardEntry shard = get_named_shard(call);
  if (!is_shard_intact(get_store(call), shard))
    throw Error(ErrorCode::kNotFound, "the archive has lost the data of shard '{}': put it again",
                shard.object);
  call.confirm_mirrored_shards({shard.object});  // The client then skips its put.
  return make_shard_listing({}, select_payloads(get_store(call), {shard}));
}

HttpResponse list_deleted_shards(const ApiCall& call) {
  const std::string prefix = get_parameter(call.query, "prefix");
  const std::string object = get_parameter(call.query, "name");
  std::vector<ShardEntry> shards;
  std::vector<WallTime> deletion_times;
  ObjectStore& store = get_store(call);
  std::set<std::string> tombstone_keys;  // delete_replaced_shards() repeats deletions.
  for (Retirement& deletion : list_shard_deletions(store)) {
    for (ShardEntry& shard : deletion.entries) {
      if (!shard.object.starts_with(prefix) || (!object.empty() && shard.object != object)) continue;
      if (!shard.version.empty() && !tombstone_keys.insert(format_tombstone_key(shard)).second) continue;
      shards.push_back(std::move(shard));
      deletion_times.push_back(deletion.deletion_time.value_or(WallTime()));
    }
  }
  return make_shard_listing({}, std::move(shards), std::move(deletion_times));
}

// `wait` limits only the time in which the archive cannot answer.
HttpResponse list_shards_in_orbit(const ApiCall& call) {
  constexpr Duration kMaximumCheckInterval = 100ms;
  check_parameter_names(call.query, {"prefix", "wait"});
  const std::string prefix = get_parameter(call.query, "prefix");
  validate_object_name(prefix + '*');
  Duration remaining = call.query.contains("wait") ? parse_parameter(call.query, "wait", parse_duration) : 3s;
  std::shared_ptr<const ShardListing> listing;
  for (Duration elapsed = 0s;;) {
    std::optional<Reason> wait_reason;
    call.node.run_on_engine([&](Engine& engine) {
      if (!listing) listing = engine.begin_shard_listing(prefix);
      if (!listing->is_complete) wait_reason = listing->wait_reason;
    });
    if (!wait_reason) break;
    const Duration interval = std::clamp<Duration>(elapsed / 8, 1ms, kMaximumCheckInterval);
    if (wait_reason->code != ReasonCode::kWaitingForReply) remaining -= interval;
    if (remaining < 0s || !call.request.is_connected())
      throw Error(ErrorCode::kUnavailable, "cannot list the shards now: {}", wait_reason->text);
    std::this_thread::sleep_for(interval);
    elapsed += interval;
  }
  return {.write_body = [listing](const ByteSink& sink) {
    const auto describe_element = [&](std::size_t index) {
      const ShardSummary& shard = listing->shards[index];
      JsonWriter element;
      element.add_field("object", listing->prefix + shard.name);
      element.add_field("size_bytes", shard.size_bytes);
      element.add_field("sha256", format_hex(shard.sha256));
      element.add_field("is_directory", shard.is_directory);
      return element;
    };
    JsonWriter().write_with_array("shards", listing->shards.size(), describe_element, sink);
  }};
}

struct KeptShardDeleted : std::exception {};

struct ShardPruning {
  std::vector<ShardEntry> expired_shards;
  std::set<std::string> damaged_names;
};

// Reads the shards that `rule` keeps, and removes the damaged ones from `shards`, so that they neither count
// nor expire.
void omit_damaged_shards(const ApiCall& call, const ShardRetentionRule& rule, std::vector<ShardEntry>& shards,
                         std::set<std::string>& damaged_names) {
  for (std::set<std::string> read_names; !select_expired_shards(shards, rule).empty();) {
    const std::vector<std::string> kept_names = list_newest_shards(shards, rule.kept_count);
    std::vector<std::string> names;
    std::ranges::copy_if(kept_names, std::back_inserter(names),
                         [&](const std::string& name) { return read_names.insert(name).second; });
    if (names.empty()) return;
    std::mutex mutex;
    std::set<std::string> unusable_names;
    const auto read_shard = [&](std::size_t index) {
      if (!call.request.is_connected()) throw Error(ErrorCode::kUnavailable, "the client disconnected");
      const std::optional<ShardEntry> shard = find_shard_entry(get_store(call), names[index]);
      if (shard && is_shard_intact(get_store(call), *shard)) return;
      const std::scoped_lock lock(mutex);
      unusable_names.insert(names[index]);
      if (shard) damaged_names.insert(names[index]);
    };
    run_parallel_jobs(names.size(), read_shard, kShardReadThreadCount);
    std::erase_if(shards, [&](const ShardEntry& shard) { return unusable_names.contains(shard.object); });
  }
}

// Appends the deleted shards to `pruning`; without deletion_time it only lists them. Returns false if
// another deletion has taken a shard that `rule` keeps, so that the selection must be repeated.
bool delete_expired_shards(const ApiCall& call, const std::string& prefix, const ShardRetentionRule& rule,
                           std::optional<WallTime> deletion_time, ShardPruning& pruning) {
  ObjectStore& store = get_store(call);
  std::vector<ShardEntry> shards = list_shards(store, prefix + '/');
  omit_damaged_shards(call, rule, shards, pruning.damaged_names);
  std::vector<BlockingJob> checks;
  const std::vector<std::string> kept_names = list_newest_shards(shards, rule.kept_count);
  checks.reserve(kept_names.size());
  for (const std::string& name : kept_names) {
    checks.emplace_back([&] {
      if (!find_shard_entry(store, name)) throw Error(ErrorCode::kNotFound, "shard '{}' is deleted", name);
    });
  }
  const auto confirm_kept_shards = [&] {
    try {
      store.run_jobs(checks);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      throw KeptShardDeleted();
    }
  };
  shards = select_expired_shards(std::move(shards), rule);
  const PullUsage usage = collect_pull_usage(call);
  std::erase_if(shards,
                [&](const ShardEntry& shard) { return usage.unresolved_pulls.contains(shard.object); });
  for (std::size_t index = 0; index < shards.size(); index += kShardsPerDeletion) {
    if (!call.request.is_connected()) throw Error(ErrorCode::kUnavailable, "the client disconnected");
    const std::span batch =
        std::span(shards).subspan(index, std::min(kShardsPerDeletion, shards.size() - index));
    try {
      if (deletion_time) {
        call.check_mirror();
        if (index == 0)
          call.confirm_mirrored_shards(kept_names);  // The mirror lacks one whose put has failed.
        call.get_published_files().delete_shards(
            {{batch.begin(), batch.end()}, deletion_time, rule.kept_count > 0 ? prefix + '/' : ""},
            [&] { return read_shard_usage(get_store(call), usage, UsageScope::kCurrent); },
            confirm_kept_shards);
      }
    } catch (const KeptShardDeleted&) {
      return false;
    }
    std::ranges::copy(batch, std::back_inserter(pruning.expired_shards));
    const auto names = std::views::transform(batch, &ShardEntry::object);
    if (deletion_time) call.confirm_mirrored_shards({names.begin(), names.end()});
  }
  return true;
}

// A backup keeps a shard that was deleted in favor of a successor until it has one. A rule that keeps no
// shard therefore deletes those again, without that condition.
void delete_replaced_shards(const ApiCall& call, const std::string& prefix, const ShardRetentionRule& rule,
                            WallTime deletion_time) {
  ObjectStore& store = get_store(call);
  const std::vector<std::string> keys = store.list_descendants(kShardDeletionsKey, 1);
  std::vector<Retirement> deletions(keys.size());
  std::vector<BlockingJob> jobs;
  jobs.reserve(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    jobs.emplace_back([&, index] {
      deletions[index] = load_intact_record<Retirement>(store, keys[index]).value_or(Retirement());
    });
  }
  store.run_jobs(jobs);
  std::set<std::string> tombstone_keys;  // Of the shards that need no further record.
  for (const Retirement& deletion : deletions) {
    if (!deletion.successor_prefix.empty()) continue;
    for (const ShardEntry& shard : deletion.entries) tombstone_keys.insert(format_tombstone_key(shard));
  }
  std::vector<ShardEntry> shards;
  for (const Retirement& deletion : deletions) {
    std::ranges::copy_if(deletion.entries, std::back_inserter(shards), [&](const ShardEntry& shard) {
      return shard.object.starts_with(prefix + '/') &&
             tombstone_keys.insert(format_tombstone_key(shard)).second;
    });
  }
  shards = select_expired_shards(std::move(shards), rule);
  if (shards.empty()) return;
  const PullUsage usage = collect_pull_usage(call);
  for (std::size_t index = 0; index < shards.size(); index += kShardsPerDeletion) {
    const std::span batch =
        std::span(shards).subspan(index, std::min(kShardsPerDeletion, shards.size() - index));
    call.check_mirror();
    call.get_published_files().delete_shards({{batch.begin(), batch.end()}, deletion_time}, [&] {
      return read_shard_usage(store, usage, UsageScope::kCurrent);
    });
  }
}

}  // namespace

HttpResponse put_shard(const ApiCall& call) {
  ShardUpload upload{.object = get_required_parameter(call.query, "name"),
                     .is_directory = get_boolean_parameter(call.query, "directory"),
                     .may_inline = true,
                     .may_replace = call.token.role == TokenRole::kAdmin};
  validate_object_name(upload.object);
  if (upload.object.starts_with(kRestorePrefix))
    throw Error(ErrorCode::kInvalidArgument, "name='{}' is invalid: names below {} are reserved for restores",
                upload.object, kRestorePrefix);
  if (parse_restore_request(upload.object))
    throw Error(ErrorCode::kInvalidArgument, "name='{}' is invalid: groups/GROUP/STEP/RANK names a restore",
                upload.object);
  if (call.request.body_bytes > kMaximumPayloadBytes) {
    throw Error(ErrorCode::kInvalidArgument, "size_bytes={} exceeds the limit of {} bytes for a shard",
                *call.request.body_bytes, kMaximumPayloadBytes);
  }
  upload.size_bytes = call.request.body_bytes;
  get_store(call);  // It explains a request to another role.
  call.check_mirror();
  // A clock that is behind must not make the shard old.
  call.node.run_on_engine([&](Engine& engine) {
    upload.time = call.node.get_loop().get_wall_time() +
                  std::max<Duration>(engine.get_deletion_clearance().clock_offset.value_or(0s), 0s);
  });
  UploadPermit permit(call.request);
  upload.source = std::bind_front(&UploadPermit::read_body, &permit, call.request.read_body);
  if (upload.is_directory) upload.source = validate_tar_stream(std::move(upload.source));
  upload.thread_count = permit.get_thread_count();
  try {
    const Content content = call.node.get_archive().put_shard(upload);
    call.confirm_mirrored_shards({upload.object});
    return make_json_response(describe_shard({upload.object, content, upload.time}));
  } catch (const Error& error) {
    if (upload.may_replace || error.get_code() != ErrorCode::kAlreadyExists) throw;
    throw ForbiddenError(fmt::format("{}: token '{}' has the role {}, but replacing a shard needs admin",
                                     error.what(), call.token.name, to_string(call.token.role)));
  }
}

HttpResponse show_shards(const ApiCall& call) {
  if (call.node.get_self().role == Role::kOrbital) return list_shards_in_orbit(call);
  if (get_boolean_parameter(call.query, "deleted")) return list_deleted_shards(call);
  if (get_boolean_parameter(call.query, "verify")) return verify_shard(call);
  std::vector<ShardEntry> shards = call.query.contains("name")
                                       ? std::vector{get_named_shard(call)}
                                       : list_shards(get_store(call), get_parameter(call.query, "prefix"));
  return make_shard_listing({}, select_payloads(get_store(call), std::move(shards)));
}

HttpResponse download_shard(const ApiCall& call) {
  const ShardEntry shard = get_named_shard(call);
  return make_content_response(call.request, shard.content,
                               [&store = get_store(call), shard](Range range, const ByteSink& sink) {
                                 read_shard_file(store, shard.content, range, sink, shard.object);
                               });
}

HttpResponse delete_shard(const ApiCall& call) {
  const ShardEntry shard = get_named_shard(call, /*is_for_deletion=*/true);
  call.wait_until_caught_up();
  const PullUsage usage = collect_pull_usage(call);
  if (const auto& pulls = usage.unresolved_pulls; pulls.contains(shard.object)) {
    throw Error(ErrorCode::kAlreadyExists, "pull {} has yet to read shard '{}': wait for it, or abandon it",
                to_string(pulls.at(shard.object)), shard.object);
  }
  call.check_mirror();
  call.get_published_files().delete_shards({{shard}, std::chrono::system_clock::now()}, [&] {
    return read_shard_usage(get_store(call), usage, UsageScope::kCurrent);
  });
  call.confirm_mirrored_shards({shard.object});
  return make_json_response(describe_shard(shard));
}

HttpResponse prune_shards(const ApiCall& call) {
  if (!call.query.contains("keep") && !call.query.contains("older_than"))
    throw Error(ErrorCode::kInvalidArgument, "a retention rule needs keep, older_than or both");
  std::string prefix = get_required_parameter(call.query, "prefix");
  if (prefix.ends_with('/')) prefix.pop_back();
  validate_object_name(prefix);
  const WallTime time = std::chrono::system_clock::now();
  ShardRetentionRule rule{get_integer_parameter(call.query, "keep", RetentionRule().kept_count)};
  rule.put_before = call.find_expiry_cutoff();
  const bool is_dry_run = get_boolean_parameter(call.query, "dry_run");

  call.wait_until_caught_up();
  ShardPruning pruning;
  std::vector<ShardEntry>& shards = pruning.expired_shards;
  try {
    while (!delete_expired_shards(call, prefix, rule, is_dry_run ? std::nullopt : std::optional(time),
                                  pruning)) {
    }
    if (!is_dry_run && rule.kept_count == 0) delete_replaced_shards(call, prefix, rule, time);
    if (!is_dry_run) call.confirm_mirrored_shard_deletions(prefix + "/");
  } catch (const Error& error) {
    std::vector<std::string> names;
    std::ranges::transform(shards, std::back_inserter(names), &ShardEntry::object);
    throw explain_partial_deletion(error, names, is_dry_run ? 0 : names.size());
  }
  Json damaged_shards = Json::array();
  for (const std::string& name : pruning.damaged_names)
    damaged_shards.push_back({{"path", "shards/" + name}, {"reason", "its data is damaged or lost"}});
  std::uint64_t size_bytes = 0;
  for (const ShardEntry& shard : shards) size_bytes += shard.content.size_bytes;
  JsonWriter document;
  document.add_field("dry_run", is_dry_run);
  document.add_field("shard_count", shards.size());
  document.add_field("size_bytes", size_bytes);
  document.add_field("damaged_count", damaged_shards.size());
  document.add_field("damaged_files", damaged_shards);
  return make_shard_listing(std::move(document), std::move(shards));
}

}  // namespace obt
