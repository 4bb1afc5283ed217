// Gives this process's pushes their positions, and tells the gateway what its chain comes after.
#pragma once

#include "archive/status/catalog.h"
#include "custody/ledger/ledger.h"
#include "custody/messaging/message_router.h"
#include "roles/common/push/messages.h"

namespace obt {

class ChainWriter {
 public:
  ChainWriter(NodeContext& context, PeerTable& peers, MessageRouter& router, const Ledger& ledger,
              const Catalog& catalog);

  // Appends the push to its stream. The caller must store the manifest in the same loop callback.
  void assign_position(Manifest& manifest);
  void record_publication(const Manifest& manifest);
  const std::optional<Reason>& get_wait_reason() const { return wait_reason_; }  // As the gateway last said.
  // Why a push of `stream` cannot become visible for an unknown time, because of pushes that this disk lacks.
  // Without `id`, it is the stream's next push.
  std::optional<Reason> find_blockage(const std::string& stream,
                                      const std::optional<TransferId>& id = {}) const;
  // The same for a new push. It is not blocked by a push that it may repair.
  std::optional<Reason> find_upload_blockage(const Manifest& manifest) const;
  void handle_peer_status(NodeId station, const PeerStatus& status);

  ObserverList<> wait_observers;

 private:
  struct ChainRecord {
    Lineage lineage;
    WallTime recorded_time;  // The disk knows of every pass that began before this.
    ClosedChains closed_chains;

    OBT_FIELDS(lineage, recorded_time, closed_chains)
  };
  struct StreamTail {
    TransferId id;
    ChainPosition position = kVersion1StartPosition;
    ChainPosition start_position;
    ChainId visible_chain{};  // Of the last visible push. Release 0.3.0 does not record it.

    OBT_FIELDS(id, position, start_position, visible_chain)
    OBT_VERSION_1_FIELDS(id)
  };
  // No other node may hear of a chain before the disk has it, or a restart would look like a disk loss.
  enum class Durability { kUnwritten, kWritten, kDurable };

  void start_chain();
  void store_lineage();
  std::set<ChainId> list_pending_chains() const;  // Those with a push that is not released.
  std::set<ChainId> list_visible_chains() const;  // Those in which a restated cursor can end.
  void store_tail(const std::string& stream);
  std::span<const StreamBlockage> get_blockages(const std::string& stream) const;
  std::optional<Reason> explain_blockage(const StreamBlockage& blockage) const;
  bool erase_repaired_blockages(const Manifest& manifest);  // Returns whether there was one.
  void set_blockages(NodeId gateway, const StreamBlockages& blockages, std::uint64_t tag);
  void record_passes();
  void send_report();
  void handle_notice(const MessageOrigin& origin, const ChainNotice& notice);

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  const Ledger& ledger_;
  const Catalog& catalog_;
  ChainRecord record_;  // Its lineage lacks this process until that has a push, a pass or a contact.
  Lineage lineage_;
  Durability durability_ = Durability::kUnwritten;
  WallTime pass_check_time_ = context_.get_wall_time();
  std::size_t idle_pass_count_ = 0;
  std::map<NodeId, WallTime> gateway_times_;  // When each station last said that it reaches a gateway.
  std::unordered_map<std::string, StreamTail> tails_;
  std::optional<Reason> wait_reason_;
  StreamBlockages blockages_;
  std::uint64_t blockage_tag_ = 0;
  NodeId blockage_gateway_ = kNoNode;  // The sender of blockages_.
  Timer report_timer_{context_.loop, [this] { send_report(); }};
  Timer pass_timer_{context_.loop, [this] { record_passes(); }};
};

}  // namespace obt
