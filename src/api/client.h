// The client of a node's HTTP API, used by the command line and the lab.
#pragma once

#include "api/http_client.h"
#include "api/json.h"
#include "archive/status/submission.h"
#include "format/plan/contact_plan.h"

namespace obt {

// Takes the token from OBT_TOKEN and the CA from OBT_CA_BUNDLE, or else from the node's key directory.
HttpEndpoint load_endpoint(const ClusterConfig& cluster, const NodeConfig& node);
// The token is in the fragment, which a browser does not send.
std::string format_dashboard_url(const ClusterConfig& cluster, const NodeConfig& node);

// Thrown by ApiClient::download_content() before it passes on any byte of the new version.
struct ShardReplacedError : Error {
  ShardReplacedError(const std::string& object, std::uint64_t offset)
      : Error(ErrorCode::kNotFound, "shard '{}' was replaced after {} bytes of its download: fetch it again",
              object, offset),
        is_partial(offset > 0) {}

  bool is_partial;
};

// A reverse proxy's 502, 503 or 504: the response has no error document of the node.
struct ProxyUnavailableError : Error {
  explicit ProxyUnavailableError(const std::string& message)
      : Error(ErrorCode::kUnavailable, "{}", message) {}
};

// Keeps one connection alive and reconnects as needed. Not thread-safe: use one client for each thread.
// Methods block, return the response document, and throw the node's Error, or kUnavailable if the node is
// unreachable or the connection breaks. A refusal is not an error: it is a transfer in state "refused".
class ApiClient {
 public:
  ApiClient(const ClusterConfig& cluster, const NodeConfig& node);

  // Polled at least once a second during a request. Returning true ends the request with kUnavailable.
  void set_cancellation_check(std::function<bool()> is_cancelled);

  bool is_healthy();  // False if the node is not serving yet.
  Json push_file(const Submission& submission, const ByteSource& source,
                 const std::optional<LocalSource>& local_source = {});
  // orbital_node_name is needed only when an archive node orders the shard.
  Json pull_shard(const Submission& submission, const std::string& orbital_node_name = {});
  // `items` come from the next two functions. Appends their transfers in order, up to the first refusal. If
  // it throws, it appends those that the node has listed as accepted.
  void submit_batch(const std::vector<QueryParameters>& items, Json& transfers);
  static QueryParameters format_batch_push(const Submission& submission, ByteView content);
  static QueryParameters format_batch_pull(const Submission& submission,
                                           const std::string& orbital_node_name);
  // Requests the shards below submission.name for each node. Adds the response's `transfers` and
  // `pull_counts` to those of `result`, also if it throws. Above transfer_limit, unless that is 0, it lists
  // only refusals.
  void pull_data_set(const Submission& submission, std::span<const std::string> node_names,
                     std::size_t transfer_limit, Json& result);
  Json put_shard(const std::string& object, bool is_directory, std::optional<std::uint64_t> size_bytes,
                 const ByteSource& source, const std::optional<LocalSource>& local_source = {});
  // Waits up to `timeout` for a final state or "failed", then returns the transfer in whatever state it has.
  Json get_transfer(const std::string& id, Duration timeout = {});
  Json abandon_transfer(const std::string& id, const QueryParameters& query = {});
  Json set_priority(const std::string& id, std::int32_t priority);
  Json verify_content(const std::string& id);
  // Without contacts, it erases the plan. The fleet keeps its crosslinks unless those of `plan` are marked as
  // loaded.
  Json load_plan(const ContactPlan& plan);
  void load_fleet_document(ByteView document);
  ContactPlan get_plan();  // The plan that the node uses now.

  void stream_response(const std::string& path, const QueryParameters& query, const ByteSink& sink);
  Json get_json(const std::string& path, const QueryParameters& query = {});
  Json post_json(const std::string& path, const QueryParameters& query = {});
  Json list_shards(const QueryParameters& query);
  // `file` is a transfer or a shard. Only a transfer takes `end`.
  void download_content(const Json& file, std::uint64_t offset, const ByteSink& sink,
                        std::optional<std::uint64_t> end = std::nullopt);

 private:
  std::string perform_call(const HttpCall& call);  // Returns the response body.

  const ClusterConfig& cluster_;
  const bool is_proxied_;  // A proxy would time out while a local body bypasses it.
  HttpClient http_;
};

}  // namespace obt
