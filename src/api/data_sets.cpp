// Submits the pulls of all shards below a prefix.
#include "api/fleet_queries.h"
#include "api/submission_steps.h"
#include "archive/shards/shard_names.h"
#include "archive/status/status_text.h"
#include "base/config/csv_table.h"
#include "roles/common/pull/messages.h"
#include "roles/gateway/pull/data_set.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumDestinationCount = 256;

// The pulls of one node, for one list.
struct DataSetReply {
  std::shared_ptr<DataSetRequest> request;
  std::variant<TransferStatus, Error> result;
};

std::vector<NodeId> parse_destinations(const ApiCall& call) {
  std::vector<NodeId> nodes;
  for (const std::string& name : split_csv_line(get_required_parameter(call.query, "nodes"), ',')) {
    const NodeConfig node =
        call.node.read_cluster([&](const ClusterConfig& cluster) { return cluster.get_node(name); });
    if (node.role != Role::kOrbital)
      throw Error(ErrorCode::kInvalidArgument, "{} is not an orbital node", name);
    nodes.push_back(node.id);
  }
  if (nodes.size() > kMaximumDestinationCount)
    throw Error(ErrorCode::kInvalidArgument, "nodes has {} names, but the limit is {}", nodes.size(),
                kMaximumDestinationCount);
  return nodes;
}

// Each node has its own log, so the requests run concurrently.
std::vector<DataSetReply> submit_requests(const ApiCall& call, const DataSetRequest& request,
                                          const std::vector<NodeId>& nodes) {
  return call.node.call_engine<std::vector<DataSetReply>>([&](Engine& engine, const auto& callback) {
    const auto replies = std::make_shared<std::vector<DataSetReply>>(nodes.size());
    const auto remaining_count = std::make_shared<std::size_t>(nodes.size());
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const auto handle_result = [=](const auto& result) {
        (*replies)[index].result = result;
        if (--*remaining_count == 0) callback(*replies);
      };
      try {
        (*replies)[index].request = std::make_shared<DataSetRequest>(request);
        engine.submit_data_set(nodes[index], (*replies)[index].request, handle_result, handle_result);
      } catch (const Error& error) {
        handle_result(error);
      }
    }
  });
}

void append_transfers(const ApiCall& call, const DataSetRequest& request, const ShardList& list,
                      std::vector<TransferStatus>& transfers) {
  TransferLookup lookup;
  for (const auto& [index, id] : request.repeated_ids) lookup.ids.push_back(id);
  TransferSearch search = find_transfers(call, lookup);
  const std::string node_name = call.get_name_lookup()(request.data_set.request.orbital_node);
  for (std::uint64_t index = 0; index < list.shards.size(); ++index) {
    if (request.data_set.indices.contains_range({index, index + 1})) {
      transfers.emplace_back(describe_waiting_pull(request.data_set, index, list.shards[index])).node_name =
          node_name;
    } else if (const auto id = request.repeated_ids.find(index);
               id != request.repeated_ids.end() && search.transfers.contains(id->second)) {
      transfers.push_back(search.transfers.at(id->second).status);
    }
  }
}

// The node lists the prefix in its next contact.
HttpResponse pull_prefix_in_orbit(const ApiCall& call, const Submission& submission) {
  if (call.query.contains("nodes"))
    throw Error(ErrorCode::kInvalidArgument, "only an archive node takes the parameter nodes");
  validate_object_name(submission.name.substr(0, submission.name.size() - 1));
  require_record_space(call, /*pull_count=*/1);
  call.node.get_catalog().load_idempotency_key(submission.idempotency_key);
  TransferStatus status = call.request_status([&](Engine& engine, const auto&... callbacks) {
    engine.submit_pull(call.node.get_self().id, submission, callbacks...);
  });
  if (status.stream != submission.stream || status.name.substr(0, status.prefix_bytes) != submission.name) {
    throw Error(ErrorCode::kAlreadyExists,
                "idempotency_key '{}' belongs to transfer {}, which has a different stream or prefix",
                get_parameter(call.query, "idempotency_key"), to_string(status.id));
  }
  mark_vanished_file(call, status);
  JsonWriter document;
  document.add_field("pull_counts", Json::object());
  document.add_field("transfers", std::vector{describe_transfer(status, call.get_name_lookup(), call.token)});
  return make_json_response(document);
}

}  // namespace

