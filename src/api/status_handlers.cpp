// Requests that read the catalog.

#include "api/fleet_queries.h"
#include "api/node_json.h"
#include "archive/status/status_text.h"
#include "format/manifest/base_file.h"
#include "format/plan/relayed_contacts.h"

namespace obt {
namespace {

CatalogQuery parse_transfer_query(const ApiCall& call) {
  CatalogQuery query = call.get_page_query();
  if (call.query.contains("state")) query.states = parse_parameter(call.query, "state", parse_states);
  if (call.query.contains("direction")) {
    query.direction = parse_parameter(call.query, "direction", parse_enum<Direction, kDirectionNames>);
  }
  query.search = parse_search(call);
  return query;
}

std::optional<Pass> find_next_pass(const NodeSnapshot& snapshot, NodeId orbital_node) {
  constexpr std::size_t kSearchedPassCount = 64;
  const StationOutages& outages = snapshot.station_outages;
  for (Pass& pass : list_reachable_passes(*snapshot.plan, orbital_node, snapshot.time,
                                          outages.empty() ? 1 : kSearchedPassCount)) {
    if (!outages.contains(pass.station) || pass.start >= outages.at(pass.station)) return std::move(pass);
  }
  return std::nullopt;
}

// `pass` is the current or the next one of the transfer's orbital node.
std::optional<WallTime> compute_current_eta(const TransferStatus& status, const std::optional<Pass>& pass,
                                            const FleetView& fleet) {
  constexpr Duration kContactAcquisitionTime = 15s;  // Until the node's first report has arrived.
  const WallTime now = fleet.snapshot.time;
  if (pass && pass->start <= now) {
    const bool is_waiting = status.reason.code == ReasonCode::kWaitingForContact;
    const bool was_interrupted = is_waiting && status.remote_update_time >= pass->start;
    if (now < pass->start + kContactAcquisitionTime && !was_interrupted && status.eta >= pass->start)
      return std::max(*status.eta, now);
    // The orbital node's last ETA counts on the current pass, and the node cannot report a new one.
    if (is_waiting && fleet.get_own_role() == Role::kArchive) return std::nullopt;
  }
  return status.eta < now ? std::nullopt : status.eta;
}

// Adds what depends on the time of the request. A status may predate a pause of this process.
JsonWriter describe_current_transfer(TransferStatus status, const FleetView& fleet, const ApiToken& token,
                                     CustodianDetail detail) {
  const NodeSnapshot& snapshot = fleet.snapshot;
  if (is_unmirrored(status)) status = describe_unmirrored_push(std::move(status));
  update_lateness(status, snapshot.time);
  const std::optional<Pass> pass =
      is_final(status.state) ? std::nullopt : find_next_pass(snapshot, status.orbital_node);
  status.eta = compute_current_eta(status, pass, fleet);
  JsonWriter transfer = describe_transfer(status, fleet.get_node_name, token, detail);
  if (get_reported_state(status) == TransferState::kFailed)
    transfer.add_field("abandon_command", fleet.format_abandon_command(status.id));
  if (is_final(status.state)) return transfer;
  std::optional<JsonWriter> next_pass;
  if (pass) {
    next_pass.emplace().add_field("station", fleet.get_node_name(pass->station));
    next_pass->add_field("start", pass->start);
  }
  transfer.add_field("next_pass", next_pass);
  return transfer;
}

// Calls wait_once(timeout) until it returns true, the `wait` parameter elapses or the client disconnects.
void wait_while_connected(const ApiCall& call, const std::function<bool(Duration)>& wait_once) {
  Duration remaining = call.query.contains("wait") ? parse_parameter(call.query, "wait", parse_duration) : 0s;
  while (!wait_once(std::min(remaining, kCancellationCheckInterval))) {
    remaining -= kCancellationCheckInterval;
    if (remaining <= 0s || !call.request.is_connected()) return;
  }
}

// A store that has stopped answering must not hide the status. Throws kUnavailable after the timeout.
bool is_absent_from_store(const ApiCall& call, const TransferStatus& status) {
  constexpr Duration kExistenceCheckTimeout = 1500ms;
  const auto task = std::make_shared<std::packaged_task<bool()>>(
      [files = call.get_published_files(), file = status]() mutable {
        files.mark_absent_files({&file, 1});
        return file.is_deleted;
      });
  std::future<bool> is_absent = task->get_future();
  EventLoop& loop = call.node.get_loop();
  call.node.run_on_engine([&](Engine&) {
    loop.submit_work(
        WorkLane::kRequest, [task] { (*task)(); }, [](const auto&) {});
  });
  if (is_absent.wait_for(kExistenceCheckTimeout) != std::future_status::ready)
    throw Error(ErrorCode::kUnavailable, "no response from the store for {} s",
                to_seconds(kExistenceCheckTimeout));
  return is_absent.get();
}

}  // namespace

void mark_vanished_file(const ApiCall& call, TransferStatus& status) {
  const bool is_in_inbox =
      call.node.get_self().role == Role::kOrbital && status.direction == Direction::kPull;
  const bool is_in_archive =
      call.node.get_self().role == Role::kArchive && status.direction == Direction::kPush;
  if (!(is_in_inbox || is_in_archive) || get_reported_state(status) != TransferState::kVisible ||
      status.is_deleted || is_supply_stream(status.stream) || is_delivered_prefix(status))
    return;
  try {
    status.is_deleted = is_absent_from_store(call, status);
    if (status.is_deleted && is_in_archive)
      status.reason = {ReasonCode::kObjectMissing, "it was published, but is no longer in the store"};
  } catch (const Error& error) {
    status.reason = {ReasonCode::kStoreUnavailable,
                     fmt::format("the file's existence was not checked: {}", error.what())};
  }
}

HttpResponse list_transfers(const ApiCall& call) {
  Overview overview = collect_overview(call);
  const CatalogQuery query = parse_transfer_query(call);
  StatusPage page = list_all_statuses(call, query);
  call.node.get_catalog().remove_uncommitted_changes(page.statuses);
  std::erase_if(page.statuses, [&](const TransferStatus& status) {
    return !query.states.empty() && !query.states.contains(get_reported_state(status));
  });
  const NodeSnapshot& snapshot = overview.snapshot;
  const NodeSummary& summary = snapshot.nodes.front();
  JsonWriter document = ApiCall::describe_paging(page);
  document.add_field("node", call.node.get_self().name);
  document.add_field("role", to_string(call.node.get_self().role));
  document.add_field("time", snapshot.time);
  document.add_field("is_catching_up", snapshot.is_catching_up || page.is_catching_up);
  if (page.warning.empty()) page.warning = overview.warning;
  if (!page.warning.empty()) document.add_field("warning", page.warning);
  document.add_field("plan_version", snapshot.plan->get_version());
  document.add_field("fleet_version", get_fleet_version_number(summary.fleet_version.value_or(0)));
  document.add_field("storage", Json{{"capacity_bytes", summary.capacity_bytes},
                                     {"used_bytes", summary.used_bytes},
                                     {"evictable_bytes", summary.evictable_bytes}});
  document.add_field("counts", describe_state_counts(overview.counts));
  document.add_field("problems", describe_problems(overview.problems, overview.get_node_name));
  if (!call.query.contains("before")) {
    document.add_field("nodes", describe_node_states(overview));
    document.add_field("group_steps", describe_recent_steps(call));
  }
  return make_listing_response(
      std::move(document), "transfers", std::move(page.statuses),
      [overview = std::move(overview), token = call.token](const TransferStatus& status) {
        return describe_current_transfer(status, overview, token, CustodianDetail::kByteCounts);
      });
}

HttpResponse show_transfer(const ApiCall& call) {
  const TransferId id = parse_transfer_id(call.id_text);
  wait_while_connected(call, [&](Duration timeout) {
    if (timeout <= 0s) return true;
    const auto status = wait_for_outcome(call, id, timeout);
    return !status || has_outcome(get_reported_state(*status));
  });
  std::vector statuses{call.get_transfer()};
  call.node.get_catalog().remove_uncommitted_changes(statuses);
  if (statuses.empty()) {
    throw Error(ErrorCode::kUnavailable, "node {} has not yet committed its record of transfer {}",
                call.node.get_self().name, call.id_text);
  }
  const FleetView fleet = collect_fleet_view(call);
  if (fleet.snapshot.store_error.empty()) mark_vanished_file(call, statuses.front());
  const Json step = describe_member_step(call, statuses.front());
  JsonWriter transfer =
      describe_current_transfer(std::move(statuses.front()), fleet, call.token, CustodianDetail::kRanges);
  if (!step.is_null()) transfer.add_field("group_step", step);
  transfer.add_field("time", fleet.snapshot.time);
  return make_json_response(transfer);
}

HttpResponse list_events(const ApiCall& call) {
  const Catalog& catalog = call.node.get_catalog();
  const auto after_cursor = get_integer_parameter<std::uint64_t>(call.query, "after", 0);
  const auto limit = get_integer_parameter<std::size_t>(call.query, "limit", 1000);
  call.wait_until_caught_up();
  catalog.wait_until_durable();
  std::vector<CatalogEvent> events;
  wait_while_connected(call, [&](Duration timeout) {
    for (bool has_more = true; has_more && events.empty();) {
      has_more = call.node.get_self().role == Role::kArchive && limit > 0 &&
                 call.node.call_engine<bool>(
                     [](Engine& engine, const auto& callback) { engine.import_pull_events(callback); });
      events =
          catalog.wait_for_events(after_cursor, std::min(limit, kDefaultPageSize), has_more ? 0s : timeout);
    }
    return !events.empty() || limit == 0;
  });
  std::vector<JsonWriter> entries;
  for (CatalogEvent& event : events) {
    // The event is the publication, which a later loss of the file does not undo.
    if (event.status.is_missing) {
      event.status = copy_with_missing_flag(std::move(event.status), false);
      event.status.is_deleted = true;
    }
    // A `visible` event announces a file.
    if (!call.token.covers_stream(event.status.stream) || is_delivered_prefix(event.status)) continue;
    entries.emplace_back(describe_transfer(event.status, call.get_name_lookup(), call.token))
        .add_field("cursor", event.cursor);
    if (event.completes_step && call.token.covers_stream(find_group_member(event.status)->group))
      entries.back().add_field("completed_step", format_step_path(*find_group_member(event.status)));
  }
  JsonWriter document;
  document.add_field("cursor", events.empty() ? after_cursor : events.back().cursor);
  document.add_field("expired_count", 0);
  document.add_field("events", entries);
  return make_json_response(document);
}

}  // namespace obt
