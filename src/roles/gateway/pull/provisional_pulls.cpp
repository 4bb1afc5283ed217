#include "roles/gateway/pull/provisional_pulls.h"

#include "base/core/rounding.h"
#include "custody/messaging/planned_rate.h"

namespace obt {
namespace {

constexpr Duration kReviewInterval = 250ms;
constexpr Duration kReviewDelayPerPull = 50us;
constexpr std::size_t kReviewedPassCount = 8;
constexpr Duration kFetchLatency = 2s;
constexpr Duration kMaximumFetchTime = 10min;
constexpr Duration kUnplannedUplinkTime = 5s;  // A node in contact always has this much to receive.

// When a station must start to fetch the byte at `offset` of a stream of stream_bytes. A backhaul is at least
// as fast as an uplink, so fetching a pass's bytes takes no longer than sending them.
WallTime estimate_due_time(std::span<const Pass> passes, double offset, double stream_bytes) {
  for (const Pass& pass : passes) {
    const double pass_bytes = compute_pass_bytes(pass, &Contact::uplink);
    const auto compute_send_time = [&](double size_bytes) {
      return std::chrono::duration_cast<Duration>((pass.end - pass.start) *
                                                  std::min(size_bytes / pass_bytes, 1.0));
    };
    if (offset < pass_bytes) {
      return pass.start + compute_send_time(offset) -
             std::min(compute_send_time(stream_bytes), kMaximumFetchTime) - kFetchLatency;
    }
    offset -= pass_bytes;
  }
  return passes.back().end + kMaximumFetchTime;
}

}  // namespace

ProvisionalPulls::ProvisionalPulls(NodeContext& context, Ledger& ledger, const SourceTracker& sources,
                                   const ShardServer& shards, ShardRecompressor& recompressor,
                                   Ledger::EntryHandler finalize_content)
    : context_(context),
      ledger_(ledger),
      sources_(sources),
      shards_(shards),
      recompressor_(recompressor),
      finalize_content_(std::move(finalize_content)) {}

void ProvisionalPulls::update_pull(CustodyEntry& entry) {
  if (!shards_.is_provisional(entry.id)) return;
  if (!ticket_times_.contains(entry.id)) ticket_times_.edit(entry) = context_.get_time();
  orbital_nodes_.insert(entry.orbital_node);
  review_timer_.arm_at(std::max(earliest_review_time_, context_.get_time()));
}

void ProvisionalPulls::review_pulls() {
  DueTimes due_times;
  earliest_review_time_ = context_.get_time();
  for (const NodeId orbital_node : std::exchange(orbital_nodes_, {})) {
    const WallTime now = context_.get_wall_time();
    std::vector<Pass> passes = list_upcoming_passes(*context_.plan, orbital_node, now, kReviewedPassCount);
    for (Pass& pass : passes) pass = clip_pass(pass, now, pass.end);
    std::map<std::string_view, std::vector<CustodyEntry*>> streams;
    for (CustodyEntry* entry : ledger_.list_entries(orbital_node)) {
      earliest_review_time_ += kReviewDelayPerPull;
      if (entry->manifest && entry->find_content() != nullptr && shards_.get_ticket_number(entry->id) > 0)
        streams[entry->manifest->stream].push_back(entry);
    }
    for (auto& [stream, pulls] : streams) {
      std::ranges::stable_sort(
          pulls, {}, [this](const CustodyEntry* pull) { return shards_.get_ticket_number(pull->id); });
      review_stream(pulls, passes, due_times);
    }
  }
  recompressor_.set_due_times(std::move(due_times));
  if (!orbital_nodes_.empty()) review_timer_.arm_at(earliest_review_time_ + kReviewInterval);
}

// The node decides the order of its streams, so each stream is assumed to have the whole uplink.
void ProvisionalPulls::review_stream(std::span<CustodyEntry* const> pulls, std::span<const Pass> passes,
                                     DueTimes& due_times) {
  const NodeId orbital_node = pulls.front()->orbital_node;
  const WallTime now = context_.get_wall_time();
  std::uint64_t stream_bytes = 0;
  std::uint64_t urgent_bytes = compute_capacity_bytes(
      estimate_planned_rate(context_, orbital_node, Direction::kPull), kUnplannedUplinkTime);
  for (const CustodyEntry* pull : pulls) {
    stream_bytes += count_remaining_bytes(*pull);
    // To admit a deadline, the node needs the sizes of the pull and of its predecessors.
    if (pull->manifest->deadline) urgent_bytes = std::max(urgent_bytes, stream_bytes);
  }
  if (!sources_.is_in_contact(orbital_node)) urgent_bytes = 0;

  std::uint64_t next_offset = 0;
  for (CustodyEntry* pull : pulls) {
    const std::uint64_t offset = std::exchange(next_offset, next_offset + count_remaining_bytes(*pull));
    if (!shards_.is_provisional(pull->id)) continue;
    orbital_nodes_.insert(orbital_node);
    const RecompressionJob job{pull->find_content()->sha256, pull->find_content()->size_bytes};
    const bool is_urgent =
        passes.empty() || offset < urgent_bytes || pull->is_abandonment_requested || pull->manifest->content;
    const WallTime due_time = is_urgent ? now : estimate_due_time(passes, offset, stream_bytes);
    if (due_time <= now || recompressor_.has_ended(job, ticket_times_.get(pull->id))) {
      finalize_content_(*pull);
    } else if (const auto [known, is_new] = due_times.emplace(job, due_time); !is_new) {
      known->second = std::min(known->second, due_time);
    }
  }
}

std::uint64_t ProvisionalPulls::count_remaining_bytes(const CustodyEntry& entry) const {
  const std::optional<SourceStatus>& status = sources_.get_knowledge(entry.id).source_status;
  return subtract_saturating(entry.find_content()->payload_bytes, status ? status->custody_bytes : 0);
}

}  // namespace obt
