// Chooses what goes to one peer next, and reads it ahead of the link.
#pragma once

#include "custody/ledger/ledger.h"
#include "custody/store/peak_latency.h"
#include "format/manifest/send_rank.h"

namespace obt {

class SendQueue {
 public:
  SendQueue(NodeContext& context, LinkLayer& link, Ledger& ledger, NodeId peer);
  SendQueue(const SendQueue&) = delete;
  SendQueue& operator=(const SendQueue&) = delete;

  void offer_entry(const CustodyEntry& entry);  // Call it whenever the policy may select more of `entry`.
  void forget_entry(const TransferId& id);
  void defer_entry(const TransferId& id);  // Pauses the transfer briefly, after a rejection or a failed read.
  // Call it after ranks have changed, and offer each entry whose rank has fallen.
  void update_ranks();
  void clear_candidates();
  void discard_chunks();  // Makes the ranges that were read ahead available to other peers.
  void start_reads(std::uint64_t credit_bytes);

  // A transfer's manifest precedes its data. Other manifests get a share of the link.
  std::vector<Manifest> take_manifests();
  std::optional<Fragment> take_fragment(std::uint64_t credit_bytes);
  bool has_payload_candidates() const { return !chunks_.empty() || !candidates_.empty(); }
  // nullopt until the rest of the backlog is read ahead.
  std::optional<std::uint64_t> find_backlog_bytes() const {
    return candidates_.empty() && fallback_candidates_.empty() ? std::optional(chunk_bytes_) : std::nullopt;
  }
  std::uint64_t get_read_ahead_bytes() const { return chunk_bytes_; }
  std::set<TransferId> list_read_ahead_ids() const;
  bool has_manifest_candidates() const { return !manifest_candidates_.empty(); }

  std::weak_ordering compare_next_rank();  // With that of the last fragment taken.

  ObserverList<> ready_observers;

 private:
  using Candidate = std::pair<SendRank, TransferId>;
  struct ChunkKey {
    SendRank rank;
    TransferId id;
    std::uint64_t offset = 0;
    std::uint64_t serial_number = 0;
    auto operator<=>(const ChunkKey&) const = default;
  };
  struct Chunk {
    Range remaining;
    std::uint32_t payload_generation = 0;
    MonotonicTime start_time;
    std::optional<Fragment> fragment;  // Empty while the read is under way.
  };
  using ChunkMap = std::map<ChunkKey, Chunk>;

  bool start_first_candidate(std::uint64_t chunk_bytes);  // Otherwise removes that candidate.
  bool start_next_read(std::uint64_t chunk_bytes);
  bool start_read(const Candidate& candidate, bool is_fallback, std::uint64_t chunk_bytes);
  void finish_read(std::uint64_t serial_number, const TransferId& id, Range range,
                   std::optional<Fragment> fragment);
  void encrypt_chunk(std::uint64_t serial_number, const CustodyEntry& entry, Fragment fragment);
  bool is_demand_outdated(const CustodyEntry& entry, const Chunk& chunk, Range range) const;
  ChunkMap::iterator find_ready_chunk();
  ChunkMap::iterator discard_chunk(ChunkMap::iterator chunk);
  void consume_chunk(Chunk& chunk, std::uint64_t end_offset);
  const Manifest* find_unsent_manifest(const CustodyEntry& entry) const;
  void resume_deferred_entries();

  NodeContext& context_;
  LinkLayer& link_;
  Ledger& ledger_;
  NodeId peer_;
  std::set<Candidate> candidates_;
  std::set<Candidate> fallback_candidates_;
  std::set<TransferId> manifest_candidates_;
  std::set<TransferId> deferred_ids_;
  ChunkMap chunks_;
  PeakLatency read_latency_;
  std::optional<SendRank> last_taken_rank_;
  std::uint64_t chunk_bytes_ = 0;
  std::uint64_t last_serial_number_ = 0;
  std::uint64_t payload_bytes_since_manifests_ = 0;
  Timer deferral_timer_{context_.loop, [this] { resume_deferred_entries(); }};
};

}  // namespace obt
