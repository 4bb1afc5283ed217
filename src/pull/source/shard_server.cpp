#include "pull/source/shard_server.h"

#include <spdlog/spdlog.h>

#include "transfer/transfer_factory.h"

namespace obt {
namespace {

constexpr Duration kLookupInterval = 900ms;  // A missing object may be put at any time.

}  // namespace

ShardServer::ShardServer(CustodyAgent& agent, ReplyTable& replies, DemandTable& demands, Archive& archive)
    : agent_(agent), replies_(replies), archive_(archive) {
  agent_.ledger.change_observers.add_observer(std::bind_front(&ShardServer::resolve_if_due, this));
  agent_.ledger.release_observers.add_observer(
      [this](const CustodyEntry& entry) { lookup_times_.erase(entry.id); });
  agent_.router.add_handler<Demand>([this, &demands](const MessageOrigin& origin, const Demand& demand) {
    if (origin.path != MessagePath::kDirect || !agent_.context.is_station(origin.node)) return;
    demands.set_demand(origin.node, demand);
    for (const DemandItem& item : demand.items) {
      if (const CustodyEntry* entry = agent_.ledger.find_entry(item.id)) resolve_if_due(*entry);
    }
  });
}

void ShardServer::resolve_if_due(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPull || !entry.manifest || entry.is_closed() || entry.announced_content)
    return;
  const auto lookup = lookup_times_.find(entry.id);
  if (lookup == lookup_times_.end() || agent_.get_time() - lookup->second >= kLookupInterval)
    resolve_request(entry, [] {});
}

void ShardServer::resolve_request(const CustodyEntry& entry, const std::function<void()>& callback) {
  lookup_times_[entry.id] = agent_.get_time();
  const auto content = std::make_shared<std::optional<Content>>();
  agent_.context.loop.submit_work(
      WorkLane::kRequest,
      [content, &archive = archive_, object = entry.manifest->name] {
        *content = archive.find_shard(object);
      },
      [this, content, callback, id = entry.id](const std::optional<Error>& error) {
        CustodyEntry* resolved_entry = agent_.ledger.find_entry(id);
        if (error) spdlog::warn("event=shard_lookup_failed id={} error={}", to_string(id), error->what());
        if (resolved_entry != nullptr && !error) issue_reply(*resolved_entry, *content);
        callback();
      });
}

void ShardServer::issue_reply(CustodyEntry& entry, std::optional<Content> content) {
  Manifest reply = *entry.manifest;
  if (content)
    content->segment_bytes = select_segment_bytes(agent_.context, entry.orbital_node, Direction::kPull);
  if (!reply.content) reply.content = content;
  reply.state = reply.content ? TransferState::kActive : TransferState::kFailed;
  reply.revision = reply.content ? 2 : 1;
  sign_manifest(reply, agent_.context.self, agent_.context.keys);
  replies_.merge_reply(entry, reply);
  if (reply.content) lookup_times_.erase(entry.id);
}

void ShardServer::read_fragment(const CustodyEntry& entry, Range range,
                                const CustodyPolicy::ReadCallback& callback) {
  const auto fragment = std::make_shared<std::optional<Fragment>>();
  agent_.context.loop.submit_work(
      WorkLane::kRequest,
      [fragment, &archive = archive_, content = *entry.find_content(), descriptor = *entry.descriptor,
       range] { *fragment = archive.read_shard_fragment(content, descriptor, range); },
      [fragment, callback, id = entry.id](const std::optional<Error>& error) {
        if (error) spdlog::warn("event=shard_read_failed id={} error={}", to_string(id), error->what());
        callback(std::move(*fragment));
      });
}

}  // namespace obt
