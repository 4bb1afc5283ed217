#include "roles/orbital/neighbors/fetcher_election.h"

namespace obt {
namespace {

// Among requests of about the same age the lowest id fetches, because each change of the fetcher costs the
// uplink some round trips.
constexpr Duration kSubmissionTimeResolution = 30s;

// Lower fetches. It is the order in which passes serve bids, except that a smaller payload goes first.
auto compute_fetch_rank(const FetchCandidate& candidate) {
  const auto [level, deadline, submission_time] = get_bid_rank(candidate.bid);
  return std::tuple(!candidate.bid.is_admitted, candidate.is_stalled, level, deadline,
                    candidate.payload_bytes, submission_time.time_since_epoch() / kSubmissionTimeResolution,
                    candidate.node);
}

}  // namespace

bool should_yield(const FetchCandidate& own, const FetchCandidate& other) {
  // The ranges of another payload cannot complete this one.
  const bool is_nearly_done =
      own.payload_tag != other.payload_tag && own.missing_bytes < other.missing_bytes / 2;
  return !own.bid.is_admitted && !other.is_stalled && !is_nearly_done &&
         compute_fetch_rank(other) < compute_fetch_rank(own);
}

}  // namespace obt
