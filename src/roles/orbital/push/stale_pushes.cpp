#include "roles/orbital/push/stale_pushes.h"

#include <ranges>

#include "base/core/rounding.h"

namespace obt {
namespace {

bool has_started(const CustodyEntry& entry) {
  return !entry.revoked.empty() ||
         std::ranges::any_of(entry.peers | std::views::values, [](const PeerProgress& progress) {
           return !progress.claim.ranges.empty() || !progress.claim.provisional.empty() ||
                  !progress.in_flight.empty() || !(progress.unconfirmed - progress.blind).empty();
         });
}

bool was_sent_blind(const CustodyEntry& entry) {
  return std::ranges::any_of(entry.peers | std::views::values,
                             [](const PeerProgress& progress) { return !progress.blind.empty(); });
}

}  // namespace

StalePushes::StalePushes(Ledger& ledger, AbandonHandler abandon_push)
    : ledger_(ledger), abandon_push_(std::move(abandon_push)) {
  ledger_.release_observers.add_observer([this](const CustodyEntry& entry) {
    if (entry.manifest && queues_.contains(entry.manifest->stream))
      queues_.at(entry.manifest->stream).erase(entry.submission_index);
  });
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
std::vector<CustodyEntry*> StalePushes::list_stale_pushes(const Submission& submission) {
  if (submission.keep_latest == 0) return {};
  PushQueue& queue = get_queue(submission.stream);
  std::erase_if(queue, [this](const auto& item) { return ledger_.find_entry(item.second)->is_closed(); });
  std::vector<CustodyEntry*> entries;
  bool has_kept_blind_push = false;
  for (const auto& [index, id] : queue) {
    CustodyEntry* entry = ledger_.find_entry(id);
    if (has_started(*entry) || (was_sent_blind(*entry) && !std::exchange(has_kept_blind_push, true)))
      continue;
    entries.push_back(entry);
  }
  entries.resize(subtract_saturating(entries.size(), submission.keep_latest - 1));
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
  std::ranges::stable_partition(entries, [](const CustodyEntry* entry) { return !was_sent_blind(*entry); });
  for (CustodyEntry* entry : entries) {
    if (required_bytes == 0 && was_sent_blind(*entry)) return;
    required_bytes = subtract_saturating(required_bytes, ledger_.get_held_ranges(*entry).count_bytes());
    abandon_push_(*entry, submission.token_name);
  }
}

bool StalePushes::abandon_superseded_pushes(Submission submission) {
  if (submission.keep_latest++ == 0) return false;
  std::vector<CustodyEntry*> entries = list_stale_pushes(submission);
  std::erase_if(entries, [](const CustodyEntry* entry) { return !was_sent_blind(*entry); });
  for (CustodyEntry* entry : entries) abandon_push_(*entry, submission.token_name);
  return !entries.empty();
}

}  // namespace obt
