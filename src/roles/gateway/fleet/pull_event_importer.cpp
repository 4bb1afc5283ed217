#include "roles/gateway/fleet/pull_event_importer.h"

#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kEventCursorsRecord = "pull_event_cursors";
constexpr std::size_t kImportedPageSize = 512;

}  // namespace

PullEventImporter::PullEventImporter(const NodeContext& context, const PeerTable& peers, FleetReader& fleet,
                                     Catalog& catalog, PullSource& pulls)
    : context_(context),
      peers_(peers),
      fleet_(fleet),
      catalog_(catalog),
      pulls_(pulls),
      cursors_(read_node_record<std::map<NodeId, std::uint64_t>>(context.store, kEventCursorsRecord)) {}

void PullEventImporter::import_events(const std::function<void(bool)>& callback) {
  std::map<NodeId, PullEventQuery> queries;
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    const NodeId owner = peers_.select_gateway(node);
    if (owner != context_.self && !peers_.is_designated_follower(context_.self, node))
      queries[owner] = {cursors_[owner]};
  }
  if (queries.empty()) return callback(false);
  fleet_.send_requests<PullEventQuery>(
      queries, [this, callback](FleetReader::Results<PullEventQuery> results) {
        std::vector<TransferId> ids;
        for (const auto& [gateway, result] : results)
          std::ranges::transform(result.reply.statuses, std::back_inserter(ids), &TransferStatus::id);
        // An outcome that has left the memory must not count twice.
        catalog_.load_statuses(std::move(ids), std::bind_front(&PullEventImporter::store_events, this,
                                                               std::move(results), callback));
      });
}

void PullEventImporter::store_events(FleetReader::Results<PullEventQuery> results,
                                     const std::function<void(bool)>& callback) {
  bool has_more = false;
  bool has_advanced = false;
  for (auto& [gateway, result] : results) {
    if (result.error) continue;
    for (TransferStatus& status : result.reply.statuses) {
      if (!is_final(status.state) || !status.final_time || catalog_.has_final_status(status.id)) continue;
      pulls_.is_loaded(status.orbital_node) ? pulls_.read_log(status.orbital_node)
                                            : catalog_.set_status(std::move(status));
    }
    has_advanced |= std::exchange(cursors_[gateway], result.reply.cursor) != result.reply.cursor;
    has_more |= result.reply.has_more;
  }
  if (!has_advanced) return callback(false);
  put_node_record(context_.store, kEventCursorsRecord, cursors_);
  context_.store.request_commit(std::bind_front(callback, has_more));
}

void PullEventImporter::handle_query(const PullEventQuery& query,
                                     const ReplyHandler<PullEventQuery>& send_reply) {
  const auto read_events = [this, after_cursor = query.after_cursor] {
    PullEventQuery::Reply reply{.cursor = after_cursor};
    std::vector<CatalogEvent> events;
    try {
      events = catalog_.wait_for_events(after_cursor, kImportedPageSize, 0s);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidArgument) throw;
      return PullEventQuery::Reply{.has_more = true};  // The cursor is of an earlier disk.
    }
    for (CatalogEvent& event : events) {
      reply.cursor = event.cursor;
      if (event.status.direction == Direction::kPull || event.status.state == TransferState::kRefused)
        reply.statuses.push_back(std::move(event.status));
    }
    reply.has_more = events.size() == kImportedPageSize;
    return reply;
  };
  reply_from_worker<PullEventQuery>(context_.loop, WorkLane::kRead, read_events,
                                    [this, send_reply](RpcResult<PullEventQuery::Reply> result) {
                                      std::erase_if(result.reply.statuses,
                                                    [this](const TransferStatus& status) {
                                                      return !pulls_.is_loaded(status.orbital_node);
                                                    });
                                      send_reply(std::move(result));
                                    });
}

}  // namespace obt
