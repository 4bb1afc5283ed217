#include "roles/gateway/pull/inbox_loss_detector.h"

#include "base/core/rounding.h"

namespace obt {
namespace {

// Outcomes can overtake each other on their way to the log, so one known pull does not end the search.
constexpr std::size_t kMinimumBatchSize = 8;
constexpr std::size_t kCatalogBatchSize = 64;  // The catalog is in the order of requests, not of outcomes.
// Bounds the search of a gateway that has not heard the node for long, which delays the next search.
constexpr std::uint64_t kMaximumUncheckedRecords = 1024;
constexpr std::size_t kLastRequestsPerCheck = 32;

}  // namespace

void InboxLossDetector::OutcomeBatch::add_status(const TransferStatus& status) {
  if (status.state != TransferState::kVisible) return;
  visible_ids.push_back(status.id);
  sequences.push_back(status.sequence);
  if (status.reason.code == ReasonCode::kLostWithDisk) lost_ids.insert(status.id);
}

// A search starts where the log ended when it became due, so that later pulls cannot hide the lost ones.
void InboxLossDetector::check_inbox(const SearchKey& key, std::uint64_t end_index,
                                    std::uint64_t last_ticket_number) {
  log_end_index_ = end_index;
  if (std::exchange(key_, key) != key) {
    searches_.push_back({end_index});
    next_stream_ = "";
    last_inherited_ticket_ = last_ticket_number;
    has_inherited_outcome_ = false;
  } else if (searches_.empty() && std::exchange(has_inherited_outcome_, false)) {
    searches_.push_back({.start_index = end_index, .is_incremental = true});
  }
  if (searches_.empty() || end_index < checked_index_) set_checked_index(end_index);
  send_last_requests();
  continue_search();
}

// A new disk needs them to prove the position of a pull that it accepts before a restart.
void InboxLossDetector::send_last_requests() {
  if (!next_stream_) return;
  const InboxCheck check{.last_requests = book_.list_last_requests(*next_stream_, kLastRequestsPerCheck)};
  if (check.last_requests.empty()) return next_stream_.reset();
  router_.send_message(orbital_node_, check);
}

void InboxLossDetector::handle_visible_outcome(std::uint64_t ticket_number) {
  has_inherited_outcome_ |= ticket_number <= last_inherited_ticket_;
}

void InboxLossDetector::set_checked_index(std::uint64_t index) {
  if (std::exchange(checked_index_, index) != index) put_node_record(local_store_, record_name_, index);
}

void InboxLossDetector::continue_search() {
  if (is_reading_) return;
  if (queried_batch_.visible_ids.empty()) return read_earlier_outcomes();
  router_.send_message(orbital_node_, InboxCheck{queried_batch_.visible_ids});
}

std::map<TransferId, InboxSequence> InboxLossDetector::handle_answer(const InboxCheck& answer) {
  if (answer.ids.empty()) {
    if (answer.last_requests.empty()) next_stream_.reset();  // A node of release 0.4.0 takes none.
    if (next_stream_ && answer.last_requests.rbegin()->first >= *next_stream_) {
      next_stream_ = answer.last_requests.rbegin()->first + '\0';
      send_last_requests();
    }
    return {};
  }
  if (answer.ids != queried_batch_.visible_ids) return {};
  const std::vector<std::uint64_t>& sequences =
      answer.sequences.size() == answer.ids.size() ? answer.sequences : queried_batch_.sequences;
  std::map<TransferId, InboxSequence> changes;
  for (std::size_t index = 0; index < answer.ids.size(); ++index) {
    const TransferId& id = answer.ids[index];
    const bool is_listed_as_lost = queried_batch_.lost_ids.contains(id);
    if (std::ranges::count(answer.unknown_ids, id) > 0) {
      if (!is_listed_as_lost) changes[id] = std::nullopt;
    } else if (is_listed_as_lost || sequences[index] != queried_batch_.sequences[index]) {
      changes[id] = sequences[index];
    }
  }
  queried_batch_.visible_ids.clear();
  Search& search = searches_.front();
  const bool has_differences = !answer.unknown_ids.empty() || !changes.empty();
  search.has_changes |= !changes.empty();
  search.has_differences |= has_differences;
  const std::uint64_t first_unchecked_index =
      std::max(checked_index_, subtract_saturating(search.start_index, kMaximumUncheckedRecords));
  if (!has_differences && !queried_batch_.is_from_log) {
    queried_batch_.position = {.is_at_end = true};
  } else if (!has_differences && search.is_repetition) {
    // It first passes the returned pulls that the interrupted search has corrected.
    if (search.has_differences) queried_batch_.position = {};
  } else if (!has_differences && search.is_incremental) {
    queried_batch_.position.is_at_end = queried_batch_.position.log_end_index <= first_unchecked_index;
  } else if (!has_differences && queried_batch_.last_record_index < first_unchecked_index) {
    queried_batch_.position = {};
  }
  read_earlier_outcomes();
  return changes;
}

void InboxLossDetector::read_earlier_outcomes() {
  if (queried_batch_.position.is_at_end) {
    if (searches_.empty()) return;
    if (std::exchange(has_search_started_, true)) return finish_search();
    queried_batch_ = {.position = {std::min(searches_.front().start_index, log_end_index_)}};
  }
  is_reading_ = true;
  const auto batch = std::make_shared<OutcomeBatch>(OutcomeBatch{queried_batch_.position});
  loop_.submit_work(
      WorkLane::kRequest,
      [this, batch, search = searches_.front(), marker_key = format_marker_key()] {
        if (search.has_changes && !search.has_marker)
          log_.get_store().create_record(marker_key, wrap_record({}));
        read_log_batch(*batch);
        if (!batch->is_from_log) read_catalog_batch(*batch);
      },
      [this, batch](const std::optional<Error>& error) {
        is_reading_ = false;
        if (error) return;
        searches_.front().has_marker |= searches_.front().has_changes;
        queried_batch_ = std::move(*batch);
        continue_search();
      });
}

// The changes of a search may not be logged yet, so its marker stays for the next one to find.
void InboxLossDetector::finish_search() {
  is_reading_ = true;
  const auto marker_names = std::make_shared<std::vector<std::string>>();
  loop_.submit_work(
      WorkLane::kRequest,
      [this, marker_names, search = searches_.front(), marker_key = format_marker_key()] {
        if (!search.is_repetition && !search.is_incremental)
          *marker_names = log_.get_store().list_children(markers_key_);
        if (search.is_repetition && !search.has_changes) log_.get_store().remove_record(marker_key);
      },
      [this, marker_names](const std::optional<Error>& error) {
        is_reading_ = false;
        if (error) return;
        const Search search = searches_.front();
        searches_.pop_front();
        has_search_started_ = false;
        if (!search.is_repetition) set_checked_index(std::min(search.start_index, log_end_index_));
        for (const std::string& name : *marker_names) {
          const std::uint64_t index = std::strtoull(name.c_str(), nullptr, 10);
          if (index != search.start_index || !search.has_marker)
            searches_.push_back({.start_index = index, .is_repetition = true, .has_marker = true});
        }
        continue_search();
      });
}

std::string InboxLossDetector::format_marker_key() const {
  return fmt::format("{}/{}", markers_key_, searches_.front().start_index);
}

void InboxLossDetector::read_log_batch(OutcomeBatch& batch) const {
  std::uint64_t& index = batch.position.log_end_index;
  while (index > 0 && batch.visible_ids.size() < kMinimumBatchSize) {
    const std::optional<Bytes> record = log_.read_record(--index);
    if (!record) {
      index = 0;
      break;
    }
    if (batch.visible_ids.empty()) batch.last_record_index = index;
    for (const PullOutcome& outcome : decode_record<PullRecord>(log_.get_key(), *record).outcomes) {
      const std::optional<TransferStatus> status = catalog_.read_status(outcome.request.id);
      if (status) batch.add_status(*status);
    }
  }
  batch.is_from_log = !batch.visible_ids.empty();
}

void InboxLossDetector::read_catalog_batch(OutcomeBatch& batch) const {
  while (!batch.position.is_at_end && batch.visible_ids.size() < kCatalogBatchSize) {
    const CatalogPage page = catalog_.list_statuses({.node_name = node_name_,
                                                     .direction = Direction::kPull,
                                                     .states = {TransferState::kVisible},
                                                     .before = batch.position.catalog_end_id,
                                                     .limit = kCatalogBatchSize});
    for (const TransferStatus& status : page.statuses) {
      // Another configured node may have had node_name_, and still has its pulls from that time.
      if (status.orbital_node == orbital_node_ || !locator_.is_configured(status.orbital_node))
        batch.add_status(status);
    }
    batch.position.is_at_end = !page.is_truncated;
    if (page.is_truncated) batch.position.catalog_end_id = page.statuses.front().id;
  }
}

}  // namespace obt
