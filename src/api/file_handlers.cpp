// Requests for published files: pushes on an archive node, the inbox on an orbital node.
#include <future>
#include <thread>

#include "api/fleet_queries.h"
#include "api/latest_selection.h"
#include "archive/backup/transfer_state_copy.h"
#include "archive/files/catalog_indexer.h"
#include "archive/files/directory_members.h"
#include "archive/publication/base_store.h"
#include "archive/publication/payload_file.h"
#include "archive/recovery/archive_identity.h"
#include "archive/status/status_text.h"
#include "base/core/deferred_error.h"

namespace obt {
namespace {

constexpr Duration kRefreshTimeout = 10s;

enum class ListedState { kVisible, kRecovered, kDeleted, kReappeared };
constexpr std::array<std::string_view, 4> kListedStateNames = {"visible", "recovered", "deleted",
                                                               "reappeared"};

// The direction of the transfers that end at this node.
Direction get_inbound_direction(const NodeConfig& node) {
  if (node.role == Role::kStation) {
    throw Error(ErrorCode::kInvalidArgument,
                "station {} has no visible files: call an archive node or an orbital node", node.name);
  }
  return node.role == Role::kArchive ? Direction::kPush : Direction::kPull;
}

TransferStatus get_published_transfer(const ApiCall& call) {
  TransferStatus status = call.get_transfer();
  if (is_unmirrored(status))
    throw Error(ErrorCode::kNotFound, "transfer {} is queued, not visible: {}", call.id_text,
                status.reason.text);
  if (is_delivered_prefix(status))
    throw Error(ErrorCode::kNotFound, "transfer {} is a prefix, which has no file; name one of its shards",
                call.id_text);
  if (status.path.empty()) {
    throw Error(ErrorCode::kNotFound, "transfer {} is {}, not visible", call.id_text,
                to_string(status.state));
  }
  if (status.direction != get_inbound_direction(call.node.get_self())) {
    throw Error(ErrorCode::kInvalidArgument, "transfer {} is a {}: call {} for its content", call.id_text,
                to_string(status.direction),
                status.direction == Direction::kPush ? "an archive node" : "its orbital node");
  }
  return status;
}

TransferStatus get_existing_file(const ApiCall& call) {
  TransferStatus file = get_published_transfer(call);
  call.get_published_files().mark_absent_files({&file, 1});
  if (!file.is_deleted) return file;
  throw Error(ErrorCode::kNotFound, "{} {}", file.path,
              file.is_missing ? "is missing from the store" : "was deleted");
}

// A push that cannot be published in order may be the only copy of its file.
std::function<void(const ByteSink&)> create_failed_push_reader(const ApiCall& call,
                                                               const TransferStatus& status) {
  const auto reader =
      call.node.call_engine<std::shared_ptr<PayloadReader>>([&](Engine& engine, const auto& callback) {
        callback(engine.open_payload(status.id, *status.content));
      });
  RangeReader read_base;
  if (status.content->base) {
    BaseDamage damage;
    read_base = BaseStore(*call.node.get_archive().get_object_store(),
                          "objects/" + call.get_name_lookup()(status.orbital_node), status.stream)
                    .open_base(*status.content->base, damage);
    if (!read_base)
      throw Error(ErrorCode::kNotFound, "transfer {} cannot be decoded: {}", call.id_text,
                  status.reason.text);
  }
  return [reader, read_base, content = *status.content](const ByteSink& sink) {
    read_payload_as_file(reader, content, read_base, sink);
  };
}

ListedState parse_listed_state(const ApiCall& call) {
  return call.query.contains("state")
             ? parse_parameter(call.query, "state", parse_enum<ListedState, kListedStateNames>)
             : ListedState::kVisible;
}

// A listing needs only the publication logs that it covers, so it does not wait for the others.
void wait_for_listed_logs(const ApiCall& call) {
  const std::string name = to_lower_case(get_parameter(call.query, "node"));
  call.wait_until_caught_up(/*ends_if_store_is_full=*/false, name.empty()
                                                                 ? &NodeSnapshot::lists_all_files
                                                                 : &NodeSnapshot::can_list_node_files);
  const NodeSnapshot snapshot = call.get_snapshot();
  if (name.empty() || !snapshot.can_list_node_files || snapshot.lists_all_files) return;
  const std::shared_ptr<ObjectStore> store = call.node.open_file_store();
  for (const std::string& log_name : store->list_children(kPublicationLogsKey)) {
    if (to_lower_case(log_name) == name) index_new_records(call.node.get_catalog(), *store, log_name);
  }
  call.get_published_files().apply_new_deletions();
}

CatalogQuery parse_file_query(const ApiCall& call) {
  const Direction direction = get_inbound_direction(call.node.get_self());
  CatalogQuery query = call.get_page_query();
  query.direction = direction;
  if (direction == Direction::kPush)
    query.node_name =
        call.get_published_files().resolve_node_spelling(get_parameter(call.query, "node"), query.node_name);
  const ListedState state = parse_listed_state(call);
  query.states = {state == ListedState::kRecovered ? TransferState::kRecovered : TransferState::kVisible};
  query.is_deleted = state == ListedState::kDeleted;
  return query;
}

// Another gateway's notice of a publication can be late or lost. Throws kUnavailable after a timeout.
void read_other_gateways_records(const ApiCall& call, const CatalogQuery& query) {
  const auto has_other_gateways = [](const ClusterConfig& cluster) {
    return cluster.list_nodes(Role::kArchive).size() > 1;
  };
  if (query.direction != Direction::kPush || !call.node.read_cluster(has_other_gateways)) return;
  std::map<std::string, std::uint64_t> log_ends;
  call.node.run_on_engine([&](Engine& engine) { log_ends = engine.list_log_ends(); });
  const std::shared_ptr<ObjectStore> store = call.node.open_file_store();
  // These logs are of nodes that this gateway does not own, or of names that it lacks during a rolling
  // rename.
  if (!log_ends.contains(query.node_name)) {
    for (const std::string& name : store->list_children(kPublicationLogsKey)) {
      if ((query.node_name.empty() || name == query.node_name) && !log_ends.contains(name) &&
          is_log_key(format_log_key(Direction::kPush, name)))
        log_ends[name] = read_indexed_end(call.node.get_catalog(), *store, name);
    }
  }
  std::mutex mutex;
  std::vector<std::string> outdated_names;
  std::vector<BlockingJob> jobs;
  for (const auto& log : log_ends) {
    if (!query.node_name.empty() && query.node_name != log.first) continue;
    jobs.emplace_back([&] {
      const RecordLog records(*store, format_log_key(Direction::kPush, log.first));
      if (!store->read_record(records.format_key(log.second))) return;
      const std::scoped_lock lock(mutex);
      outdated_names.push_back(log.first);
    });
  }
  store->run_jobs(jobs);
  std::vector<std::future<void>> refreshes;
  for (const std::string& name : outdated_names) {
    const auto promise = std::make_shared<std::promise<void>>();
    refreshes.push_back(promise->get_future());
    call.node.run_on_engine(
        [&](Engine& engine) { engine.refresh_catalog(name, [promise] { promise->set_value(); }); });
  }
  const auto deadline = std::chrono::steady_clock::now() + kRefreshTimeout;
  for (const std::future<void>& refresh : refreshes) {
    if (refresh.wait_until(deadline) != std::future_status::ready) {
      throw Error(ErrorCode::kUnavailable, "node {} has not yet read what other archive nodes have published",
                  call.node.get_self().name);
    }
  }
}

// Returns why the catalog may lack the newest files, or an empty string.
std::string refresh_catalog(const ApiCall& call, const CatalogQuery& query) {
  try {
    read_other_gateways_records(call, query);
  } catch (const Error& error) {
    return error.what();
  }
  for (const auto deadline = std::chrono::steady_clock::now() + kRefreshTimeout;
       !call.node.get_catalog().wait_until_durable();) {
    if (get_parameter(call.query, "sequence") != "latest")
      break;  // Other listings include unwritten statuses.
    if (std::chrono::steady_clock::now() >= deadline)
      return fmt::format("node {} cannot commit its newest outcomes", call.node.get_self().name);
  }
  return "";
}

HttpResponse make_file_listing(const ApiCall& call, JsonWriter document, std::vector<TransferStatus> files) {
  std::erase_if(files, [](const TransferStatus& file) { return is_supply_stream(file.stream); });
  call.erase_uncovered_transfers(files);
  std::ranges::sort(files, {}, [](const TransferStatus& file) {
    return std::tie(file.node_name, file.stream, file.sequence);
  });
  return make_listing_response(
      std::move(document), "files", std::move(files),
      [get_node_name = call.get_name_lookup(), token = call.token](const TransferStatus& status) {
        return describe_transfer(status, get_node_name, token);
      });
}

// A new gateway takes minutes to index a large archive.
std::optional<HttpResponse> list_files_during_indexing(const ApiCall& call) {
  if (call.node.get_self().role != Role::kArchive || call.query.contains("node") ||
      call.query.contains("sequence") || parse_listed_state(call) == ListedState::kReappeared)
    return std::nullopt;
  constexpr Duration kRetryInterval = 200ms;  // Its contacts may have yet to open.
  for (int attempt = 0; attempt < 10; ++attempt, std::this_thread::sleep_for(kRetryInterval)) {
    if (const NodeSnapshot snapshot = call.get_snapshot();
        snapshot.lists_all_files || !snapshot.store_error.empty())
      break;
    std::optional<StatusPage> page = list_files_of_other_gateways(call, parse_file_query(call));
    if (!page) continue;
    JsonWriter document = ApiCall::describe_paging(*page);
    document.add_field("absent_count", page->absent_count);
    return make_file_listing(call, std::move(document), std::move(page->statuses));
  }
  return std::nullopt;
}

HttpResponse list_files_with_retries(const ApiCall& call, int attempt_count) {
  const Catalog& catalog = call.node.get_catalog();
  const std::uint64_t rebuild_count = catalog.get_rebuild_count();
  wait_for_listed_logs(call);
  CatalogQuery query = parse_file_query(call);
  std::string store_error = call.get_snapshot().store_error;
  FilePage page;
  try {
    if (get_parameter(call.query, "sequence") == "latest") {
      select_latest_files(call, [&] {
        if (const std::string cause = refresh_catalog(call, query); !cause.empty())
          throw Error(ErrorCode::kUnavailable, "cannot determine the latest file: {}", cause);
        page.statuses = call.get_published_files().list_latest_files(query);
        return page.statuses;
      });
    } else {
      query.sequence = get_integer_parameter<std::uint64_t>(call.query, "sequence", 0);
      if (query.sequence == 0 && call.query.contains("sequence"))
        throw Error(ErrorCode::kInvalidArgument, "sequence=0 is invalid: sequence numbers start at 1");
      if (store_error.empty()) store_error = refresh_catalog(call, query);
      if (parse_listed_state(call) == ListedState::kReappeared) {
        if (store_error.empty()) page = call.get_published_files().list_reappeared_files(query);
      } else {
        page = store_error.empty() ? call.get_published_files().list_files(query)
                                   : FilePage{catalog.list_statuses(query)};
      }
    }
  } catch (const Error&) {
    if (catalog.get_rebuild_count() == rebuild_count) throw;
  }
  // The query has found damage, and was answered before the new catalog was complete.
  if (catalog.get_rebuild_count() != rebuild_count) {
    if (attempt_count == 1) catalog.check_rebuild_count(rebuild_count);
    return list_files_with_retries(call, attempt_count - 1);
  }
  JsonWriter document = ApiCall::describe_paging(page);
  document.add_field("absent_count", page.absent_count);
  if (!store_error.empty())
    document.add_field("warning", "the listing was not checked against the store: " + store_error);
  return make_file_listing(call, std::move(document), std::move(page.statuses));
}

bool can_write_catalog(const Catalog& catalog) {
  try {
    catalog.list_files({}, /*before_sequence=*/0, /*limit=*/0, Catalog::Freshness::kCurrent);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void require_connection(const ApiCall& call) {
  if (!call.request.is_connected()) throw Error(ErrorCode::kUnavailable, "the client disconnected");
}

// It does not wait for the journal, because a deletion must work on a full disk.
void record_inbox_deletions(const ApiCall& call, std::span<const TransferStatus> files) {
  if (!files.empty() && files.front().direction == Direction::kPull)
    call.node.run_on_engine([&](Engine& engine) { engine.get_catalog().record_inbox_deletions(files); });
}

// A file that a restore or a promotion has lost is absent too, but a satellite may still send it again. Only
// a gateway that has compared the logs of the store's epoch can tell them apart.
void visit_deliberately_vanished_files(const ApiCall& call, const CatalogQuery& query,
                                       const ExpiredFileVisitor& visitor) {
  const PublishedFiles published_files = call.get_published_files();
  if (query.direction != Direction::kPush)
    return published_files.visit_vanished_files(query, [&](const auto& files) { visitor(files, {}); });
  const std::shared_ptr<ObjectStore> store = call.node.open_file_store();
  const std::uint64_t epoch = store->find_log_registry()->get_epoch()->number;
  call.wait_until_caught_up();
  const Catalog& catalog = call.node.get_catalog();
  const auto confirm_epoch = [&] {
    if (read_epoch_number(*store) != epoch)
      throw Error(ErrorCode::kUnavailable, "the archive has begun a new epoch: repeat the command");
  };
  published_files.visit_vanished_files(query, [&](std::vector<TransferStatus> files) {
    // The database may be behind the catalog's memory.
    std::erase_if(files, [&](const TransferStatus& file) {
      return catalog.find_status(file.id).value_or(file).is_missing;
    });
    if (!files.empty()) visitor(std::move(files), {confirm_epoch});
  });
}

}  // namespace

HttpResponse list_files(const ApiCall& call) {
  if (std::optional<HttpResponse> response = list_files_during_indexing(call)) return *std::move(response);
  return list_files_with_retries(call, /*attempt_count=*/2);
}

HttpResponse download_content(const ApiCall& call) {
  const TransferStatus status = call.get_transfer();
  if (status.state == TransferState::kFailed && status.direction == Direction::kPush && status.content) {
    return {.content_type = "application/octet-stream",
            .write_body = create_failed_push_reader(call, status)};
  }
  const TransferStatus file = get_existing_file(call);
  return make_content_response(call.request, *file.content,
                               std::bind_front(&PublishedFiles::read_file, call.get_published_files(), file));
}

HttpResponse list_members(const ApiCall& call) {
  const TransferStatus file = get_existing_file(call);
  if (!file.content->is_directory)
    throw Error(ErrorCode::kInvalidArgument, "{} is no directory, so it has no members", file.path);
  const std::shared_ptr<ObjectStore> store = call.node.open_file_store();
  const std::vector<MemberSpan> spans =
      decode_member_spans(file.content->member_checksums, file.content->size_bytes);
  const auto describe_member = [&](const std::string& name, const TarMember& member) {
    JsonWriter document;
    document.add_field("name", name);
    document.add_field("is_directory", member.is_directory);
    document.add_field("is_executable", member.is_executable);
    document.add_field("size_bytes", member.size_bytes);
    document.add_field("offset", member.offset);
    const auto span = std::ranges::find_if(spans, [&](const MemberSpan& candidate) {
      return candidate.range.begin < member.offset &&
             member.offset + member.size_bytes <= candidate.range.end;
    });
    if (span != spans.end()) {
      document.add_field("span", Json{{"begin", span->range.begin},
                                      {"end", span->range.end},
                                      {"begin_crc64", fmt::format("{:016x}", span->begin_crc)},
                                      {"end_crc64", fmt::format("{:016x}", span->end_crc)}});
    }
    return document;
  };
  std::vector<JsonWriter> members;
  if (const std::string name = get_parameter(call.query, "name"); name.empty()) {
    for (const auto& [path, member] : list_directory_members(*store, describe_object(file), *file.content))
      members.push_back(describe_member(path, member));
  } else if (const auto member = find_directory_member(*store, describe_object(file), *file.content, name)) {
    members.push_back(describe_member(name, *member));
  } else {
    throw Error(ErrorCode::kNotFound, "{} has no member '{}'; `obt ls {} --members` lists them", file.path,
                name, call.id_text);
  }
  JsonWriter document;
  document.add_field("members", members);
  return make_json_response(document);
}

HttpResponse verify_content(const ApiCall& call) {
  const TransferStatus file = get_existing_file(call);
  const std::string problem = call.get_published_files().verify_file(file, [&] { require_connection(call); });
  if (!problem.empty()) get_existing_file(call);  // Throws if the file was deleted during the read.
  return make_json_response({{"id", file.id},
                             {"path", file.path},
                             {"sha256", format_hex(file.content->sha256)},
                             {"ok", problem.empty()},
                             {"reason", problem}});
}

HttpResponse delete_file(const ApiCall& call) {
  TransferStatus file = get_published_transfer(call);
  // The indexer checks for returned files only every few seconds, but a listing may already have this one.
  if (file.is_missing && !file.is_deleted && confirm_returned_file(*call.node.open_file_store(), file)) {
    file = copy_with_missing_flag(std::move(file), false);
    call.node.run_on_engine([&](Engine& engine) { engine.get_catalog().amend_status(file); });
  }
  return delete_published_file(call, file);
}

HttpResponse delete_published_file(const ApiCall& call, const TransferStatus& file) {
  call.check_mirror();
  call.node.get_catalog().wait_until_durable();
  const bool has_reappeared =
      (file.is_deleted || file.is_missing) && file.direction == Direction::kPush &&
      call.node.open_file_store()->find_absent_objects({format_file_key(file)}).empty() &&
      call.get_published_files().list_other_pushes_at_path(file).empty();
  // The deletion of a missing file removes no object, so that object would stay without being listed.
  if (has_reappeared && !file.is_deleted) {
    throw Error(ErrorCode::kAlreadyExists,
                "{} has returned, and will be visible once its SHA-256 matches; if it is an incomplete copy, "
                "remove it from the store first",
                file.path);
  }
  // A repeated deletion of a push removes what the first left: a reappeared file, or the backups' copies of a
  // vanished one.
  if (!file.is_deleted || has_reappeared || (file.direction == Direction::kPush && !file.is_missing)) {
    call.get_published_files().delete_files({&file, 1});
    record_inbox_deletions(call, {&file, 1});
  }
  call.confirm_mirrored_deletions();
  JsonWriter document = describe_transfer(call.get_transfer(), call.get_name_lookup(), call.token);
  if (const auto pushes = call.get_published_files().list_other_pushes_at_path(file); !pushes.empty())
    document.add_field("path_shared_with", pushes.front().id);
  return make_json_response(document);
}

HttpResponse prune_files(const ApiCall& call) {
  const bool selects_vanished = get_boolean_parameter(call.query, "vanished");
  if ((call.query.contains("keep") || call.query.contains("older_than")) == selects_vanished)
    throw Error(ErrorCode::kInvalidArgument,
                "a retention rule needs keep, older_than or both; or vanished alone");
  const std::string group = get_parameter(call.query, "group");
  const auto step =
      call.query.contains("step") ? std::optional(parse_step_parameter(call.query)) : std::nullopt;
  if (group.empty() ? step.has_value() : selects_vanished || call.node.get_self().role != Role::kArchive)
    throw Error(ErrorCode::kInvalidArgument,
                "step needs group, which needs an archive node and excludes vanished");
  RetentionRule rule;
  rule.kept_count = get_integer_parameter(call.query, "keep", rule.kept_count);
  rule.published_before = call.find_expiry_cutoff();
  const bool is_dry_run = get_boolean_parameter(call.query, "dry_run");
  if (!is_dry_run) call.check_mirror();
  const std::uint64_t rebuild_count = call.node.get_catalog().get_rebuild_count();
  call.wait_until_caught_up(/*ends_if_store_is_full=*/!selects_vanished);
  const CatalogQuery query = parse_file_query(call);
  if (!is_dry_run) {
    call.wait_for_current_store(selects_vanished ? &DeletionClearance::store_doubt
                                                 : &DeletionClearance::severe_store_doubt);
  }
  // It must work on a full disk too, and an outdated catalog makes it keep more files, never fewer.
  refresh_catalog(call, query);
  const PublishedFiles published_files = call.get_published_files();
  std::vector<TransferStatus> listed_files;
  std::uint64_t file_count = 0;
  std::uint64_t size_bytes = 0;
  DeferredError deletion_error;
  // NOLINTNEXTLINE(performance-unnecessary-value-param): it changes and moves the files.
  const auto delete_batch = [&](std::vector<TransferStatus> files, const DeletionCondition& condition) {
    require_connection(call);
    call.node.get_catalog().check_rebuild_count(rebuild_count);
    if (!is_dry_run) {
      const bool is_finished = deletion_error.run_step([&] {
        published_files.delete_unpulled_files(
            files, selects_vanished ? DeletionKind::kVanished : DeletionKind::kRemoval, condition);
        record_inbox_deletions(call, files);
      });
      std::erase_if(files, [&](const TransferStatus& file) {
        return !is_finished && !call.node.get_catalog().has_deletion(file.id);
      });
    }
    std::set<std::string> keys;  // Two pushes can share one file.
    for (TransferStatus& file : files) {
      file.is_deleted = !is_dry_run;
      if (keys.insert(format_file_key(file)).second) size_bytes += file.content->size_bytes;
      if (++file_count <= kDefaultPageSize) listed_files.push_back(std::move(file));
    }
  };
  Json damaged_files = Json::array();
  std::uint64_t damaged_count = 0;
  const auto report_damage = [&](const TransferStatus& file, const std::string& reason) {
    if (++damaged_count <= kDefaultPageSize)
      damaged_files.push_back({{"id", file.id}, {"path", file.path}, {"reason", reason}});
  };
  const auto delete_selected_files = [&] {
    if (selects_vanished) return visit_deliberately_vanished_files(call, query, delete_batch);
    const RetentionOptions options{.check_cancellation = [&] { require_connection(call); },
                                   .report_damage = report_damage,
                                   .thread_count = kRetentionThreadCount};
    const bool was_catalog_full = !can_write_catalog(call.node.get_catalog());
    const auto delete_expired_files = [&] {
      group.empty() ? visit_expired_files(published_files, query, rule, delete_batch, options)
                    : visit_expired_members(published_files, group, step, query, rule, delete_batch, options);
    };
    delete_expired_files();
    if (was_catalog_full && file_count > 0 && !is_dry_run) {  // It now has the space for its newest files.
      damaged_files.clear();
      damaged_count = 0;
      delete_expired_files();
    }
  };
  try {
    delete_selected_files();
    deletion_error.throw_if_set();
    if (!is_dry_run) call.confirm_mirrored_deletions();
    call.node.get_catalog().check_rebuild_count(rebuild_count);
  } catch (const Error& error) {
    std::vector<std::string> paths;
    std::ranges::transform(listed_files, std::back_inserter(paths), &TransferStatus::path);
    throw explain_partial_deletion(error, paths, is_dry_run ? 0 : file_count);
  }
  JsonWriter document;
  if (rule.published_before) document.add_field("published_before", rule.published_before);
  document.add_field("dry_run", is_dry_run);
  document.add_field("file_count", file_count);
  document.add_field("size_bytes", size_bytes);
  document.add_field("damaged_count", damaged_count);
  document.add_field("damaged_files", damaged_files);
  return make_file_listing(call, std::move(document), std::move(listed_files));
}

HttpResponse abandon_lost_files(const ApiCall& call) {
  if (call.node.get_self().role != Role::kArchive)
    throw Error(ErrorCode::kInvalidArgument, "abandon --lost requires an archive node");
  const bool is_dry_run = get_boolean_parameter(call.query, "dry_run");
  call.wait_until_caught_up();
  call.node.get_catalog().wait_until_durable();
  const PublishedFiles published_files = call.get_published_files();
  std::vector<TransferStatus> listed_files;
  std::uint64_t file_count = 0;
  published_files.visit_lost_files([&](const std::vector<TransferStatus>& files) {
    require_connection(call);
    if (!is_dry_run) {
      call.check_mirror();
      call.require_no_mirrored_copy(files);
      published_files.delete_files(files);
    }
    for (const TransferStatus& file : files) {
      if (++file_count <= kDefaultPageSize) listed_files.emplace_back(file).is_deleted = !is_dry_run;
    }
  });
  if (!is_dry_run) call.confirm_mirrored_deletions();  // Also those of an earlier call that has failed.
  JsonWriter document;
  document.add_field("dry_run", is_dry_run);
  document.add_field("file_count", file_count);
  return make_file_listing(call, std::move(document), std::move(listed_files));
}

HttpResponse accept_store(const ApiCall& call) {
  call.require_no_better_mirror();
  const auto error = call.node.call_engine<std::optional<Error>>(
      [](Engine& engine, const auto& callback) { engine.accept_store(callback); });
  if (error) throw Error(*error);
  remove_damaged_records(*call.node.get_archive().get_object_store());
  return make_json_response({{"store", call.node.read_cluster([](const ClusterConfig& cluster) {
                                return cluster.archive.store;
                              })}});
}

}  // namespace obt
