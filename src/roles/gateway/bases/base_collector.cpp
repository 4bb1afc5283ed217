#include "roles/gateway/bases/base_collector.h"

#include <spdlog/spdlog.h>

#include "archive/shards/shard_records.h"

namespace obt {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMaximumQueryInterval = 16s;
constexpr Duration kShardDeletionInterval = 5s;
constexpr Duration kListingInterval = 1h;
constexpr Duration kScanDelay = 100ms;  // A batch of outcomes shares one scan.

RetryOptions create_retry_options(const std::string& verb) {
  return {.subject = verb + " bases", .action = verb + " the retained bases below bases/"};
}

}  // namespace

BaseCollector::BaseCollector(const NodeContext& context, PeerTable& peers, MessageRouter& router,
                             Ledger& ledger, const Catalog& catalog, ObjectStore& store,
                             const DecommissionList& decommissions, std::function<bool()> is_catalog_current)
    : context_(context),
      peers_(peers),
      router_(router),
      catalog_(catalog),
      store_(store),
      decommissions_(decommissions),
      is_catalog_current_(std::move(is_catalog_current)),
      references_(context, router, ledger),
      listing_job_(context.loop, context.problems, create_retry_options("list"),
                   [this] { return prepare_listing(); }),
      scan_job_(context.loop, context.problems, create_retry_options("check"),
                [this] { return prepare_scan(); }),
      removal_job_(context.loop, context.problems, create_retry_options("remove"),
                   [this] { return prepare_removal(); }),
      shard_deletion_job_(context.loop, context.problems, create_retry_options("revalidate"),
                          [this] { return prepare_shard_deletion_check(); }),
      unsharing_job_(context.loop, context.problems, create_retry_options("copy"),
                     [this] { return prepare_unsharing(); }) {
  router_.add_handler<BaseRelease>(std::bind_front(&BaseCollector::handle_release, this));
  schedule_listing();
}

void BaseCollector::schedule_listing() { listing_job_.schedule_attempt(kPollInterval); }

void BaseCollector::schedule_scan(const std::string& owner_name, const std::string& stream) {
  changed_streams_.emplace(owner_name, stream);
  scan_job_.schedule_attempt(kScanDelay);
}

NodeId BaseCollector::find_orbital_node(const std::string& name) const {
  const auto node = std::ranges::find(context_.cluster.nodes, name, &NodeConfig::name);
  return node != context_.cluster.nodes.end() && node->role == Role::kOrbital ? node->id : kNoNode;
}

// Every gateway collects the bases of a node that has left the cluster file.
bool BaseCollector::is_assigned(const std::string& owner_name) const {
  const NodeId node = find_orbital_node(owner_name);
  return node == kNoNode || peers_.select_gateway(node) == context_.self;
}

// Finds the streams of the owners that are newly assigned to this gateway.
JobAttempt BaseCollector::prepare_listing() {
  if (!is_catalog_current_()) {
    listing_job_.schedule_attempt(kPollInterval);
    return {};
  }
  std::set<std::string> skipped_names = listed_owner_names_;
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    if (peers_.select_gateway(node) == context_.self) continue;
    const std::string name = context_.get_name(node);
    skipped_names.insert(name);
    listed_owner_names_.erase(name);
    owners_.erase(name);
  }
  const auto streams = std::make_shared<std::vector<StreamKey>>();
  return {[this, streams, skipped_names] {
            for (const std::string& name : list_base_owners(store_)) {
              if (skipped_names.contains(name)) continue;
              for (const std::string& stream : list_base_streams(store_, name))
                streams->emplace_back(name, stream);
            }
            for (const auto& [name, key] : list_pulled_bases(store_)) {
              if (!skipped_names.contains(name)) streams->emplace_back(name, key.stream);
            }
          },
          [this, streams] {
            for (const auto& [name, stream] : *streams) {
              listed_owner_names_.insert(name);
              schedule_scan(name, stream);
              if (!store_.is_remote() && stream != kPulledBaseStream) unsharing_queue_.emplace(name, stream);
            }
            if (!unsharing_queue_.empty()) unsharing_job_.schedule_attempt();
            relisting_timer_.arm_after(kListingInterval);
          }};
}

JobAttempt BaseCollector::prepare_unsharing() {
  if (unsharing_queue_.empty()) return {};
  // The streams take turns, because a base may be too large for the free space.
  const auto next = unsharing_queue_.upper_bound(last_unshared_stream_);
  const StreamKey stream = last_unshared_stream_ =
      next == unsharing_queue_.end() ? *unsharing_queue_.begin() : *next;
  return {[this, stream] { BaseStore(store_, "objects/" + stream.first, stream.second).unshare_bases(); },
          [this, stream] {
            unsharing_queue_.erase(stream);
            unsharing_job_.schedule_attempt();
          }};
}

