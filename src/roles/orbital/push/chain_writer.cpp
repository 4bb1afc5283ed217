#include "roles/orbital/push/chain_writer.h"

#include "archive/status/status_text.h"
#include "custody/messaging/planned_rate.h"
#include "custody/store/node_records.h"
#include "format/plan/pass.h"

namespace obt {
namespace {

constexpr std::string_view kChainRecord = "chain";
constexpr std::string_view kVersion1TimeRecord = "last_contact_time";
constexpr Duration kReportInterval = 1s;
constexpr Duration kAssumedPassDuration = 10s;
constexpr Duration kMinimumRecordInterval = 1s;
constexpr Duration kMaximumPassCheckInterval = 30s;  // The plan may change, and the wall clock may step.
// After this many passes without a push, only those that reach no gateway are recorded.
constexpr std::size_t kMaximumIdlePassCount = 100;
constexpr std::size_t kCheckedPassCount = 16;

}  // namespace

ChainWriter::ChainWriter(NodeContext& context, PeerTable& peers, MessageRouter& router, const Ledger& ledger,
                         const Catalog& catalog)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      catalog_(catalog),
      record_(read_node_record<ChainRecord>(context.store, kChainRecord)),
      lineage_(record_.lineage) {
  if (record_.recorded_time == WallTime())
    record_.recorded_time = read_node_record<WallTime>(context.store, kVersion1TimeRecord);
  context_.store.visit_records(RecordTable::kStream, [this](ByteView key, ByteView value) {
    tails_[decode_value<std::string>(key)] = decode_stored_value<StreamTail>(value);
  });
  start_chain();
  router_.add_handler<ChainNotice>(std::bind_front(&ChainWriter::handle_notice, this));
  pass_timer_.arm_after(0s);
}

void ChainWriter::handle_peer_status(NodeId station, const PeerStatus& status) {
  if (status.gateway != kNoNode) gateway_times_[station] = context_.get_wall_time();
  if (!report_timer_.is_armed()) report_timer_.arm_after(0s);
}

void ChainWriter::start_chain() {
  std::uint64_t parent_push_count = 0;
  for (const auto& [stream, tail] : tails_) {
    if (!lineage_.empty() && tail.position.chain == lineage_.back().chain)
      parent_push_count += tail.position.index;
  }
  lineage_.push_back({.chain = context_.random.draw_value<ChainId>(),
                      .recorded_time = record_.recorded_time,
                      .start_time = context_.get_wall_time(),
                      .parent_push_count = parent_push_count});
  durability_ = Durability::kUnwritten;
}

void ChainWriter::store_lineage() {
  record_.lineage = lineage_;
  record_.recorded_time = context_.get_wall_time();
  put_node_record(context_.store, kChainRecord, record_);
  if (durability_ != Durability::kUnwritten) return;
  durability_ = Durability::kWritten;
  context_.store.request_commit([this] {
    durability_ = Durability::kDurable;
    report_timer_.arm_after(0s);
  });
}

void ChainWriter::assign_position(Manifest& manifest) {
  if (durability_ == Durability::kUnwritten) store_lineage();
  idle_pass_count_ = 0;
  const ChainId& chain = lineage_.back().chain;
  const auto [entry, is_new_stream] = tails_.try_emplace(manifest.stream, StreamTail{.position = {}});
  StreamTail& tail = entry->second;
  if (!is_new_stream) manifest.order.predecessor = tail.id;
  if (tail.position.chain != chain) tail.start_position = std::exchange(tail.position, {chain, 0});
  tail.id = manifest.id;
  ++tail.position.index;
  manifest.order.position = tail.position;
  manifest.order.start_position = tail.start_position;
  if (lineage_ != Lineage{{chain}}) manifest.order.lineage = lineage_;
  store_tail(manifest.stream);
  if (erase_repaired_blockages(manifest)) wait_observers.notify_observers();
}

void ChainWriter::record_publication(const Manifest& manifest) {
  const auto tail = tails_.find(manifest.stream);
  const ChainId& chain = manifest.order.position.chain;
  if (tail != tails_.end() && std::exchange(tail->second.visible_chain, chain) != chain)
    store_tail(manifest.stream);
}

std::optional<Reason> ChainWriter::find_blockage(const std::string& stream,
                                                 const std::optional<TransferId>& id) const {
  const std::span<const StreamBlockage> blockages = get_blockages(stream);
  if (blockages.empty() || (id && *id < blockages.front().id)) return std::nullopt;
  return explain_blockage(blockages.front());
}

std::optional<Reason> ChainWriter::find_upload_blockage(const Manifest& manifest) const {
  for (const StreamBlockage& blockage : get_blockages(manifest.stream)) {
    // The digest is zero until the upload's commit, which repeats the admission.
    const bool may_repair =
        blockage.sha256 && manifest.content &&
        (manifest.content->sha256 == Sha256Digest{} || manifest.content->sha256 == blockage.sha256);
    if (!may_repair) return explain_blockage(blockage);
  }
  return std::nullopt;
}

std::span<const StreamBlockage> ChainWriter::get_blockages(const std::string& stream) const {
  const auto blockages = blockages_.find(stream);
  return blockages == blockages_.end() ? std::span<const StreamBlockage>() : blockages->second;
}

std::optional<Reason> ChainWriter::explain_blockage(const StreamBlockage& blockage) const {
  if (catalog_.has_final_status(blockage.id)) return std::nullopt;
  if (blockage.lacks_manifests) {
    return Reason{
        ReasonCode::kWaitingForManifest,
        fmt::format("waiting for the manifests of earlier pushes; see the status of {} on an archive node",
                    to_string(blockage.id))};
  }
  if (ledger_.get_entries().contains(blockage.id)) return std::nullopt;  // It gets its own verdict.
  Reason reason = explain_blocking(blockage.id);
  reason.text += ", which this node has lost; see its status on an archive node";
  return reason;
}

bool ChainWriter::erase_repaired_blockages(const Manifest& manifest) {
  const auto blockages = blockages_.find(manifest.stream);
  return blockages != blockages_.end() && manifest.content &&
         std::erase_if(blockages->second, [&](const StreamBlockage& blockage) {
           return manifest.content->sha256 == blockage.sha256;
         }) > 0;
}

void ChainWriter::set_blockages(NodeId gateway, const StreamBlockages& blockages, std::uint64_t tag) {
  const StreamBlockages previous_blockages = std::exchange(blockages_, blockages);
  blockage_tag_ = tag;
  blockage_gateway_ = gateway;
  const auto has_digest = [](const StreamBlockage& blockage) { return blockage.sha256.has_value(); };
  if (std::ranges::any_of(blockages_,
                          [&](const auto& item) { return std::ranges::any_of(item.second, has_digest); })) {
    for (const auto& [id, entry] : ledger_.get_entries()) {
      if (entry.direction == Direction::kPush && entry.manifest && !entry.is_closed())
        erase_repaired_blockages(*entry.manifest);
    }
  }
  if (blockages_ != previous_blockages) wait_observers.notify_observers();
}

void ChainWriter::store_tail(const std::string& stream) {
  context_.store.put_record(RecordTable::kStream, encode_value(stream),
                            encode_stored_value(tails_.at(stream)));
}

// A pass that began while this process ran hides nothing from the disk, even if no contact came of it.
void ChainWriter::record_passes() {
  const WallTime now = context_.get_wall_time();
  pass_timer_.arm_after(kMaximumPassCheckInterval);
  const WallTime since = std::min(std::exchange(pass_check_time_, now), now);
  bool is_record_due = durability_ != Durability::kUnwritten && now < record_.recorded_time;
  for (const Pass& pass : list_upcoming_passes(*context_.plan, context_.self, since, kCheckedPassCount)) {
    const WallTime midpoint = pass.start + (pass.end - pass.start) / 2;
    if (midpoint > now) {
      pass_timer_.arm_after(std::min(midpoint - now, kMaximumPassCheckInterval));
    } else if (midpoint > since) {
      is_record_due |=
          ++idle_pass_count_ <= kMaximumIdlePassCount || gateway_times_[pass.station] < pass.start;
    }
  }
  // The node does not know the passes of the others, so it records at least once in a pass of its own length.
  if (context_.cluster.has_crosslinks()) {
    const Duration pass_duration = estimate_pass_duration(context_, context_.self);
    const Duration interval = std::clamp((pass_duration > 0s ? pass_duration : kAssumedPassDuration) / 2,
                                         kMinimumRecordInterval, kMaximumPassCheckInterval);
    is_record_due |= now - record_.recorded_time >= interval / 2;
    pass_timer_.arm_after(interval);
  }
  if (is_record_due) store_lineage();
}

void ChainWriter::send_report() {
  const NodeId gateway = peers_.select_gateway(context_.self);
  if (gateway == kNoNode) return;
  // A gateway of release 0.3.0 would never withdraw them. A later release answers the report with its own.
  if (gateway != blockage_gateway_) set_blockages(gateway, {}, /*tag=*/0);
  if (durability_ == Durability::kUnwritten) store_lineage();
  if (durability_ == Durability::kDurable)
    router_.send_message(
        gateway, ChainReport{lineage_, record_.closed_chains, wait_reason_.has_value(), blockage_tag_});
  report_timer_.arm_after(kReportInterval);
}

std::set<ChainId> ChainWriter::list_pending_chains() const {
  std::set<ChainId> chains;
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (entry.direction == Direction::kPush && entry.manifest)
      chains.insert(entry.manifest->order.position.chain);
  }
  return chains;
}

std::set<ChainId> ChainWriter::list_visible_chains() const {
  std::set<ChainId> chains;
  for (const auto& [stream, tail] : tails_) {
    chains.insert(tail.visible_chain);
    if (tail.visible_chain == kInitialChain) chains.insert({tail.position.chain, tail.start_position.chain});
  }
  return chains;
}

void ChainWriter::handle_notice(const MessageOrigin& origin, const ChainNotice& notice) {
  if (!context_.is_gateway(origin.node) || durability_ != Durability::kDurable) return;
  if (std::exchange(wait_reason_, notice.wait_reason) != notice.wait_reason)
    wait_observers.notify_observers();
  set_blockages(origin.node, notice.blockages, notice.blockage_tag);
  lineage_ = apply_summary(lineage_, notice.summary);
  if (is_chain_closed(lineage_.back().chain, notice.summary)) start_chain();
  if (lineage_ == record_.lineage) return;
  record_.closed_chains.add_dropped_chains(record_.lineage, lineage_, list_pending_chains(),
                                           list_visible_chains());
  store_lineage();
  report_timer_.arm_after(0s);
}

}  // namespace obt
