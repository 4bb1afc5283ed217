#include "roles/gateway/pull/shard_server.h"

#include <spdlog/spdlog.h>

#include "archive/files/closed_logs.h"
#include "archive/shards/shard_recompression.h"
#include "archive/shards/shard_store.h"
#include "base/security/stream_prefixes.h"
#include "format/manifest/payload_secrets.h"
#include "roles/common/transfer_factory.h"

namespace obt {
namespace {

// An object may be put, or put again, at any time.
constexpr Duration kRetryInterval = 1s;
constexpr std::size_t kPullsPerRetry = 16;
constexpr int kRetryIdleFactor = 4;  // The retry of a damaged visible file reads all of it.
constexpr Duration kReferenceCollectionDelay = 5s;
constexpr Duration kTicketTimeout = 2s;
constexpr Duration kFailureLifetime = 10s;
// It depends on no plan or clock, so that every gateway describes a payload alike. Another size needs
// another PayloadCipher key: two segments that end at one offset have one keystream.
constexpr std::uint32_t kPullSegmentBytes = kMinimumSegmentBytes;

// A reply replaces those with a lower ticket number. For one number, its content is first unknown or
// provisional, then missing or known.
std::uint64_t compute_reply_revision(const Manifest& reply, bool is_provisional) {
  if (reply.content && !is_provisional) return 3 * reply.ticket->number + 3;
  return 3 * reply.ticket->number + (reply.outcome.state == TransferState::kFailed ? 2 : 1);
}

bool is_shard_lost(const Error& error) {
  return error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kMalformedData;
}

std::optional<Sha256Digest> find_base_digest(const IssuedTicket& ticket) {
  if (ticket.payload_plan && ticket.payload_plan->base) return ticket.payload_plan->base->file.sha256;
  return ticket.content->base ? std::optional(ticket.content->base->sha256) : std::nullopt;
}

bool is_source_covered(const Manifest& request, const Content& file) {
  return covers_name(request.pull.source_prefixes, get_access_name(file.get_origin()));
}

std::optional<PlannedPull> find_planned_pull(const IssuedTicket& ticket) {
  if (!ticket.content || !ticket.payload_plan) return std::nullopt;
  return PlannedPull{*ticket.content, *ticket.payload_plan};
}

}  // namespace

ShardServer::ShardServer(NodeContext& context, Ledger& ledger, ReplyTable& replies, Archive& archive,
                         Catalog& catalog, PayloadPlanner& payloads, const SummaryTable& summaries,
                         Handlers handlers)
    : context_(context),
      ledger_(ledger),
      replies_(replies),
      archive_(archive),
      catalog_(catalog),
      payloads_(payloads),
      summaries_(summaries),
      handlers_(std::move(handlers)),
      orbital_names_(list_orbital_names(context.cluster)) {}

void ShardServer::remove_entry(const CustodyEntry& entry) {
  unavailable_ids_.erase(entry.id);
  record_store_result(entry, std::nullopt);
  release_restored_file(entry);
}

void ShardServer::release_restored_file(const CustodyEntry& entry) {
  if (entry.direction == Direction::kPull && entry.manifest && parse_restore_request(entry.manifest->name))
    reference_collection_.schedule_attempt(kReferenceCollectionDelay);
}

void ShardServer::handle_manifest_change(CustodyEntry& entry) {
  const Manifest* reply = replies_.find_reply(entry.id);
  if (reply != nullptr && !reply->content) schedule_retry(entry.id);
  const Content* content = entry.find_content();
  if (read_failures_.contains(entry.id) && content != nullptr &&
      read_failures_.get(entry.id).payload_sha256 != content->payload_sha256)
    finish_retries(entry);
}

void ShardServer::look_up_contents(std::span<IssuedTicket> tickets, const std::string& node_name) const {
  std::vector<BlockingJob> jobs;
  for (IssuedTicket& ticket : tickets) {
    if (ticket.content) continue;
    jobs.emplace_back([&, this] {
      ticket.content = find_content(ticket.request);
      if (ticket.content) payloads_.plan_payload(ticket, node_name);
    });
  }
  get_object_store().run_jobs(jobs);
}

void ShardServer::plan_payloads(std::span<IssuedTicket> tickets, const std::string& node_name) const {
  std::vector<BlockingJob> jobs;
  jobs.reserve(tickets.size());
  for (IssuedTicket& ticket : tickets)
    jobs.emplace_back([&, this] { payloads_.plan_payload(ticket, node_name); });
  get_object_store().run_jobs(jobs);
}

void ShardServer::mark_provisional_tickets(std::span<IssuedTicket* const> tickets) const {
  std::vector<BlockingJob> jobs;
  for (IssuedTicket* ticket : tickets) {
    if (!ticket->content || ticket->payload_plan) continue;
    jobs.emplace_back([this, ticket] {
      ticket->is_provisional = has_recompression_job(get_object_store(), *ticket->content);
      // The job may have ended since the lookup.
      if (!ticket->is_provisional &&
          (ticket->content->compression == Compression::kZstd || ticket->content->may_be_unwrapped))
        select_smallest_payload(*ticket);
    });
  }
  get_object_store().run_jobs(jobs);
}

void ShardServer::select_smallest_payload(IssuedTicket& ticket) const {
  ticket.content = select_recompressed_content(get_object_store(), *ticket.content,
                                               summaries_.get_payload_version(ticket.request.orbital_node));
}

void ShardServer::reference_restored_files(std::span<IssuedTicket> tickets,
                                           RestoreReference reference) const {
  std::vector<BlockingJob> reference_jobs;
  std::vector<BlockingJob> check_jobs;
  for (IssuedTicket& ticket : tickets) {
    const std::optional<RestorePath> path =
        ticket.content ? parse_restore_path(ticket.content->get_origin()) : std::nullopt;
    if (!path) continue;
    reference.pull_id = ticket.request.id;
    reference.sha256 = ticket.content->sha256;
    reference.file_key = ticket.content->get_origin();
    reference.base_sha256 = find_base_digest(ticket);
    reference_jobs.emplace_back(
        [this, reference] { create_restore_reference(get_object_store(), reference); });
    check_jobs.emplace_back([this, &ticket, path] {
      if (!find_published_push(get_published_files(), *path)) ticket.content.reset();
    });
  }
  if (reference_jobs.empty()) return;
  get_object_store().run_jobs(reference_jobs);
  get_published_files().fence_deletions();
  get_object_store().run_jobs(check_jobs);
}

bool ShardServer::awaits_report(const Manifest& request) const {
  const std::optional<RestorePath> path = parse_restore_request(request.name);
  if (!path || path->sequence || (path->step_rank && path->step_rank->step.number) ||
      !has_been_restored(get_object_store()))
    return false;
  std::vector<TransferStatus> files;
  if (path->step_rank) {
    for (GroupStep& step : get_published_files().select_group_steps(path->stream, path->step_rank->step))
      std::ranges::move(step.members, std::back_inserter(files));
  } else if (std::optional<TransferStatus> file = get_published_files().find_push(*path)) {
    files.push_back(std::move(*file));
  }
  return explain_awaited_report(get_object_store(), orbital_names_, files).has_value();
}

std::optional<Content> ShardServer::find_content(const Manifest& request) const {
  try {
    if (awaits_report(request)) return std::nullopt;
    if (const std::optional<RestorePath> path = parse_restore_request(request.name)) {
      std::optional<Content> file = find_published_push(get_published_files(), *path);
      if (file && !is_source_covered(request, *file)) return std::nullopt;
      if (file || !path->step_rank) return file;  // Release 0.4.0 stored shards with a rank's path.
    }
    return find_shard(get_object_store(), request.name, summaries_.get_payload_version(request.orbital_node));
  } catch (const Error& error) {
    if (!is_shard_lost(error)) throw;
    spdlog::debug("event=shard_lookup_failed id={} error={}", to_string(request.id), error.what());
    return std::nullopt;
  }
}

std::optional<Content> ShardServer::find_current_payload(const Manifest& request) const {
  Manifest resolved_request = request;
  resolved_request.name = request.get_resolved_name();
  std::optional<Content> content = find_content(resolved_request);
  if (!content || content->sha256 != request.content->sha256) return std::nullopt;
  content->segment_bytes = kPullSegmentBytes;
  return content;
}

void ShardServer::issue_reply(CustodyEntry& entry, const Ticket& ticket, const IssuedTicket& record) {
  if (ticket.number < get_ticket_number(entry.id)) return;  // The log is being read again.
  // The log overrides what a restored store has lost, or what release 0.3.0 never logged.
  if (record.content && entry.announced_content &&
      entry.announced_content->sha256 != record.content->sha256 &&
      ticket.number > get_ticket_number(entry.id))
    ledger_.announce_content(entry, std::nullopt);
  const std::optional<PlannedPull> planned_pull = find_planned_pull(record);
  if (planned_pull) payloads_.set_plan(entry, *planned_pull);
  const bool needs_lookup =
      planned_pull || entry.manifest->pull.offered_base || parse_restore_request(entry.manifest->name);
  sign_reply(entry, ticket, planned_pull ? std::nullopt : record.content,
             needs_lookup ? LookupState::kPending : LookupState::kComplete);
  if (entry.find_content() == nullptr) {
    if (needs_lookup && busy_ids_.size() < kPullsPerRetry) start_lookup(entry);
  } else if (unavailable_ids_.contains(entry.id) && !read_failures_.contains(entry.id)) {
    finish_retries(entry);
  }
}

void ShardServer::issue_provisional_reply(CustodyEntry& entry, const Ticket& ticket,
                                          const IssuedTicket& issued) {
  if (ticket.number < get_ticket_number(entry.id) || !issued.content) return;  // The log is being read again.
  if (!issued.is_provisional) ledger_.announce_content(entry, std::nullopt);
  sign_reply(entry, ticket, issued.content,
             issued.is_provisional ? LookupState::kProvisional : LookupState::kComplete);
}

bool ShardServer::is_provisional(const TransferId& id) const {
  const Manifest* reply = replies_.find_reply(id);
  return reply != nullptr && reply->content && reply->ticket &&
         reply->revision == compute_reply_revision(*reply, /*is_provisional=*/true);
}

// A pull keeps the content that it has, so that every gateway serves the same version of the object.
void ShardServer::sign_reply(CustodyEntry& entry, const Ticket& ticket, const std::optional<Content>& content,
                             LookupState lookup_state) {
  Manifest reply = *entry.manifest;
  reply.ticket = ticket;
  if (const Content* known_content = entry.find_content()) {
    reply.content = *known_content;
    reply.encryption = describe_encryption(entry);
  } else if (content) {
    reply.content = content;
    reply.content->segment_bytes = kPullSegmentBytes;
    reply.encryption = wrap_pull_secret(reply, *reply.content, {}, context_.self, context_.keys);
  }
  reply.outcome.state = reply.content || lookup_state == LookupState::kPending ? TransferState::kActive
                                                                               : TransferState::kFailed;
  reply.outcome.is_unknown_push = !reply.content && lookup_state == LookupState::kUnknownPush;
  reply.revision = compute_reply_revision(reply, lookup_state == LookupState::kProvisional);
  sign_manifest(reply, context_.self, context_.keys);
  replies_.merge_reply(entry, reply);
}

std::optional<PayloadEncryption> ShardServer::describe_encryption(const CustodyEntry& entry) const {
  const PayloadEncryption* current = entry.find_encryption();
  if (current == nullptr) return std::nullopt;
  return wrap_pull_secret(*entry.manifest, *entry.find_content(), *current, context_.self, context_.keys);
}

bool ShardServer::lacks_payload_key(const CustodyEntry& entry) const {
  const PayloadEncryption* encryption = entry.find_encryption();
  return encryption != nullptr &&
         std::ranges::count(context_.keys.list_payload_key_ids(), encryption->key_id) == 0;
}

// Only a ticket can be provisional, and most arrive soon. So a shard that awaits recompression waits for it.
void ShardServer::reply_without_ticket(const CustodyEntry& entry) {
  if (replies_.find_reply(entry.id) != nullptr || !delayed_ids_.insert(entry.id).second) return;
  const auto delay = std::make_shared<Duration>();
  const auto reply = [this, id = entry.id] {
    delayed_ids_.erase(id);
    if (const CustodyEntry* pull = ledger_.find_entry(id);
        pull != nullptr && replies_.find_reply(id) == nullptr)
      start_lookup(*pull);
  };
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, delay, object = entry.manifest->name] {
        const std::optional<ShardEntry> shard = find_shard_entry(get_object_store(), object);
        if (shard && has_recompression_job(get_object_store(), shard->content)) *delay = kTicketTimeout;
      },
      [this, delay, reply](const std::optional<Error>&) {  // The lookup reports a failing store.
        context_.loop.schedule_callback(context_.get_time() + *delay, reply);
      });
}