JobAttempt BaseCollector::prepare_scan() {
  if (!is_catalog_current_()) {
    scan_job_.schedule_attempt(kPollInterval);
    return {};
  }
  const auto retentions = std::make_shared<std::map<StreamKey, StreamRetention>>();
  for (const StreamKey& stream : std::exchange(changed_streams_, {})) {
    if (is_assigned(stream.first)) {
      retentions->try_emplace(stream);
    } else {
      listed_owner_names_.erase(stream.first);
    }
  }
  if (retentions->empty()) return {};
  return {[this, retentions, now = context_.get_wall_time()] {
            for (auto& [stream, retention] : *retentions)
              retention = compute_retention(store_, catalog_, stream.first, stream.second, now);
          },
          [this, retentions] {
            for (const auto& [stream, retention] : *retentions) apply_retention(stream, retention);
            poll_timer_.arm_after(0s);
          },
          [this, retentions](const Error&) {
            for (const auto& [stream, retention] : *retentions) changed_streams_.insert(stream);
          }};
}

// A release is final, so the candidates that remain keep their replies.
void BaseCollector::apply_retention(const StreamKey& stream_key, const StreamRetention& retention) {
  const auto& [owner_name, stream] = stream_key;
  Owner& owner = owners_[owner_name];
  owner.streams.erase(stream);
  if (retention.has_bases) owner.streams.insert(stream);
  std::map<BaseKey, Candidate> previous_candidates;
  for (auto next = owner.candidates.lower_bound({stream});
       next != owner.candidates.end() && next->first.stream == stream;)
    previous_candidates.insert(owner.candidates.extract(next++));
  for (const CollectionCandidate& update : retention.candidates) {
    Candidate& candidate = owner.candidates[update.base.key] = previous_candidates[update.base.key];
    candidate.base = update.base;
    candidate.release = std::max(candidate.release, update.release);
  }
  for (auto& [recipient, schedule] : owner.schedules) schedule = {.last_key = schedule.last_key};
}

void BaseCollector::poll_owners() {
  std::erase_if(owners_, [](const auto& item) { return item.second.streams.empty(); });
  if (!owners_.empty()) poll_timer_.arm_after(kPollInterval);
  if (!is_catalog_current_()) {
    // The store may have been restored, which can make an obsolete base the only copy of a file.
    owners_.clear();
    released_bases_.clear();
    return relisting_timer_.arm_after(0s);
  }
  detect_catalog_changes();
  for (auto& [name, owner] : owners_) {
    if (owner.streams.contains(kPulledBaseStream))
      shard_deletion_job_.schedule_attempt(kShardDeletionInterval);
    if (!owner.candidates.empty()) advance_candidates(name, owner);
  }
}

// Any gateway may have deleted a file, or restored a missing one. Neither is an outcome.
void BaseCollector::detect_catalog_changes() {
  const std::pair counts{catalog_.get_deletion_count(), catalog_.get_missing_count()};
  if (std::exchange(catalog_counts_, counts) == counts) return;
  for (const auto& [name, owner] : owners_) {
    for (const std::string& stream : owner.streams) schedule_scan(name, stream);
  }
}

// The deletion of a shard creates a retirement record, which stays while a pulled base retains its content.
JobAttempt BaseCollector::prepare_shard_deletion_check() {
  const auto names = std::make_shared<std::vector<std::string>>();
  return {[this, names] { *names = store_.list_children(kShardRetirementsKey); },
          [this, names] {
            if (std::exchange(retirement_names_, *names) == *names) return;
            for (const auto& [name, owner] : owners_) {
              if (owner.streams.contains(kPulledBaseStream)) schedule_scan(name, kPulledBaseStream);
            }
          }};
}

std::vector<NodeId> BaseCollector::list_awaited_ground_nodes(const Candidate& candidate,
                                                             UnknownDeltaScope scope) const {
  if (scope == UnknownDeltaScope::kNone) return {};
  std::vector<NodeId> nodes = peers_.list_other_ground_nodes();
  std::erase_if(nodes, [&](NodeId node) {
    const bool may_return_with_delta =
        scope == UnknownDeltaScope::kAllNodes && decommissions_.is_decommissioned(node);
    return candidate.released_ground_nodes.contains(node) ||
           (decommissions_.is_out_of_service(node) && !may_return_with_delta);
  });
  return nodes;
}

