#include "roles/common/command_dispatcher.h"

#include "roles/common/priority_register.h"

namespace obt {
namespace {

constexpr Duration kSendDelay = 20ms;
constexpr Duration kVerdictInterval = 3s;

}  // namespace

CommandDispatcher::CommandDispatcher(EventLoop& loop, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                                     const SourceTracker& sources, StatusPublisher& statuses,
                                     FailureLookup find_failure, PrefixLookup find_prefix)
    : router_(router),
      ledger_(ledger),
      sources_(sources),
      statuses_(statuses),
      find_failure_(std::move(find_failure)),
      find_prefix_(std::move(find_prefix)),
      poster_(peers, router),
      commands_(loop, {kMaximumCommandsPerMessage, kSendDelay, MailboxPoster::kRefreshInterval},
                std::bind_front(&CommandDispatcher::send_commands, this)),
      verdicts_(loop, {kMaximumCommandsPerMessage, kSendDelay, kVerdictInterval},
                std::bind_front(&CommandDispatcher::send_verdicts, this)) {}

void CommandDispatcher::remove_commands(const CustodyEntry& entry) {
  for (Outbox<TransferId>* outbox : {&commands_, &verdicts_})
    outbox->remove_item(entry.orbital_node, entry.id);
}

void CommandDispatcher::update_command(const CustodyEntry& entry) {
  // The offer of a ground request carries its commands, until the node has adopted and signed it.
  const bool is_open = entry.manifest && !entry.is_closed() && entry.manifest->signer == entry.orbital_node;
  const bool has_command =
      is_open &&
      (entry.requested_priority || (entry.direction == Direction::kPull && entry.is_abandonment_requested));
  // A node that was rolled back takes the priority from the manifest that the message carries.
  const std::optional<SourceStatus>& status = sources_.get_knowledge(entry.id).source_status;
  const bool lacks_priority = is_open && status &&
                              PriorityRegister{.version = entry.manifest->priority_version}.is_newer_than(
                                  {.version = status->priority_version});
  const bool has_verdict = is_open && (needs_verdict(entry) || lacks_priority);
  if (!has_command) commands_.remove_item(entry.orbital_node, entry.id);
  if (!has_verdict) verdicts_.remove_item(entry.orbital_node, entry.id);
  if (!has_command && !has_verdict) return queued_messages_.erase(entry.id);
  const Bytes message = encode_tagged(compose_list({entry.id}));
  if (std::exchange(queued_messages_.edit(entry), message) != message)
    (has_command ? commands_ : verdicts_).add_item(entry.orbital_node, entry.id);
}

void CommandDispatcher::set_wait_reason(const CustodyEntry& entry, const std::optional<Reason>& reason) {
  if (!reason && !wait_reasons_.contains(entry.id)) return;
  wait_reasons_.edit(entry) = reason;
  update_command(entry);
}

// If the node reports a failure or a wait that the ground no longer has, a command without it withdraws it.
bool CommandDispatcher::needs_verdict(const CustodyEntry& entry) const {
  const SourceKnowledge& knowledge = sources_.get_knowledge(entry.id);
  if (entry.direction != Direction::kPush || knowledge.is_orphaned) return false;
  const std::optional<SourceStatus>& status = knowledge.source_status;
  return find_failure_(entry.id) || wait_reasons_.contains(entry.id) ||
         (status &&
          (status->state == TransferState::kFailed || status->reason.code == ReasonCode::kStoreUnavailable));
}

CommandList CommandDispatcher::compose_list(const std::vector<TransferId>& ids) const {
  CommandList list{.is_partial = true};
  for (const TransferId& id : ids) {
    const CustodyEntry& entry = *ledger_.find_entry(id);
    list.commands.push_back({*entry.manifest, entry.is_abandonment_requested, entry.requested_priority,
                             find_failure_(id), wait_reasons_.get(id), statuses_.find_abandoning_token(entry),
                             find_prefix_(id), entry.priority_version, entry.priority_revision});
  }
  return list;
}

// Every gateway that knows the transfer posts its commands, because the owner may hang.
void CommandDispatcher::send_commands(NodeId orbital_node, const std::vector<TransferId>& ids) {
  if (!router_.has_path(orbital_node)) {
    poster_.post_message(orbital_node, compose_list(ids));
    return;
  }
  poster_.forget_message(orbital_node);
  router_.send_message(orbital_node, compose_list(ids));
}

void CommandDispatcher::send_verdicts(NodeId orbital_node, const std::vector<TransferId>& ids) {
  if (sources_.is_in_contact(orbital_node)) router_.send_message(orbital_node, compose_list(ids));
}

}  // namespace obt