void ShardServer::read_fragment(const CustodyEntry& entry, Range range, const ReadCallback& callback) {
  if (lacks_payload_key(entry)) {
    record_store_result(entry, make_missing_key_error(*entry.find_encryption()));
    context_.loop.schedule_callback(context_.get_time(), std::bind_front(callback, std::nullopt));
    return;
  }
  const auto fragment = std::make_shared<std::optional<Fragment>>();
  const std::shared_ptr<ObjectFragmentReader> reader = find_push_reader(entry);
  context_.loop.submit_work(
      WorkLane::kRequest,
      [fragment, &archive = archive_, content = *entry.find_content(), descriptor = *entry.descriptor, range,
       reader, cipher = entry.create_cipher(context_.keys),
       object = entry.manifest ? entry.manifest->name : ""] {
        Fragment read = reader ? reader->read_fragment(descriptor, range)
                               : archive.read_shard_fragment(content, descriptor, range, object);
        if (cipher) cipher->encrypt_fragment(read);
        *fragment = std::move(read);
      },
      [this, fragment, callback, range, reader, id = entry.id,
       generation = entry.payload_generation](const std::optional<Error>& error) {
        CustodyEntry* read_entry = ledger_.find_entry(id);
        if (read_entry == nullptr || read_entry->payload_generation != generation)
          return callback(std::nullopt);
        // The reader's hash states come from the damaged bytes, and would reject the repaired file.
        if (error && is_shard_lost(*error) && push_readers_.get(id) == reader) push_readers_.erase(id);
        handle_read_result(*read_entry, range, error);
        callback(std::move(*fragment));
      });
}