void BaseCollector::advance_candidates(const std::string& owner_name, Owner& owner) {
  const NodeId orbital_node = find_orbital_node(owner_name);
  const bool is_decommissioned = orbital_node != kNoNode && decommissions_.is_decommissioned(orbital_node);
  std::map<NodeId, std::vector<ObsoleteBase>> queried_bases;
  for (const auto& [key, candidate] : owner.candidates) {
    std::optional<UnknownDeltaScope> scope = candidate.release;
    if (is_decommissioned || (orbital_node == kNoNode && candidate.base.is_retired))
      scope = std::max(scope, std::optional(UnknownDeltaScope::kNodesInService));
    std::vector<NodeId> recipients =
        scope ? list_awaited_ground_nodes(candidate, *scope) : std::vector<NodeId>();
    if (scope && recipients.empty()) {
      if (!references_.is_referenced(key) && released_bases_.emplace(owner_name, key).second)
        removal_job_.schedule_attempt();
    } else if (orbital_node != kNoNode && !candidate.has_orbital_reply) {
      recipients.push_back(orbital_node);
    }
    for (const NodeId recipient : recipients) queried_bases[recipient].push_back(candidate.base);
  }
  for (auto& [recipient, bases] : queried_bases)
    send_query(recipient, owner.schedules[recipient], {owner_name, std::move(bases)});
}

void BaseCollector::send_query(NodeId recipient, QuerySchedule& schedule, BaseQuery query) {
  if (!(context_.is_orbital(recipient) ? router_.has_path(recipient) : peers_.is_open(recipient))) {
    schedule = {.last_key = schedule.last_key};
    return;
  }
  if (context_.get_time() < schedule.next_time) return;
  std::ranges::rotate(query.bases,
                      std::ranges::upper_bound(query.bases, schedule.last_key, {}, &ObsoleteBase::key));
  query.bases.resize(std::min(query.bases.size(), kMaximumBasesPerMessage));
  schedule.interval = std::clamp<Duration>(2 * schedule.interval, kPollInterval, kMaximumQueryInterval);
  schedule.next_time = context_.get_time() + schedule.interval;
  schedule.last_key = query.bases.back().key;
  router_.send_message(recipient, query);
}

void BaseCollector::handle_release(const MessageOrigin& origin, const BaseRelease& release) {
  if (!owners_.contains(release.owner_name)) return;
  Owner& owner = owners_.at(release.owner_name);
  const bool is_from_owner = origin.node == find_orbital_node(release.owner_name);
  for (const ReleasedBase& base : release.bases) {
    if (!owner.candidates.contains(base.key)) continue;
    Candidate& candidate = owner.candidates.at(base.key);
    if (is_from_owner) {
      candidate.release = std::max(candidate.release, std::optional(base.scope));
      candidate.has_orbital_reply = true;
    } else {
      candidate.released_ground_nodes.insert(origin.node);
    }
    owner.schedules[origin.node] = {.last_key = owner.schedules[origin.node].last_key};
    poll_timer_.arm_after(0s);
  }
}

// One base that cannot be removed does not keep the others.
JobAttempt BaseCollector::prepare_removal() {
  std::erase_if(released_bases_, [this](const auto& base) { return references_.is_referenced(base.second); });
  if (released_bases_.empty() || !is_catalog_current_()) return {};
  const auto removed_bases = std::make_shared<decltype(released_bases_)>();
  const auto remove_bases = [this, bases = released_bases_, removed_bases] {
    std::optional<Error> last_error;
    for (const auto& [name, key] : bases) {
      try {
        if (key.stream == kPulledBaseStream) {
          remove_pulled_base(store_, name, key);
        } else {
          BaseStore(store_, "objects/" + name, key.stream).remove_base(key);
        }
        removed_bases->emplace(name, key);
      } catch (const Error& error) {
        last_error = error;
      }
    }
    if (last_error) throw Error(*last_error);
  };
  const auto forget_bases = [this, removed_bases] {
    for (const auto& [name, key] : *removed_bases) {
      spdlog::debug("event=base_removed orbital_node={} stream={} sequence={}", name, key.stream,
                    key.sequence);
      released_bases_.erase({name, key});
      if (owners_.contains(name)) owners_.at(name).candidates.erase(key);
    }
  };
  return {remove_bases, forget_bases, [forget_bases](const Error&) { forget_bases(); }};
}

}  // namespace obt
