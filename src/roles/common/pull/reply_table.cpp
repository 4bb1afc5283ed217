#include "roles/common/pull/reply_table.h"

#include "format/manifest/payload_secrets.h"
#include "format/manifest/restore_path.h"

namespace obt {

ReplyTable::ReplyTable(NodeContext& context, Ledger& ledger, BundleReceiver& receiver)
    : context_(context), ledger_(ledger) {
  receiver.reply_observers.add_observer(std::bind_front(&ReplyTable::merge_reply, this));
  for (auto& [id, entry] : ledger.get_entries()) {
    entry.announced_content = replies_.get(id).content;
    if (entry.announced_content) entry.announced_encryption = replies_.get(id).encryption;
    // A record of release 0.3.0 has no tag.
    if (entry.direction == Direction::kPull && entry.find_content() != nullptr)
      entry.payload_tag = compute_payload_tag(*entry.find_content(), entry.find_encryption());
  }
}

void ReplyTable::merge_reply(CustodyEntry& entry, const Manifest& reply) {
  // A missing file and a push that will never be published have the same revision.
  const auto get_order = [](const Manifest& manifest) {
    return std::pair(manifest.revision, manifest.outcome.is_unknown_push);
  };
  if (const Manifest* known = find_reply(entry.id); known != nullptr && get_order(*known) >= get_order(reply))
    return;
  replies_.edit(entry) = reply;
  verified_key_generations_.edit(entry) = context_.keys.get_generation();
  ledger_.announce_content(entry, reply.content, reply.encryption);
}

void ReplyTable::renew_reply(CustodyEntry& entry) {
  const std::uint64_t generation = context_.keys.get_generation();
  if (std::exchange(verified_key_generations_.edit(entry), generation) == generation ||
      verify_manifest_signature(replies_.get(entry.id), context_.keys)) {
    return;
  }
  if (context_.is_gateway(context_.self)) {
    Manifest& reply = replies_.edit(entry);
    if (reply.content && reply.encryption) {
      reply.encryption =
          wrap_pull_secret(reply, *reply.content, *reply.encryption, context_.self, context_.keys);
    }
    sign_manifest(reply, context_.self, context_.keys);
  } else {
    replies_.erase(entry);
  }
  for (auto& [peer, progress] : entry.peers) progress.sent_manifest_revision = 0;
  ledger_.announce_content(entry, replies_.get(entry.id).content, replies_.get(entry.id).encryption);
}

std::optional<Reason> ReplyTable::find_missing_object_reason(const CustodyEntry& entry) const {
  const Manifest* reply = find_reply(entry.id);
  if (reply == nullptr || reply->outcome.state != TransferState::kFailed || entry.find_content() != nullptr)
    return std::nullopt;
  return Reason{ReasonCode::kObjectMissing,
                fmt::format("the object \"{}\" does not exist in the archive{}", reply->name,
                            parse_restore_request(reply->name)
                                ? "; abandon the pull, and pull a file that `obt ls` lists there"
                                : "")};
}

}  // namespace obt
