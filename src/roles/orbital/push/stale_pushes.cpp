#include "roles/orbital/push/stale_pushes.h"

#include <ranges>

#include "base/core/rounding.h"
#include "format/manifest/succession.h"

namespace obt {
namespace {

bool has_started(const CustodyEntry& entry) {
  return !entry.revoked.empty() ||
         std::ranges::any_of(entry.peers | std::views::values, [](const PeerProgress& progress) {
           return !progress.claim.ranges.empty() || !progress.claim.provisional.empty() ||
                  !progress.in_flight.empty() || !(progress.unconfirmed - progress.blind).empty();
         });
}

CheckpointFile describe_pending_push(const CustodyEntry& entry) {
  const Content* content = entry.find_content();
  return {.key = to_string(entry.id),
          .sequence = entry.submission_index,
          .member = content != nullptr ? content->group_member : std::nullopt};
}

// It has only the submission's push, which has just been verified when it supersedes others.
Succession create_succession(const Submission& submission) {
  Succession succession;
  succession.add_queued_file({.sequence = INT64_MAX, .member = submission.group_member});
  return succession;
}

}  // namespace

StalePushes::StalePushes(Ledger& ledger, const PeerTable& peers, FlowTable& flows,
                         AbandonHandler abandon_push)
    : ledger_(ledger), abandon_push_(std::move(abandon_push)) {
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (histories_.contains(id)) earlier_histories_.edit(entry) = histories_.get(id);
  }
  flows.sent_observers.add_observer([this, &peers](const CustodyEntry& entry, Range) {
    if (entry.direction == Direction::kPush && peers.get_open_peers().empty() &&
        !histories_.get(entry.id).was_sent_blind)
      histories_.edit(entry).was_sent_blind = true;
  });
  ledger_.release_observers.add_observer([this](const CustodyEntry& entry) {
    if (entry.manifest && queues_.contains(entry.manifest->stream))
      queues_.at(entry.manifest->stream).erase(entry.submission_index);
  });
}

bool StalePushes::was_sent_blind(const CustodyEntry& entry) const {
  return earlier_histories_.get(entry.id).was_sent_blind ||
         std::ranges::any_of(entry.peers | std::views::values,
                             [](const PeerProgress& progress) { return !progress.blind.empty(); });
}

void StalePushes::add_push(const CustodyEntry& entry) {
  if (entry.direction == Direction::kPush && entry.manifest && queues_.contains(entry.manifest->stream) &&
      !(entry.manifest->content && has_other_ranks(entry.manifest->content->group_member)))
    queues_.at(entry.manifest->stream).emplace(entry.submission_index, entry.id);
}

StalePushes::PushQueue& StalePushes::get_queue(const std::string& stream) {
  if (queues_.try_emplace(stream).second) {
    for (const auto& [id, entry] : ledger_.get_entries()) add_push(entry);
  }
  return queues_.at(stream);
}

// Blind sending means a missed pass, or one that lacked only its uplink. The oldest push that was sent blind
// is always kept until it is confirmed or refuted, so that one can arrive without any uplink.
std::vector<CustodyEntry*> StalePushes::list_unstarted_pushes(const std::string& stream) {
  PushQueue& queue = get_queue(stream);
  std::erase_if(queue, [this](const auto& item) { return ledger_.find_entry(item.second)->is_closed(); });
  std::vector<CustodyEntry*> entries;
  bool has_kept_blind_push = false;
  for (const auto& [index, id] : queue) {
    CustodyEntry* entry = ledger_.find_entry(id);
    if (has_started(*entry) || (was_sent_blind(*entry) && !std::exchange(has_kept_blind_push, true)))
      continue;
    entries.push_back(entry);
  }
  return entries;
}

std::vector<CustodyEntry*> StalePushes::list_stale_pushes(const Submission& submission) {
  if (submission.keep_latest == 0) return {};
  std::vector<CustodyEntry*> entries = list_unstarted_pushes(submission.stream);
  entries.resize(subtract_saturating(entries.size(), submission.keep_latest - 1));
  Succession succession = create_succession(submission);
  std::erase_if(entries, [&](const CustodyEntry* entry) {
    return !succession.has_successor(describe_pending_push(*entry));
  });
  return entries;
}

std::uint64_t StalePushes::count_stale_bytes(const Submission& submission) {
  std::uint64_t size_bytes = 0;
  for (const CustodyEntry* entry : list_stale_pushes(submission))
    size_bytes += ledger_.get_held_ranges(*entry).count_bytes();
  return size_bytes;
}

// During an outage every checkpoint is sent blind, so keeping them all would fill the node.
void StalePushes::abandon_stale_pushes(const Submission& submission, std::uint64_t required_bytes) {
  std::vector<CustodyEntry*> entries = list_stale_pushes(submission);
  std::ranges::stable_partition(entries,
                                [this](const CustodyEntry* entry) { return !was_sent_blind(*entry); });
  for (CustodyEntry* entry : entries) {
    if (required_bytes == 0 && was_sent_blind(*entry)) {
      if (!histories_.get(entry->id).is_superseded) histories_.edit(*entry).is_superseded = true;
      continue;
    }
    required_bytes = subtract_saturating(required_bytes, ledger_.get_held_ranges(*entry).count_bytes());
    abandon_push_(*entry, submission.token_name);
  }
}

bool StalePushes::abandon_superseded_pushes(const Submission& submission) {
  if (submission.keep_latest == 0) return false;
  std::vector<CustodyEntry*> entries = list_unstarted_pushes(submission.stream);
  Succession succession;  // A user may have abandoned the push that superseded one.
  for (const auto& [index, id] : get_queue(submission.stream))
    succession.add_queued_file(describe_pending_push(*ledger_.find_entry(id)));
  std::erase_if(entries, [&](const CustodyEntry* entry) {
    return !histories_.get(entry->id).is_superseded ||
           !succession.has_successor(describe_pending_push(*entry));
  });
  for (CustodyEntry* entry : entries) abandon_push_(*entry, submission.token_name);
  return !entries.empty();
}

}  // namespace obt
