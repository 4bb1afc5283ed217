#include "api/client.h"

#include <unistd.h>

#include "api/parameters.h"
#include "base/security/key_files.h"
#include "format/content/containers/input_stream.h"
#include "format/plan/crosslink_plan.h"
#include "format/plan/plan_file.h"

namespace obt {
namespace {

constexpr Duration kResponseTimeout = 30s;  // Of a query, beyond its `wait` parameter.
constexpr Duration kUploadTimeout = 90s;

std::string get_transfer_path(const std::string& id) {
  return "/v1/transfers/" + to_string(parse_transfer_id(id));
}

std::string load_client_token(const ClusterConfig& cluster, const NodeConfig& node) {
  const char* token = std::getenv("OBT_TOKEN");
  return token != nullptr && *token != '\0' ? std::string(trim_whitespace(token))
                                            : load_api_token(cluster, node);
}

// A training job's user may be unable to read the node's key directory.
std::string find_ca_bundle(const ClusterConfig& cluster, const NodeConfig& node) {
  if (const char* path = std::getenv("OBT_CA_BUNDLE"); path != nullptr && *path != '\0') return path;
  for (const Path& path : {get_key_paths(cluster, node).api_authority, get_authority_path(cluster)}) {
    if (access(path.c_str(), R_OK) == 0) return path;
  }
  return "";
}

// Throws the error that the response reports.
constexpr unsigned kPreconditionFailedStatus = 412;

std::string take_response_body(HttpResult result, std::string_view path) {
  if (result.status / 100 == 2 || result.status == kRefusedHttpStatus) return std::move(result.body);
  const Json document = Json::parse(result.body, nullptr, false);
  if (!document.contains("error")) {
    const std::string message = fmt::format("unexpected HTTP status {} for {}", result.status, path);
    if (to_error_code(result.status) == ErrorCode::kUnavailable) throw ProxyUnavailableError(message);
    throw Error(ErrorCode::kIo, "{}", message);
  }
  throw Error(to_error_code(result.status), "{}", document["error"].get<std::string>());
}

// `text` must outlive the result.
HttpCall create_text_post(HttpTarget target, const std::string& text) {
  return {"POST", std::move(target), create_memory_source(as_bytes(text)), text.size()};
}

}  // namespace

HttpEndpoint load_endpoint(const ClusterConfig& cluster, const NodeConfig& node) {
  return {"node " + node.name, node.get_api_url(), load_client_token(cluster, node),
          find_ca_bundle(cluster, node)};
}

std::string format_dashboard_url(const ClusterConfig& cluster, const NodeConfig& node) {
  return fmt::format("{}/#token={}", node.get_api_url(), load_client_token(cluster, node));
}

ApiClient::ApiClient(const ClusterConfig& cluster, const NodeConfig& node)
    : cluster_(cluster),
      is_proxied_(!node.api_url.empty()),
      http_(load_endpoint(cluster, node), kUploadTimeout) {}

void ApiClient::set_cancellation_check(std::function<bool()> is_cancelled) {
  http_.set_cancellation_check(std::move(is_cancelled));
}

std::string ApiClient::perform_call(const HttpCall& call) {
  return take_response_body(http_.perform_call(call), call.target.path);
}

void ApiClient::stream_response(const std::string& path, const QueryParameters& query, const ByteSink& sink) {
  perform_call({.target = {path, query}, .sink = sink, .stall_timeout = kResponseTimeout});
}

Json ApiClient::get_json(const std::string& path, const QueryParameters& query) {
  const Duration wait = query.contains("wait") ? parse_duration(query.at("wait")) : 0s;
  return Json::parse(perform_call({.target = {path, query}, .stall_timeout = wait + kResponseTimeout}));
}

Json ApiClient::post_json(const std::string& path, const QueryParameters& query) {
  return Json::parse(perform_call({"POST", {path, query}}));
}

bool ApiClient::is_healthy() {
  try {
    // A proxy may answer /health itself, with any body.
    perform_call({.target = {"/health"}, .stall_timeout = kResponseTimeout});
    return true;
  } catch (const Error&) {
    return false;
  }
}

Json ApiClient::push_file(const Submission& submission, const ByteSource& source,
                          const std::optional<LocalSource>& local_source) {
  HttpCall call{"POST", {"/v1/pushes", format_submission(submission)}, source, submission.size_bytes};
  if (!is_proxied_) call.local_source = local_source;
  return Json::parse(perform_call(call));
}

Json ApiClient::pull_shard(const Submission& submission, const std::string& orbital_node_name) {
  QueryParameters query = format_submission(submission);
  query["node"] = orbital_node_name;
  return post_json("/v1/pulls", query);
}

void ApiClient::submit_batch(const std::vector<QueryParameters>& items, Json& transfers) {
  const std::string path = "/v1/batches";
  HttpResult result = http_.perform_call(create_text_post({path}, Json(items).dump()));
  Json document = Json::parse(result.body, nullptr, /*allow_exceptions=*/result.status == 200);
  if (document.contains("transfers")) std::ranges::move(document["transfers"], std::back_inserter(transfers));
  take_response_body(std::move(result), path);
}

QueryParameters ApiClient::format_batch_push(const Submission& submission, ByteView content) {
  QueryParameters item = format_submission(submission);
  item.insert({{"direction", "push"}, {"content", format_hex(content)}});
  return item;
}

QueryParameters ApiClient::format_batch_pull(const Submission& submission,
                                             const std::string& orbital_node_name) {
  QueryParameters item = format_submission(submission);
  item.insert({{"direction", "pull"}, {"node", orbital_node_name}});
  return item;
}

void ApiClient::pull_data_set(const Submission& submission, std::span<const std::string> node_names,
                              std::size_t transfer_limit, Json& result) {
  const std::string path = "/v1/data_sets";
  QueryParameters query = format_submission(submission);
  query["nodes"] = fmt::format("{}", fmt::join(node_names, ","));
  query["limit"] = std::to_string(transfer_limit);
  HttpResult response = http_.perform_call(create_text_post({path, query}, ""));
  Json document = Json::parse(response.body, nullptr, /*allow_exceptions=*/response.status == 200);
  if (document.contains("transfers")) {
    std::ranges::move(document["transfers"], std::back_inserter(result["transfers"]));
    result["pull_counts"].update(document["pull_counts"]);
  }
  take_response_body(std::move(response), path);
}

Json ApiClient::put_shard(const std::string& object, bool is_directory,
                          std::optional<std::uint64_t> size_bytes, const ByteSource& source,
                          const std::optional<LocalSource>& local_source) {
  const QueryParameters query = {{"name", object}, {"directory", is_directory ? "true" : ""}};
  HttpCall call{"POST", {"/v1/shards", query}, source, size_bytes};
  if (!is_proxied_) call.local_source = local_source;
  return Json::parse(perform_call(call));
}

Json ApiClient::get_transfer(const std::string& id, Duration timeout) {
  return get_json(get_transfer_path(id), {{"wait", fmt::format("{}ms", timeout / 1ms)}});
}

Json ApiClient::abandon_transfer(const std::string& id, const QueryParameters& query) {
  return post_json(get_transfer_path(id) + "/abandon", query);
}

Json ApiClient::set_priority(const std::string& id, std::int32_t priority) {
  return post_json(get_transfer_path(id) + "/priority", {{"priority", std::to_string(priority)}});
}

Json ApiClient::verify_content(const std::string& id) { return post_json(get_transfer_path(id) + "/verify"); }

Json ApiClient::load_plan(const ContactPlan& plan) {
  std::string text = format_plan_rows(to_plan_rows(plan.get_contacts(), cluster_));
  QueryParameters query{{"allow_empty", "true"}};
  if (plan.get_relay_plan().is_loaded) {
    const std::string crosslinks = format_crosslinks(plan.get_relay_plan().crosslinks, cluster_);
    query.emplace("crosslink_bytes", std::to_string(crosslinks.size()));
    text += crosslinks;
  }
  return Json::parse(perform_call(create_text_post({"/v1/plan", query}, text)));
}

void ApiClient::load_fleet_document(ByteView document) {
  const std::string body(as_text(document));
  perform_call(create_text_post({"/v1/fleet"}, body));
}

ContactPlan ApiClient::get_plan() {
  const Json plan = get_json("/v1/plan");
  const std::string crosslinks =
      plan.value("crosslinks_csv", format_crosslinks({}, cluster_));  // 0.4.0 lacks it.
  return {plan["version"],
          parse_plan_text(plan["csv"].get<std::string>(), cluster_).get_contacts(),
          {read_crosslink_file({"crosslinks", crosslinks}, cluster_)}};
}

// The node reads every name record before it answers, so the request has no timeout.
Json ApiClient::list_shards(const QueryParameters& query) {
  return std::move(Json::parse(perform_call({.target = {"/v1/shards", query}}))["shards"]);
}

void ApiClient::download_content(const Json& file, std::uint64_t offset, const ByteSink& sink,
                                 std::optional<std::uint64_t> end) {
  if (file.contains("object")) {
    // The node decodes a compressed shard from its start, before it can send the bytes at `offset`.
    const HttpCall call{.target = {"/v1/shards/content", {{"name", file["object"]}}},
                        .sink = sink,
                        .response_offset = offset,
                        .stall_timeout = kResponseTimeout + std::chrono::seconds(offset / kMebibyte),
                        .expected_entity_tag = file["sha256"].dump()};
    HttpResult result = http_.perform_call(call);
    if (result.status == kPreconditionFailedStatus) throw ShardReplacedError(file["object"], offset);
    take_response_body(std::move(result), call.target.path);
    return;
  }
  perform_call({.target = {get_transfer_path(file["id"]) + "/content"},
                .sink = sink,
                .response_offset = offset,
                .response_end = end,
                .stall_timeout = kResponseTimeout});
}

}  // namespace obt
