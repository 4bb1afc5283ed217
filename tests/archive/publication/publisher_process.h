// One process that publishes: a custody store, a Publisher, and a client that records its callbacks.
#pragma once

#include <set>

#include "archive/publication/archive.h"
#include "archive/publication/node_publisher.h"
#include "base/simulation/simulated_event_loop.h"

namespace obt {

inline constexpr NodeId kOrbitalNode = 1;  // Publishes to its inbox.
inline constexpr NodeId kFirstGateway = 2;
inline constexpr NodeId kSecondGateway = 3;
inline constexpr ChainId kFirstChain{1};
inline constexpr std::uint64_t kLinkedPayloadBytes = 300 * kKibibyte;  // Large enough to get its own file.

// Data directories are ROOT/sat, ROOT/first and ROOT/second.
ClusterConfig make_cluster(const Path& root, const ArchiveConfig& archive);

struct TestTransfer {
  Manifest manifest;
  Bytes payload;  // It is delivered encrypted if the manifest has `encryption`.

  const TransferId& get_id() const { return manifest.id; }
};

// The id is {number, 0}, the stream "s" and the name "fNUMBER". predecessor_number 0 means none.
// Its index in kFirstChain is predecessor_number + 1.
TestTransfer make_transfer(std::uint64_t number, std::uint64_t predecessor_number, Bytes payload);
TestTransfer make_transfer(std::uint64_t number, std::uint64_t predecessor_number,
                           std::uint64_t size_bytes = 100);
TestTransfer convert_to_pull(TestTransfer transfer);

class PublisherProcess final : public PublisherClient {
 public:
  PublisherProcess(VirtualScheduler& scheduler, const ClusterConfig& cluster, NodeId self,
                   FileSystem& file_system, SeededRandom& random);
  ~PublisherProcess() override { loop.stop(); }

  // Does nothing once the transfer has an outcome, and retries a failed write, as custody does.
  void write_payload(const TestTransfer& transfer,
                     const IntervalSet& ranges = Range{0, kMaximumPayloadBytes});
  void deliver_transfer(const TestTransfer& transfer);  // The manifest and the whole payload.
  bool wait_for_outcome(const TestTransfer& transfer);
  std::vector<std::uint64_t> list_visible_numbers() const;  // By sequence number.

  void handle_outcome(const PublicationOutcome& outcome) override;
  bool has_outcome(const TransferId& id) const override { return outcomes.contains(id); }
  bool is_owner(NodeId /*orbital_node*/) const override { return owns_orbital_node; }
  void handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) override;
  void handle_failure(const TransferId& id, const std::string& reason) override { failures[id] = reason; }
  void handle_local_copy_mismatch(const TransferId& id) override { mismatches.push_back(id); }
  std::shared_ptr<const PayloadCipher> create_cipher(const Manifest& manifest) const override {
    return std::make_shared<PayloadCipher>(PayloadSecret{1}, manifest.content->payload_sha256);
  }
  void load_outcomes(const std::vector<TransferId>& ids, const std::function<void()>& callback) override;
  void start_survey(const SurveyRequest& request) override;

  SimulatedEventLoop loop;
  ProblemRegistry problems;
  std::unique_ptr<CustodyStore> store;
  std::unique_ptr<Archive> archive;
  std::unique_ptr<Publisher> publisher;
  std::map<TransferId, PublicationOutcome> outcomes;           // Restored from the store.
  std::map<TransferId, PublicationOutcome> unloaded_outcomes;  // For load_outcomes().
  std::map<TransferId, IntervalSet> corrupt_ranges;
  std::map<TransferId, std::string> failures;
  std::vector<TransferId> mismatches;
  bool has_silent_station = false;
  std::optional<SurveyRequest> waiting_survey;  // It waits for that station.
  bool owns_orbital_node = true;

 private:
  void write_fragment(const Fragment& fragment);

  VirtualScheduler& scheduler_;
};

}  // namespace obt