std::shared_ptr<ObjectFragmentReader> ShardServer::find_push_reader(const CustodyEntry& entry) {
  const Content& content = *entry.find_content();
  if (content.origin.empty()) return nullptr;
  std::shared_ptr<ObjectFragmentReader>& reader = push_readers_.edit(entry);
  if (!reader || reader->get_content() != content)
    reader = std::make_shared<ObjectFragmentReader>(get_object_store(), content);
  return reader;
}

std::optional<Reason> ShardServer::find_read_failure(const TransferId& id) const {
  return read_failures_.contains(id) ? std::optional(read_failures_.get(id).reason) : std::nullopt;
}

std::optional<Reason> ShardServer::find_failure(const CustodyEntry& entry) const {
  if (!read_failures_.contains(entry.id)) return replies_.find_missing_object_reason(entry);
  return find_replacement(entry.id) ? std::nullopt : find_read_failure(entry.id);
}

std::uint64_t ShardServer::get_ticket_number(const TransferId& id) const {
  const Manifest* reply = replies_.find_reply(id);
  return reply != nullptr && reply->ticket ? reply->ticket->number : 0;
}

// Only an answer of the store fails a pull. After any other error, the sender reads again.
void ShardServer::handle_read_result(CustodyEntry& entry, Range range, const std::optional<Error>& error) {
  record_store_result(entry, error && !is_shard_lost(*error) ? error : std::nullopt);
  if (error && is_shard_lost(*error) && payloads_.repair_payload(entry)) return;
  if (read_failures_.contains(entry.id)) {
    if (!error && read_failures_.get(entry.id).range == range) finish_retries(entry);
    return;
  }
  if (!error) return;
  spdlog::warn("event=shard_read_failed id={} error={}", to_string(entry.id), error->what());
  if (!is_shard_lost(*error)) return;
  const bool is_shard = entry.find_content()->get_origin().empty();
  const ReadFailure failure{
      {ReasonCode::kDataLost,
       fmt::format("the archive has lost the data of \"{}\" ({}); {}, or abandon the pull",
                   entry.manifest->name, error->what(),
                   is_shard ? "put the same content again" : "copy the file back from a backup")},
      range,
      entry.find_content()->payload_sha256};
  if (!is_shard) return record_read_failure(entry, failure);
  if (!busy_ids_.contains(entry.id)) look_up_replacement(entry, failure);
}

