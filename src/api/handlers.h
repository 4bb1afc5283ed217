// The API's request handlers. Each runs on its connection's thread, may block, and throws Error.
#pragma once

#include "api/http_server.h"
#include "api/overview.h"
#include "api/parameters.h"
#include "api/risk_table.h"
#include "api/transfer_json.h"
#include "api/upload_permit.h"
#include "archive/files/file_retention.h"
#include "roles/node/node_runtime.h"

namespace obt {

inline constexpr std::size_t kDefaultPageSize = 10'000;

struct ApiCall {
  NodeRuntime& node;
  const HttpRequest& request;
  const QueryParameters& query;
  std::string id_text;  // The {id} of the path.
  ApiToken token;

  NodeSnapshot get_snapshot() const;
  // Runs `operation` on the engine. Returns the status, or throws the error, that it calls back with.
  TransferStatus request_status(
      const std::function<void(Engine&, StatusCallback, ErrorCallback)>& operation) const;
  // Throws kUnavailable after a timeout. Catching up can need a write, so a request that frees space sets
  // ends_if_store_is_full, and must then tolerate an incomplete catalog.
  void wait_until_caught_up(bool ends_if_store_is_full = false,
                            bool NodeSnapshot::*sufficient_state = nullptr) const;
  // In deletion_steps.cpp. Both wait for the DeletionClearance of an archive node, and throw kUnavailable
  // after a timeout. The second returns the time before which files have the age of `older_than`.
  void wait_for_current_store(std::string DeletionClearance::*doubt) const;
  std::optional<WallTime> find_expiry_cutoff() const;
  // Call the first before a change of the store, and the others before its reply. They do nothing without a
  // mirror, and throw kUnavailable if it fails.
  void check_mirror() const;
  void confirm_mirrored_deletions() const;
  void confirm_mirrored_shards(const std::vector<std::string>& objects) const;
  void confirm_mirrored_shard_deletions(const std::string& prefix) const;  // Also those of earlier calls.
  // Call these before the loss of records or files is accepted. They throw if the mirror has them.
  void require_no_better_mirror() const;
  void require_no_mirrored_copy(std::span<const TransferStatus> lost_files) const;
  NodeNameLookup get_name_lookup() const;
  NodeId get_node_parameter() const;    // kNoNode if `node` is absent.
  TransferStatus get_transfer() const;  // Throws kNotFound.
  CatalogQuery get_page_query() const;  // From `node`, `stream`, `name`, `before` and `limit`.
  PublishedFiles get_published_files() const { return {node.get_catalog(), node.open_file_store()}; }
  void erase_uncovered_transfers(
      std::vector<TransferStatus>& statuses) const;  // By the token's stream prefixes.
  static JsonWriter describe_paging(const CatalogPage& page);
};

// Adds what a deletion has done before `error`. deleted_names are the first of deleted_count.
Error explain_partial_deletion(const Error& error, std::span<const std::string> deleted_names,
                               std::uint64_t deleted_count);

struct BodyText {
  std::unique_ptr<UploadPermit> permit;  // Of a large body.
  std::string text;
};
// Throws kInvalidArgument for a longer body, before reading it if its length is known.
BodyText read_body_text(const HttpRequest& request, std::uint64_t maximum_bytes);

HttpResponse make_json_response(const Json& document, unsigned status = 200);
HttpResponse make_json_response(const JsonWriter& document, unsigned status = 200);
// Applies the Range, If-Range and If-Match headers. read_range runs after the ApiCall has ended.
HttpResponse make_content_response(const HttpRequest& request, const Content& content,
                                   std::function<void(Range, const ByteSink&)> read_range);
// Streams `document` with the array `name`. describe_status runs after the ApiCall has ended.
HttpResponse make_listing_response(JsonWriter document, const char* name,
                                   std::vector<TransferStatus> statuses,
                                   std::function<JsonWriter(const TransferStatus&)> describe_status);

// submission_handlers.cpp
HttpResponse push_file(const ApiCall& call);
HttpResponse pull_shard(const ApiCall& call);

// shard_handlers.cpp
HttpResponse put_shard(const ApiCall& call);
HttpResponse show_shards(const ApiCall& call);
HttpResponse download_shard(const ApiCall& call);
HttpResponse delete_shard(const ApiCall& call);
HttpResponse prune_shards(const ApiCall& call);

// token_handlers.cpp
HttpResponse create_token(const ApiCall& call);
HttpResponse list_tokens(const ApiCall& call);
HttpResponse revoke_token(const ApiCall& call);

// batch_handler.cpp
HttpResponse submit_batch(const ApiCall& call);

// data_sets.cpp
HttpResponse pull_data_set(const ApiCall& call);

// status_handlers.cpp
// Sets is_deleted if a visible file of this node's archive or inbox no longer exists.
void mark_vanished_file(const ApiCall& call, TransferStatus& status);
HttpResponse list_transfers(const ApiCall& call);
HttpResponse show_transfer(const ApiCall& call);
HttpResponse list_events(const ApiCall& call);

// control_handlers.cpp
HttpResponse abandon_transfer(const ApiCall& call);
HttpResponse set_priority(const ApiCall& call);
HttpResponse load_plan(const ApiCall& call);
HttpResponse show_plan(const ApiCall& call);
HttpResponse show_fleet(const ApiCall& call);
HttpResponse load_fleet(const ApiCall& call);
HttpResponse decommission_node(const ApiCall& call);
HttpResponse show_drain(const ApiCall& call);
HttpResponse set_draining(const ApiCall& call);
HttpResponse set_inhibited(const ApiCall& call);

// advice_handler.cpp
HttpResponse show_advice(const ApiCall& call);

// file_handlers.cpp
HttpResponse list_files(const ApiCall& call);
HttpResponse download_content(const ApiCall& call);
HttpResponse list_members(const ApiCall& call);
HttpResponse verify_content(const ApiCall& call);
HttpResponse delete_file(const ApiCall& call);
HttpResponse delete_published_file(const ApiCall& call, const TransferStatus& file);
HttpResponse prune_files(const ApiCall& call);
HttpResponse accept_store(const ApiCall& call);
HttpResponse abandon_lost_files(const ApiCall& call);

// mirror_confirmation.cpp
HttpResponse show_known_store(const ApiCall& call);

// group_handlers.cpp
HttpResponse list_group_steps(const ApiCall& call);
HttpResponse delete_group_step(const ApiCall& call);
// These two read only the catalog. Each group that has recent members has its newest complete step, and the
// unusable steps after it.
Json describe_recent_steps(const ApiCall& call);
Json describe_member_step(const ApiCall& call, const TransferStatus& push);  // Null if there is none.

// standby_handlers.cpp
HttpResponse list_standbys(const ApiCall& call);
HttpResponse set_standby(const ApiCall& call);
HttpResponse remove_standby(const ApiCall& call);

// retention_handlers.cpp
HttpResponse list_retention_policies(const ApiCall& call);
HttpResponse set_retention_policy(const ApiCall& call);
HttpResponse remove_retention_policy(const ApiCall& call);

// risk_handler.cpp
RiskTable collect_risk_table(const ApiCall& call);
HttpResponse list_risks(const ApiCall& call);

// monitoring_handlers.cpp
FleetView collect_fleet_view(const ApiCall& call);
Overview collect_overview(const ApiCall& call);
std::optional<CatalogSearch> parse_search(const ApiCall& call);
HttpResponse check_health(const ApiCall& call);
HttpResponse show_metrics(const ApiCall& call);
HttpResponse show_dashboard(const ApiCall& call);
HttpResponse show_openapi_description(const ApiCall& call);
HttpResponse show_overview(const ApiCall& call);
HttpResponse list_passes(const ApiCall& call);
HttpResponse list_links(const ApiCall& call);

}  // namespace obt
