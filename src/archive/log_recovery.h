// After the store has lost records, reads the logs again and adds the outcomes that only this gateway has.
#pragma once

#include "archive/archive_monitor.h"
#include "archive/published_files.h"
#include "publication/publisher.h"

namespace obt {

// Whether a publication log has a decision for the transfer.
bool is_logged_outcome(const TransferStatus& status);
// Looks up which of the files the store lacks. Blocks and throws Error.
std::vector<PublicationOutcome> create_restatements(const PublishedFiles& files,
                                                    std::vector<TransferStatus> statuses);

class LogRecovery {
 public:
  LogRecovery(NodeContext& context, ArchiveMonitor& monitor, Catalog& catalog,
              std::shared_ptr<ObjectStore> store, Publisher& publisher);

  bool is_finished() const { return recovered_generation_ == monitor_.get_generation(); }

 private:
  using OutcomesByNode = std::map<std::string, std::vector<PublicationOutcome>>;

  void handle_generation();
  void start_comparison();
  std::vector<TransferStatus> find_lost_outcomes(const std::string& node_name) const;
  void restate_outcomes(OutcomesByNode outcomes);
  void finish_recovery(std::uint64_t generation);

  NodeContext& context_;
  ArchiveMonitor& monitor_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  const PublishedFiles files_{catalog_, store_};
  Publisher& publisher_;
  std::uint64_t recovered_generation_;
  bool is_comparing_ = false;
  Timer comparison_timer_{context_.loop, [this] { start_comparison(); }};
};

}  // namespace obt
