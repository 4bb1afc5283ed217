#include "roles/gateway/pull/pull_usage.h"

#include "archive/shards/pulled_bases.h"
#include "custody/ledger/custody_policy.h"

namespace obt {
namespace {

constexpr std::size_t kSearchedPullCount = 64;

template <typename T>
void append_items(std::vector<T>& items, std::vector<T>& others) {
  std::ranges::move(others, std::back_inserter(items));
}

// A node offers the last checkpoint that it has pulled in a stream as the base of that stream's next pull.
// unresolved_streams has pairs of a node's name and a stream.
void add_possible_bases(const Catalog& catalog, std::span<const std::string> node_names,
                        const std::set<std::pair<std::string, std::string>>& unresolved_streams,
                        PullUsage& usage) {
  for (const std::string& name : node_names) {
    for (const CatalogStream& stream :
         catalog.list_streams({.node_name = name, .direction = Direction::kPull})) {
      for (const TransferStatus& pull : catalog.list_files(stream, UINT64_MAX, kSearchedPullCount)) {
        if (!pull.content || !pull.content->can_be_base) continue;
        usage.possible_bases.push_back({pull.name, pull.content->sha256});
        if (unresolved_streams.contains({name, stream.name}))
          usage.file_digests.push_back(pull.content->sha256);
        break;
      }
    }
  }
}

void merge_usage(PullUsage& total, PullUsage part) {
  append_items(total.file_digests, part.file_digests);
  append_items(total.payload_digests, part.payload_digests);
  append_items(total.unresolved_objects, part.unresolved_objects);
  append_items(total.possible_bases, part.possible_bases);
  append_items(total.data_sets, part.data_sets);
  total.unresolved_pulls.merge(part.unresolved_pulls);
  for (const auto& [key, position] : part.positions) {
    LogPosition& known = total.positions.try_emplace(key, position).first->second;
    if (Receipt{key, position}.is_newer_than({key, known})) known = position;
  }
  if (part.unheard_node == kNoNode || part.disk_creation_time <= total.disk_creation_time) return;
  total.unheard_node = part.unheard_node;
  total.disk_creation_time = part.disk_creation_time;
}

}  // namespace

void PullUsageSurvey::collect_usage(const FleetReader::Callback<PullUsage>& callback) {
  fleet_.query_all_gateways<PullUsageQuery>({}, [callback](FleetReader::Results<PullUsageQuery> results) {
    PullUsage usage;
    for (auto& [gateway, result] : results) {
      if (result.error) return callback({{}, result.error});
      merge_usage(usage, std::move(result.reply));
    }
    callback({std::move(usage)});
  });
}

void PullUsageSurvey::handle_query(const PullUsageQuery& query,
                                   const ReplyHandler<PullUsageQuery>& send_reply) const {
  std::vector<std::string> node_names;
  for (const NodeId node : query.assignment.nodes) {
    node_names.push_back(context_.get_name(node));
    if (pulls_.has_history(node)) continue;
    return send_reply({{},
                       Error(ErrorCode::kUnavailable, "{} is still reading the pull log of {}",
                             context_.get_name(context_.self), node_names.back())});
  }
  // A former owner can keep a node loaded, but gets none of its reports.
  std::vector<NodeId> followed_nodes = pulls_.list_loaded_nodes();
  std::erase_if(followed_nodes, [this](NodeId node) {
    return peers_.select_gateway(node) != context_.self &&
           !peers_.is_designated_follower(context_.self, node);
  });
  const auto usage =
      std::make_shared<PullUsage>(PullUsage{.positions = pulls_.get_log_positions(),
                                            .unheard_node = new_disk_.find_unheard_node(followed_nodes),
                                            .disk_creation_time = new_disk_.get_creation_time()});
  for (const auto& data_set : pulls_.list_data_sets()) usage->data_sets.push_back(*data_set);
  const bool is_restored =
      std::ranges::any_of(usage->positions, [](const auto& item) { return item.second.epoch > 0; });
  ShardUsage needed;
  std::set<std::pair<std::string, std::string>> unresolved_streams;
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (entry.direction != Direction::kPull) continue;
    const Content* content = entry.find_content();
    if (content != nullptr && content->origin.empty()) needed.add_content(*content);
    const std::optional<PlannedPull> planned_pull = shards_.find_plan(entry);
    if (planned_pull)
      add_ticket_usage({.content = planned_pull->file, .payload_plan = planned_pull->plan}, needed);
    if (!entry.manifest) continue;
    const bool has_failed =
        !entry.is_abandonment_requested &&
        (shards_.find_failure(entry) || context_.policy->is_decommissioned(entry.orbital_node));
    const bool is_unresolved = content == nullptr && !planned_pull && !has_failed;
    // After a restore, a station may still hold a reply or an offer with the version that a lost record had.
    if (is_unresolved || (is_restored && !entry.manifest->content))
      needed.unresolved_objects.insert(entry.manifest->name);
    if (!is_unresolved) continue;
    usage->unresolved_pulls.emplace(entry.manifest->name, id);
    unresolved_streams.emplace(context_.get_name(entry.orbital_node), entry.manifest->stream);
  }
  usage->file_digests.assign(needed.file_digests.begin(), needed.file_digests.end());
  usage->payload_digests.assign(needed.payload_digests.begin(), needed.payload_digests.end());
  usage->unresolved_objects.assign(needed.unresolved_objects.begin(), needed.unresolved_objects.end());
  reply_from_worker<PullUsageQuery>(
      context_.loop, WorkLane::kRead,
      [=, this] {
        try {
          add_possible_bases(catalog_, node_names, unresolved_streams, *usage);
        } catch (const Error& error) {
          if (error.get_code() != ErrorCode::kStorageExhausted) throw;  // `rm` must free a full disk.
        }
        return std::move(*usage);
      },
      send_reply);
}

ShardUsage read_shard_usage(ObjectStore& store, const PullUsage& reported, UsageScope scope) {
  ShardUsage usage{{reported.file_digests.begin(), reported.file_digests.end()},
                   {reported.payload_digests.begin(), reported.payload_digests.end()},
                   {reported.unresolved_objects.begin(), reported.unresolved_objects.end()}};
  for (const auto& [object, sha256] : reported.possible_bases) usage.possible_bases.emplace(object, sha256);
  DataSetList data_sets;
  for (const DataSet& data_set : reported.data_sets) data_sets.push_back(std::make_shared<DataSet>(data_set));
  if (scope == UsageScope::kCurrent) add_logged_usage(store, reported.positions, usage, data_sets);
  ShardListStore lists(store);
  add_data_set_usage(data_sets, lists, usage);
  for (const RestoreReference& reference : list_restore_references(store)) {
    usage.file_digests.insert(reference.sha256);
    if (reference.base_sha256) usage.file_digests.insert(*reference.base_sha256);
  }
  for (const auto& [owner_name, key] : list_pulled_bases(store)) usage.file_digests.insert(key.sha256);
  return usage;
}

}  // namespace obt
