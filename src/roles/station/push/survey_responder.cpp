#include "roles/station/push/survey_responder.h"

#include "roles/common/push/messages.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumPageEntries = 4096;
constexpr std::size_t kMaximumPageBytes = kMaximumControlMessageBytes / 4;

// A manifest with a position implies the earlier ones of its stream and chain, so only the last is sent.
SurveyReply compose_reply(Ledger& ledger, const MessageOrigin& gateway, const SurveyQuery& query) {
  SurveyReply reply{.nonce = query.nonce, .orbital_node = query.orbital_node, .last_id = query.after_id};
  std::map<std::pair<std::string_view, ChainId>, const Manifest*> chain_ends;
  std::size_t size_bytes = 0;
  for (std::size_t count = 0; count < kMaximumPageEntries && size_bytes < kMaximumPageBytes; ++count) {
    const CustodyEntry* entry = ledger.find_next_entry(query.orbital_node, std::exchange(reply.last_id, {}));
    if (entry == nullptr) break;
    reply.last_id = entry->id;
    if (!entry->manifest || entry->is_tentative) continue;
    const Manifest& manifest = *entry->manifest;
    const Claim& claim = entry->get_progress(gateway.node).claim;
    if (claim.boot_id == gateway.boot_id && claim.manifest_revision != 0) continue;
    if (!manifest.order.position) {
      size_bytes += encode_tagged(reply.manifests.emplace_back(manifest)).size();
      continue;
    }
    const Manifest*& end = chain_ends[{manifest.stream, manifest.order.position.chain}];
    if (end == nullptr) size_bytes += encode_tagged(manifest).size();
    if (end == nullptr || end->order.position < manifest.order.position) end = &manifest;
  }
  for (const auto& [key, manifest] : chain_ends) reply.manifests.push_back(*manifest);
  return reply;
}

}  // namespace

void serve_survey_queries(const NodeContext& context, MessageRouter& router, Ledger& ledger,
                          CustodyScopeKeeper& scope) {
  router.add_handler<SurveyQuery>([&](const MessageOrigin& origin, const SurveyQuery& query) {
    if (!context.is_gateway(origin.node)) return;
    SurveyReply reply = compose_reply(ledger, origin, query);
    reply.has_continuity = scope.check_continuity();
    router.send_message(origin.node, reply);
  });
}

}  // namespace obt