void ShardServer::record_read_failure(CustodyEntry& entry, const ReadFailure& failure) {
  read_failures_.edit(entry) = failure;
  schedule_retry(entry.id);
  handlers_.handle_availability_change(entry);
}

void ShardServer::record_store_result(const CustodyEntry& entry, const std::optional<Error>& error) {
  if (!error) {
    if (failure_times_.erase(entry.id) > 0)
      context_.problems.clear_problem(kStoreRequestFailed, to_string(entry.id));
    return;
  }
  failure_times_[entry.id] = context_.get_time();
  failure_timer_.arm_after(kFailureLifetime);
  context_.problems.report_problem(
      kStoreRequestFailed, {to_string(entry.id), entry.orbital_node,
                            fmt::format("cannot read \"{}\": {}", entry.manifest->name, error->what()),
                            RetryOptions().remedy, to_string(entry.id)});
}

// No read follows a failed one if another gateway has taken over the pull.
void ShardServer::expire_failures() {
  std::erase_if(failure_times_, [this](const auto& item) {
    const bool is_expired = context_.get_time() - item.second >= kFailureLifetime;
    if (is_expired) context_.problems.clear_problem(kStoreRequestFailed, to_string(item.first));
    return is_expired;
  });
  if (!failure_times_.empty()) failure_timer_.arm_after(kFailureLifetime);
}

