// Signs the replies to pulls, reads their shards from the object store, and notices which cannot be served.
#pragma once

#include "archive/files/restore_references.h"
#include "archive/publication/archive.h"
#include "archive/shards/object_fragment_reader.h"
#include "archive/status/summary_table.h"
#include "base/core/retried_job.h"
#include "base/core/round_robin_set.h"
#include "roles/common/pull/reply_table.h"
#include "roles/gateway/pull/payload_planner.h"
#include "roles/gateway/pull/published_push.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {

class ShardServer {
 public:
  using ReadCallback = std::function<void(std::optional<Fragment>)>;

  struct Handlers {
    // A missing object was put, or a shard has become unreadable or readable.
    Ledger::EntryHandler handle_availability_change;
    // The object of a pull without content exists. The pull gets it once the log has it.
    std::function<void(const CustodyEntry&)> handle_discovery;
  };

  ShardServer(NodeContext& context, Ledger& ledger, ReplyTable& replies, Archive& archive, Catalog& catalog,
              PayloadPlanner& payloads, const SummaryTable& summaries, Handlers handlers);

  // Sets the content and payload_plan of the tickets without content, if their objects exist. Blocks, and is
  // thread-safe.
  void look_up_contents(std::span<IssuedTicket> tickets, const std::string& node_name) const;
  void plan_payloads(std::span<IssuedTicket> tickets,
                     const std::string& node_name) const;  // Of their content.
  // Marks the tickets whose shards await recompression. Blocks, and is thread-safe.
  void mark_provisional_tickets(std::span<IssuedTicket* const> tickets) const;
  // Gives the ticket its shard's smallest payload that its node decodes. Blocks, and is thread-safe.
  void select_smallest_payload(IssuedTicket& ticket) const;
  // References the visible pushes that the tickets restore, and resets the content of those that were deleted
  // first. `reference` says where the tickets are logged. Blocks, and is thread-safe.
  void reference_restored_files(std::span<IssuedTicket> tickets, RestoreReference reference) const;
  void issue_reply(CustodyEntry& entry, const Ticket& ticket, const IssuedTicket& record);
  // For a provisional ticket, or for any later ticket of a provisional pull.
  void issue_provisional_reply(CustodyEntry& entry, const Ticket& ticket, const IssuedTicket& issued);
  // Replies with the content alone, so that data flows while the request waits for its ticket.
  void reply_without_ticket(const CustodyEntry& entry);
  void read_fragment(const CustodyEntry& entry, Range range, const ReadCallback& callback);

  // The payload that a new pull would get, if the object still has the file of request.content. Blocks, and
  // is thread-safe.
  std::optional<Content> find_current_payload(const Manifest& request) const;
  // What a reply or an offer with the entry's content says, with a newly wrapped secret.
  std::optional<PayloadEncryption> describe_encryption(const CustodyEntry& entry) const;
  bool lacks_payload_key(const CustodyEntry& entry) const;  // The one that the pull names.
  std::optional<Reason> find_read_failure(const TransferId& id) const;
  // Another payload of an unreadable shard's content.
  std::optional<Content> find_replacement(const TransferId& id) const {
    return read_failures_.get(id).replacement;
  }
  // A read failure without a replacement, or a missing object.
  std::optional<Reason> find_failure(const CustodyEntry& entry) const;
  std::uint64_t get_ticket_number(const TransferId& id) const;  // In its reply, or 0.
  bool is_provisional(const TransferId& id) const;
  const Manifest* find_final_reply(const TransferId& id) const {
    return is_provisional(id) ? nullptr : replies_.find_reply(id);
  }
  std::optional<PlannedPull> find_plan(const CustodyEntry& entry) const { return payloads_.find_plan(entry); }
  ObjectStore& get_object_store() const { return *archive_.get_object_store(); }

  void handle_manifest_change(CustodyEntry& entry);
  void start_lookup(const CustodyEntry& entry);
  void release_restored_file(const CustodyEntry& entry);  // Call it once its pull has ended or is abandoned.
  void remove_entry(const CustodyEntry& entry);

 private:
  enum class LookupState { kPending, kProvisional, kComplete, kUnknownPush };

  PublishedFiles get_published_files() const { return {catalog_, archive_.get_object_store()}; }
  struct ReadFailure {
    Reason reason;
    Range range;
    Sha256Digest payload_sha256{};
    MonotonicTime retry_time;
    std::optional<Content> replacement;
  };
  struct Lookup {
    std::optional<PlannedPull> planned_pull;
    std::optional<Content> content;
    LookupState state = LookupState::kComplete;
  };

  // Both block. `latest` has no content while a restored archive awaits the report of a node of its result.
  std::optional<Content> find_content(const Manifest& request) const;
  bool awaits_report(const Manifest& request) const;

  void sign_reply(CustodyEntry& entry, const Ticket& ticket, const std::optional<Content>& content,
                  LookupState lookup_state);
  std::shared_ptr<ObjectFragmentReader> find_push_reader(const CustodyEntry& entry);
  void handle_read_result(CustodyEntry& entry, Range range, const std::optional<Error>& error);
  void schedule_retry(const TransferId& id);
  void finish_retries(CustodyEntry& entry);
  void expire_failures();
  void retry_pulls();
  void retry_read(const CustodyEntry& entry);
  void look_up_replacement(const CustodyEntry& entry, ReadFailure failure);
  void record_read_failure(CustodyEntry& entry, const ReadFailure& failure);
  void run_lookup(const Manifest& request, Lookup& lookup) const;  // Blocks.

  void record_store_result(const CustodyEntry& entry, const std::optional<Error>& error);

  NodeContext& context_;
  Ledger& ledger_;
  ReplyTable& replies_;
  Archive& archive_;
  Catalog& catalog_;
  PayloadPlanner& payloads_;
  const SummaryTable& summaries_;
  const Handlers handlers_;
  const std::map<NodeId, std::string> orbital_names_;  // For worker threads. A rename needs a restart.
  EntryTable<std::shared_ptr<ObjectFragmentReader>> push_readers_{ledger_};
  EntryTable<ReadFailure> read_failures_{ledger_};
  RoundRobinSet<TransferId> unavailable_ids_;  // Their objects are missing or unreadable.
  std::set<TransferId> busy_ids_;              // A lookup or a retry is under way.
  RetriedJob reference_collection_{
      context_.loop,
      context_.problems,
      {.subject = "restores", .action = "remove the claims of finished restores"},
      [this] { return JobAttempt{[this] { collect_restore_references(get_object_store(), catalog_); }}; }};
  std::map<TransferId, MonotonicTime> failure_times_;  // Of pulls whose last store request has failed.
  Timer failure_timer_{context_.loop, [this] { expire_failures(); }};
  std::set<TransferId> delayed_ids_;  // reply_without_ticket() has yet to start their lookups.
  Timer retry_timer_{context_.loop, [this] { retry_pulls(); }};
};

}  // namespace obt
