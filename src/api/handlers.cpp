#include "api/handlers.h"

#include <thread>

#include "api/fleet_queries.h"
#include "archive/recovery/archive_identity.h"
#include "format/content/chunk_pipeline.h"

namespace obt {
namespace {

constexpr unsigned kPreconditionFailed = 412;
constexpr unsigned kRangeNotSatisfiable = 416;
constexpr Duration kCatchUpTimeout = 20s;
constexpr Duration kCatchUpCheckInterval = 20ms;
// An archive node learns of a transfer from a node in contact within this time.
constexpr Duration kPropagationTimeout = 1s;
constexpr Duration kLookupInterval = 50ms;

// The files of a node outlive its entry in the cluster file.
std::string resolve_node_name(const NodeRuntime& node, const std::string& name) {
  try {
    return node.read_cluster([&](const ClusterConfig& cluster) { return cluster.get_node(name).name; });
  } catch (const Error&) {
    const CatalogPage page = node.get_catalog().list_statuses({.node_name = name, .limit = 1});
    if (page.statuses.empty()) throw;
    return page.statuses.front().node_name;
  }
}

}  // namespace

NodeSnapshot ApiCall::get_snapshot() const {
  return node.call_engine<NodeSnapshot>(
      [](Engine& engine, const auto& callback) { callback(engine.get_snapshot()); });
}

TransferStatus ApiCall::request_status(
    const std::function<void(Engine&, StatusCallback, ErrorCallback)>& operation) const {
  auto reply = node.call_engine<std::variant<TransferStatus, Error>>(
      [&](Engine& engine, const auto& callback) { operation(engine, callback, callback); });
  if (const Error* error = std::get_if<Error>(&reply)) throw Error(*error);
  return std::get<TransferStatus>(std::move(reply));
}

void ApiCall::wait_until_caught_up(bool ends_if_store_is_full, bool NodeSnapshot::*sufficient_state) const {
  for (Duration elapsed = 0s;; elapsed += kCatchUpCheckInterval) {
    const NodeSnapshot snapshot = get_snapshot();
    if (!snapshot.is_catching_up || (sufficient_state != nullptr && snapshot.*sufficient_state)) return;
    // The catalog may then lack files, or list lost ones, which count for no retention rule.
    if (ends_if_store_is_full && snapshot.is_store_full && snapshot.has_compared_logs) return;
    // In a full store, catching up continues in the reserve.
    if (!snapshot.store_error.empty() && (!snapshot.is_store_full || elapsed >= kCatchUpTimeout))
      throw Error(ErrorCode::kUnavailable, "{}", snapshot.store_error);
    if (elapsed >= kCatchUpTimeout) {
      throw Error(ErrorCode::kUnavailable, "node {} is still reading the archive's records",
                  node.get_self().name);
    }
    std::this_thread::sleep_for(kCatchUpCheckInterval);
  }
}

NodeNameLookup ApiCall::get_name_lookup() const {
  return [&node = node](NodeId id) {
    return node.read_cluster([id](const ClusterConfig& cluster) {
      const NodeConfig* config = cluster.find_node(id);
      return config ? config->name : std::to_string(id);
    });
  };
}

NodeId ApiCall::get_node_parameter() const {
  if (!query.contains("node")) return kNoNode;
  return node.read_cluster(
      [&](const ClusterConfig& cluster) { return cluster.get_node(query.at("node")).id; });
}

TransferStatus ApiCall::get_transfer() const {
  const TransferId id = parse_transfer_id(id_text);
  TransferSearch search = find_transfers(*this, {.ids = {id}});
  if (search.transfers.empty()) wait_until_caught_up();
  const bool is_archive = node.get_self().role == Role::kArchive;
  for (const auto start_time = std::chrono::steady_clock::now(); search.transfers.empty();) {
    if (is_archive) std::this_thread::sleep_for(kLookupInterval);
    search = find_transfers(*this, {.ids = {id}});
    const Duration timeout = search.warning.empty() ? kPropagationTimeout : kCatchUpTimeout;
    if (!is_archive || std::chrono::steady_clock::now() - start_time >= timeout) break;
  }
  if (!search.transfers.empty()) return std::move(search.transfers.begin()->second.status);
  if (is_archive) throw search.explain_absence(id, node.get_self().name);
  throw Error(ErrorCode::kNotFound, "node {} has no record of transfer {}", node.get_self().name, id_text);
}

CatalogQuery ApiCall::get_page_query() const {
  CatalogQuery page_query{
      .node_name = query.contains("node") ? resolve_node_name(node, query.at("node")) : "",
      .stream = get_parameter(query, "stream"),
      .file_name = get_parameter(query, "name"),
      .limit = get_integer_parameter<std::size_t>(query, "limit", kDefaultPageSize),
      .stream_prefixes = token.stream_prefixes};
  if (page_query.limit == 0) page_query.limit = SIZE_MAX;
  if (query.contains("before")) page_query.before = parse_transfer_id(query.at("before"));
  return page_query;
}

void ApiCall::erase_uncovered_transfers(std::vector<TransferStatus>& statuses) const {
  std::erase_if(statuses,
                [this](const TransferStatus& status) { return !token.covers_stream(status.stream); });
}

JsonWriter ApiCall::describe_paging(const CatalogPage& page) {
  JsonWriter document;
  document.add_field("truncated", page.is_truncated);
  document.add_field("next_before", page.is_truncated ? Json(page.statuses.front().id) : Json());
  document.add_field("expired_count", 0);
  return document;
}

BodyText read_body_text(const HttpRequest& request, std::uint64_t maximum_bytes) {
  const auto check_size = [&](std::uint64_t size_bytes) {
    if (size_bytes > maximum_bytes)
      throw Error(ErrorCode::kInvalidArgument, "the request body exceeds the limit of {} bytes",
                  maximum_bytes);
  };
  check_size(request.body_bytes.value_or(0));
  BodyText body;
  ByteSource source = request.read_body;
  if (request.body_bytes.value_or(UINT64_MAX) > kSmallUploadBytes) {
    body.permit = std::make_unique<UploadPermit>(request);
    source = std::bind_front(&UploadPermit::read_body, body.permit.get(), source);
  }
  body.text.reserve(request.body_bytes.value_or(0));
  const Buffer buffer = Buffer::allocate(kSmallUploadBytes);
  while (const std::size_t count = source(buffer.get_view())) {
    check_size(body.text.size() + count);
    body.text += as_text(buffer.get_view().first(count));
  }
  return body;
}

HttpResponse make_json_response(const JsonWriter& document, unsigned status) {
  return {.status = status, .body = document.get_text() + '\n'};
}

HttpResponse make_json_response(const Json& document, unsigned status) {
  return {.status = status, .body = format_json(document) + '\n'};
}

HttpResponse make_content_response(const HttpRequest& request, const Content& content,
                                   std::function<void(Range, const ByteSink&)> read_range) {
  HttpResponse response{.content_type = "application/octet-stream"};
  const std::uint64_t size_bytes = content.size_bytes;
  const std::string entity_tag = '"' + format_hex(content.sha256) + '"';
  const RangeHeaders& headers = request.range_headers;
  if (!satisfies_if_match(headers, entity_tag))
    return make_json_response({{"error", "If-Match does not name ETag " + entity_tag}}, kPreconditionFailed);
  const std::optional<Range> requested_range = headers.if_range.empty() || headers.if_range == entity_tag
                                                   ? parse_range_header(headers.range, size_bytes)
                                                   : std::nullopt;
  if (requested_range && requested_range->empty()) {
    response = make_json_response({{"error", fmt::format("the range is outside size_bytes={}", size_bytes)}},
                                  kRangeNotSatisfiable);
    response.headers["Content-Range"] = fmt::format("bytes */{}", size_bytes);
    return response;
  }
  const Range range = requested_range.value_or(Range{0, size_bytes});
  response.headers = {{"Accept-Ranges", "bytes"}, {"ETag", entity_tag}};
  if (requested_range) {
    response.status = kPartialContent;
    response.headers["Content-Range"] = fmt::format("bytes {}-{}/{}", range.begin, range.end - 1, size_bytes);
  }
  response.body_bytes = range.size();
  response.write_body = [read_range = std::move(read_range), range](const ByteSink& sink) {
    // Reading and sending overlap.
    ChunkPipeline chunks(
        {.segment_bytes = 0, .write_chunk = [&](const Fragment& chunk) { sink(chunk.data.get_view()); }});
    read_range(range, std::bind_front(&ChunkPipeline::append_bytes, &chunks));
    chunks.finish_stream();
  };
  return response;
}

HttpResponse make_listing_response(JsonWriter document, const char* name,
                                   std::vector<TransferStatus> statuses,
                                   std::function<JsonWriter(const TransferStatus&)> describe_status) {
  return {.write_body = [name, document = std::move(document), statuses = std::move(statuses),
                         describe_status = std::move(describe_status)](const ByteSink& sink) {
    document.write_with_array(
        name, statuses.size(), [&](std::size_t index) { return describe_status(statuses[index]); }, sink);
  }};
}

}  // namespace obt