void ShardServer::schedule_retry(const TransferId& id) {
  unavailable_ids_.insert(id);
  retry_timer_.arm_after(kRetryInterval);
}

void ShardServer::finish_retries(CustodyEntry& entry) {
  read_failures_.erase(entry.id);
  unavailable_ids_.erase(entry.id);
  retry_timer_.arm_after(0s);  // The others may have become available with it.
  handlers_.handle_availability_change(entry);
}

void ShardServer::retry_pulls() {
  if (unavailable_ids_.empty()) return;
  retry_timer_.arm_after(kRetryInterval);
  for (const TransferId& id :
       unavailable_ids_.select_next(kPullsPerRetry - std::min(busy_ids_.size(), kPullsPerRetry))) {
    const CustodyEntry& entry = *ledger_.find_entry(id);
    if (!read_failures_.contains(id)) {
      start_lookup(entry);
    } else if (read_failures_.get(id).retry_time <= context_.get_time() && busy_ids_.insert(id).second) {
      retry_read(entry);
    }
  }
}

void ShardServer::retry_read(const CustodyEntry& entry) {
  read_fragment(entry, read_failures_.get(entry.id).range,
                [this, id = entry.id, start_time = context_.get_time()](const auto&) {
                  busy_ids_.erase(id);
                  if (!read_failures_.contains(id)) return;
                  const CustodyEntry& failed_entry = *ledger_.find_entry(id);
                  if (failed_entry.find_content()->get_origin().empty())
                    return look_up_replacement(failed_entry, read_failures_.get(id));
                  const MonotonicTime now = context_.get_time();
                  read_failures_.edit(failed_entry).retry_time = now + kRetryIdleFactor * (now - start_time);
                });
}

