#include "roles/gateway/pull/shard_check_responder.h"

#include "roles/common/pull/messages.h"

namespace obt {

// A node repeats its check until it has a reply, so a failed lookup or a second one at a time gets none.
void serve_shard_checks(const NodeContext& context, MessageRouter& router, Archive& archive) {
  const auto busy_nodes = std::make_shared<std::set<NodeId>>();
  router.add_handler<ShardCheck>([&, busy_nodes](const MessageOrigin& origin, const ShardCheck& check) {
    if (!context.is_orbital(origin.node) || check.names.size() > ShardCheck::kMaximumNameCount) return;
    for (const auto& [nonce, name] : check.names) validate_object_name(name);
    if (!busy_nodes->insert(origin.node).second) return;
    const auto reply = std::make_shared<ShardCheck>();
    context.loop.submit_work(
        WorkLane::kRequest,
        [&archive, reply, names = check.names] {
          std::vector<BlockingJob> jobs;
          jobs.reserve(names.size());
          for (const auto& item : names) {
            jobs.emplace_back([&, &digest = reply->digests[item.first]] {
              if (const std::optional<Content> shard = archive.find_shard(item.second))
                digest = shard->sha256;
            });
          }
          archive.get_object_store()->run_jobs(jobs);
        },
        [&router, busy_nodes, reply, node = origin.node](const std::optional<Error>& error) {
          busy_nodes->erase(node);
          if (!error) router.send_message(node, *reply);
        });
  });
}

}  // namespace obt