HttpResponse pull_data_set(const ApiCall& call) {
  DataSetRequest request{read_submission(call, call.query, Direction::kPull)};
  const std::string& prefix = request.submission.name;
  if (!prefix.ends_with('/'))
    throw Error(ErrorCode::kInvalidArgument, "name='{}' does not end with '/'", prefix);
  validate_stream_name(request.submission.stream);
  if (call.node.get_self().role == Role::kOrbital) return pull_prefix_in_orbit(call, request.submission);
  std::vector<NodeId> nodes = parse_destinations(call);
  ObjectStore& store = *call.node.get_archive().get_object_store();
  const std::vector<ShardEntry> shards = list_shards(store, prefix);
  if (shards.empty()) throw Error(ErrorCode::kNotFound, "the archive has no shard below {}", prefix);
  for (const ShardEntry& shard : shards) {
    if (const auto refusal =
            find_prefetch_refusal(shard.object, shard.content.size_bytes, request.submission.prefetch_bytes))
      throw Error(ErrorCode::kInvalidArgument, "{}", refusal->text);
  }
  const std::size_t limit = get_integer_parameter<std::size_t>(call.query, "limit", kDefaultPageSize);
  const bool lists_transfers = limit == 0 || shards.size() * nodes.size() <= limit;

  ShardListStore lists(store);
  std::map<NodeId, std::vector<TransferStatus>> transfers;
  std::map<NodeId, std::uint64_t> accepted_counts;
  std::optional<Error> first_error;
  // A node's later lists are not submitted after one has failed, because a retry would follow them.
  for (std::size_t offset = 0; offset < shards.size() && !nodes.empty(); offset += kMaximumDataSetSize) {
    ShardList list;
    std::uint64_t payload_bytes = 0;
    for (const ShardEntry& shard :
         std::span(shards).subspan(offset) | std::views::take(kMaximumDataSetSize)) {
      list.shards.push_back({shard.object, shard.content});
      payload_bytes += shard.content.payload_bytes;
    }
    try {
      request.data_set = {.list_digest = lists.put_list(list),
                          .mean_payload_bytes = payload_bytes / list.shards.size(),
                          .indices = Range{0, list.shards.size()},
                          .idempotency_key = request.submission.idempotency_key,
                          .is_key_of_stream = call.token.is_restricted()};
    } catch (const Error& error) {
      first_error = error;
      break;
    }
    const std::vector<DataSetReply> replies = submit_requests(call, request, nodes);
    const std::vector<NodeId> submitted_nodes = std::exchange(nodes, {});
    for (std::size_t index = 0; index < replies.size(); ++index) {
      const NodeId node = submitted_nodes[index];
      const auto* status = std::get_if<TransferStatus>(&replies[index].result);
      if (status != nullptr && status->state == TransferState::kRefused) {
        transfers[node].push_back(*status);
      } else if (status == nullptr || replies[index].request->key_conflict) {
        if (!first_error)
          first_error = status == nullptr ? std::get<Error>(replies[index].result)
                                          : *replies[index].request->key_conflict;
      } else {
        nodes.push_back(node);
        accepted_counts[node] += list.shards.size();
        if (lists_transfers) append_transfers(call, *replies[index].request, list, transfers[node]);
      }
    }
  }

  JsonWriter document;
  Json pull_counts = Json::object();
  for (const auto& [node, count] : accepted_counts) pull_counts[call.get_name_lookup()(node)] = count;
  document.add_field("pull_counts", pull_counts);
  if (first_error) document.add_field("error", std::string(first_error->what()));
  std::vector<TransferStatus> statuses;
  for (auto& [node, node_transfers] : transfers)
    std::ranges::move(node_transfers, std::back_inserter(statuses));
  HttpResponse response = make_listing_response(
      std::move(document), "transfers", std::move(statuses),
      [get_name = call.get_name_lookup(), token = call.token](const TransferStatus& status) {
        return describe_transfer(status, get_name, token);
      });
  if (first_error) response.status = to_http_status(first_error->get_code());
  return response;
}

}  // namespace obt
