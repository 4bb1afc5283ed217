#include "programs/cli/transfer_wait.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "archive/status/catalog.h"
#include "programs/cli/transfer_text.h"

namespace obt {
namespace {

constexpr Duration kProgressInterval = 250ms;
constexpr Duration kLongPollTimeout = 20s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kFinalResponseTimeout = 2s;
constexpr Duration kRestartTimeout = 90s;

MonotonicTime get_time() { return std::chrono::steady_clock::now(); }

// An upload may have outlasted the deadline.
void cancel_requests_after(ApiClient& client, MonotonicTime deadline) {
  client.set_cancellation_check(std::bind_front(is_wait_over, std::max(deadline, get_time())));
}

class ProgressBar {
 public:
  explicit ProgressBar(bool is_requested) : is_enabled_(is_requested && isatty(STDERR_FILENO) != 0) {}
  ~ProgressBar() { draw_line(""); }

  bool is_enabled() const { return is_enabled_; }

  void draw_line(const std::string& line) const {
    if (!is_enabled_) return;
    winsize window{};
    ioctl(STDERR_FILENO, TIOCGWINSZ, &window);
    fmt::print(stderr, "\r{}\x1b[K", line.substr(0, (window.ws_col > 0 ? window.ws_col : 80) - 1));
  }

 private:
  const bool is_enabled_;
};

}  // namespace

MonotonicTime parse_wait_deadline(const std::string& timeout) {
  return timeout.empty() ? MonotonicTime::max()
                         : get_time() + parse_option("--timeout", timeout, parse_duration);
}

bool is_final_or_failed(const Json& transfer) {
  return !transfer.is_null() &&
         has_outcome(parse_enum<TransferState, kTransferStateNames>(transfer["state"].get<std::string>()));
}

ExitStatus get_exit_status(const Json& transfer, ExitStatus pending_status) {
  const Json state = transfer.is_null() ? Json() : transfer["state"];
  if (state == "visible")
    return transfer["reason_code"] == "lost_with_disk" ? ExitStatus::kAbandonedOrFailed
                                                       : ExitStatus::kSuccess;
  if (state == "refused") return ExitStatus::kRefused;
  return state == "abandoned" || state == "failed" || state == "recovered" ? ExitStatus::kAbandonedOrFailed
                                                                           : pending_status;
}

bool wait_for_node(ClientSession& session, MonotonicTime deadline) {
  const MonotonicTime end_time = deadline == MonotonicTime::max() ? get_time() + kRestartTimeout : deadline;
  cancel_requests_after(session.client, end_time);
  for (bool is_first = true;; is_first = false) {
    try {
      // A proxy may answer /health itself, with any body.
      session.client.stream_response("/health", {}, [](ByteView /*body*/) {});
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable) return true;  // The next request reports it.
      if (get_time() >= end_time && end_time != deadline) throw;
      if (is_first) fmt::print(stderr, "obt: {}; retrying\n", error.what());
      if (get_time() >= end_time) return false;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

bool is_wait_over(MonotonicTime deadline) { return get_time() - kFinalResponseTimeout > deadline; }

Json wait_for_transfer(ClientSession& session, const std::string& id, MonotonicTime deadline,
                       bool shows_progress) {
  const ProgressBar progress_bar(shows_progress);
  const Duration poll_timeout = progress_bar.is_enabled() ? kProgressInterval : kLongPollTimeout;
  cancel_requests_after(session.client, deadline);
  Json transfer;
  Duration timeout = 0s;  // The first response is the result if the node then stops.
  do {
    try {
      transfer = session.client.get_transfer(
          id, std::clamp<Duration>(deadline - get_time(), 0s, std::exchange(timeout, poll_timeout)));
      progress_bar.draw_line(format_progress_line(transfer));
    } catch (const Error& error) {
      const bool is_still_in_orbit =
          error.get_code() == ErrorCode::kNotFound && session.node.role == Role::kArchive;
      if (error.get_code() != ErrorCode::kUnavailable && !is_still_in_orbit) throw;
      progress_bar.draw_line(error.what());
      std::this_thread::sleep_for(kRetryInterval);
    }
  } while (!is_final_or_failed(transfer) && get_time() < deadline);
  return transfer;
}

}  // namespace obt