// The store may have another payload of the file: the lost one was a delta, or a put has encoded the same
// content differently. A new `failure` is recorded only with that result, because such a pull has not failed.
void ShardServer::look_up_replacement(const CustodyEntry& entry, ReadFailure failure) {
  busy_ids_.insert(entry.id);
  const auto shard = std::make_shared<std::optional<Content>>();
  Manifest request = *entry.manifest;
  request.content = *entry.find_content();
  context_.loop.submit_work(
      WorkLane::kRequest, [this, shard, request] { *shard = find_current_payload(request); },
      [this, shard, id = entry.id, failure = std::move(failure),
       was_recorded = read_failures_.contains(entry.id)](
          const std::optional<Error>&) mutable {  // The read reports a failing store.
        busy_ids_.erase(id);
        CustodyEntry* failed_entry = ledger_.find_entry(id);
        const Content* content = failed_entry != nullptr ? failed_entry->find_content() : nullptr;
        if (content == nullptr || content->payload_sha256 != failure.payload_sha256 ||
            was_recorded != read_failures_.contains(id))
          return;
        const bool is_new_replacement =
            *shard && (*shard)->payload_sha256 != failure.payload_sha256 && *shard != failure.replacement;
        if (is_new_replacement) failure.replacement = *shard;
        if (is_new_replacement || !was_recorded) record_read_failure(*failed_entry, failure);
      });
}

void ShardServer::run_lookup(const Manifest& request, Lookup& lookup) const {
  if (lookup.planned_pull) {
    lookup.content = payloads_.find_content(*lookup.planned_pull);
    lookup.state = LookupState::kPending;
    return;
  }
  if (!request.content && awaits_report(request)) {
    lookup.state = LookupState::kPending;
    return;
  }
  lookup.content = request.content ? request.content : find_content(request);
  const std::optional<RestorePath> path = parse_restore_request(request.name);
  if (lookup.content || !path) return;
  const std::optional<Content> file =
      request.pull.source_prefixes.empty() ? std::nullopt : find_published_push(get_published_files(), *path);
  if (file ? !is_source_covered(request, *file) : get_published_files().is_unknown_push(*path))
    lookup.state = LookupState::kUnknownPush;
}

void ShardServer::start_lookup(const CustodyEntry& entry) {
  if (!busy_ids_.insert(entry.id).second) return;
  const auto lookup = std::make_shared<Lookup>(Lookup{payloads_.find_plan(entry)});
  context_.loop.submit_work(
      WorkLane::kRequest, [this, lookup, request = *entry.manifest] { run_lookup(request, *lookup); },
      [this, lookup, id = entry.id](const std::optional<Error>& error) {
        busy_ids_.erase(id);
        CustodyEntry* found_entry = ledger_.find_entry(id);
        if (found_entry == nullptr) return;
        record_store_result(*found_entry, error);
        if (error || is_provisional(id)) return;
        if (payloads_.find_plan(*found_entry).value_or(PlannedPull()).file !=
            lookup->planned_pull.value_or(PlannedPull()).file)
          return start_lookup(*found_entry);  // The log has decided meanwhile.
        if (lookup->content && !lookup->planned_pull && found_entry->find_content() == nullptr) {
          schedule_retry(id);
          return handlers_.handle_discovery(*found_entry);
        }
        const Manifest* reply = replies_.find_reply(id);
        const bool has_earlier_reply = reply != nullptr;
        sign_reply(*found_entry, has_earlier_reply ? reply->ticket.value_or(Ticket{}) : Ticket{},
                   lookup->content, lookup->state);
        if (found_entry->find_content() == nullptr) {
          if (lookup->planned_pull) payloads_.start_encoding(*found_entry);
        } else if (has_earlier_reply && !read_failures_.contains(id)) {
          finish_retries(*found_entry);
        }
      });
}

}  // namespace obt
