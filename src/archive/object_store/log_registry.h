// What all readers of the archive's logs in one process share: the epoch, and the receipts.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "format/manifest/receipt.h"

namespace obt {

struct AcceptedLog {
  std::uint64_t end_index = 0;
  IntervalSet lost_indices;  // Readers skip them. Every other index below end_index has a record.

  OBT_FIELDS(end_index, lost_indices)
};

// The state in which an operator has accepted the store. A formatted store has epoch 0, which has no record.
struct Epoch {
  std::uint64_t number = 0;
  std::map<std::string, AcceptedLog> logs;  // By key.
  // The store was a mirror until this epoch, so it has every outcome that a gateway has sent to another role.
  bool is_promotion = false;

  OBT_FIELDS(number, logs, is_promotion)
};

// Methods are thread-safe and do not block.
class LogRegistry {
 public:
  std::shared_ptr<const Epoch> get_epoch() const;
  void set_epoch(Epoch epoch);

  // This process has read the log up to `receipt`. The receipt that it supersedes is verified once more,
  // because the store may have been restored just before an append.
  void raise_receipt(const Receipt& receipt);
  // Another gateway has verified the log up to `start`, and has appended the record before `receipt`. That
  // gateway distributes the receipt.
  void extend_receipt(const LogPosition& start, const Receipt& receipt);
  std::optional<Receipt> find_receipt(const std::string& log) const;
  std::vector<Receipt> take_raised_receipts();

  // A log is neither read nor appended to before the store has matched its unverified receipts.
  void request_verification(const Receipt& receipt);
  void request_routine_verification();  // Of the newest receipt, and of one other log's in turn.
  std::vector<Receipt> list_unverified_receipts(const std::string& log = "") const;  // "": of every log.
  void mark_verified(const Receipt& receipt);
  // The highest next_index of the log's verified receipts in `epoch`, or 0.
  std::uint64_t get_verified_end(const std::string& log, std::uint64_t epoch) const;

  // `check` blocks, and throws Error. It runs after each append, and before any other confirmation of what
  // the store holds. Set it before other threads use the store.
  void set_confirmation_check(std::function<void()> check) { confirmation_check_ = std::move(check); }
  void run_confirmation_check() const { confirmation_check_(); }

 private:
  std::function<void()> confirmation_check_ = [] {};
  mutable std::mutex mutex_;
  std::shared_ptr<const Epoch> epoch_ = std::make_shared<Epoch>();
  std::map<std::string, Receipt> receipts_;
  std::set<std::string> raised_logs_;
  std::string newest_log_;
  std::string last_verified_log_;
  std::set<Receipt> unverified_receipts_;
  std::map<std::string, Receipt> verified_receipts_;  // The newest of each log.
};

}  // namespace obt
