#include "lab/simulator/simulated_node.h"

namespace obt {
namespace {

constexpr std::size_t kSocketBufferBytes = 4 * kMebibyte;  // It fills only while the process is paused.

}  // namespace

SimulatedNode::SimulatedNode(SimulationContext& context, NodeId id, SimulatedNetwork& network,
                             std::shared_ptr<SimulatedFileSystem> disk, SimulatedFileSystem& store_disk,
                             NodeObserver& observer)
    : context_(context),
      config_(context.cluster.get_node(id)),
      network_(network),
      observer_(observer),
      disk_(std::move(disk)),
      store_disk_(store_disk),
      file_system_(*disk_, store_disk, context.cluster.archive.store,
                   [this](const Path& path) { observer_.handle_created_path(*this, path); }),
      random_(context.random.draw_bits()),
      keys_(create_seeded_key_set(id, context.scenario.seed)),
      maximum_work_delay_(context.settings.maximum_work_delay) {}

void SimulatedNode::start_process() {
  ++start_count_;
  queued_datagram_bytes_ = 0;
  loop_ = std::make_unique<SimulatedEventLoop>(context_.scheduler, random_.draw_bits(), config_.name);
  loop_->set_wall_clock_offset(clock_offset_);
  loop_->set_maximum_work_delay(maximum_work_delay_);
  loop_->set_sync_delay(context_.scenario.get_node(config_.id).sync_delay);
  link_threads_.emplace(LinkDevices{context_.cluster, *loop_, *this, this}, config_.id, *loop_);
  try {
    if (config_.role == Role::kArchive)
      archive_ = open_archive(context_.cluster.archive, config_.name, file_system_, random_);
    engine_ = create_engine({.cluster = context_.cluster,
                             .self = config_.id,
                             .initial_plan = context_.initial_plan,
                             .keys = keys_,
                             .loop = *loop_,
                             .random = random_,
                             .link_threads = *link_threads_,
                             .file_system = file_system_,
                             .archive = archive_.get(),
                             .trace = this,
                             .use_ingest_threads = false});
  } catch (const Error&) {
    stop_process();
    throw;
  }
}

void SimulatedNode::stop_process() {
  if (!loop_) return;
  // A killed process runs no destructors, so they must not change the disks.
  const std::array disks{disk_.get(), &store_disk_};
  for (SimulatedFileSystem* disk : disks) disk->fail_from_operation(0);
  loop_->stop();
  network_.get_streams().remove_process(config_.id);
  engine_.reset();
  archive_.reset();
  link_threads_.reset();
  loop_.reset();
  for (SimulatedFileSystem* disk : disks) disk->clear_failures();
}

void SimulatedNode::receive_datagram(NodeId sender, Bytes datagram) {
  if (!is_running() || queued_datagram_bytes_ > kSocketBufferBytes) return;
  queued_datagram_bytes_ += datagram.size();
  loop_->run_callback([this, sender, datagram = std::move(datagram)]() mutable {
    queued_datagram_bytes_ -= datagram.size();
    link_threads_->handle_datagrams(sender, datagram, datagram.size());
  });
}

void SimulatedNode::set_clock_offset(Duration offset) {
  clock_offset_ = offset;
  if (loop_) loop_->set_wall_clock_offset(offset);
}

void SimulatedNode::set_maximum_work_delay(Duration delay) {
  maximum_work_delay_ = delay;
  if (loop_) loop_->set_maximum_work_delay(delay);
}

void SimulatedNode::send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) {
  OBT_CHECK(batch.size() <= std::min(kMaximumBatchBytes, kMaximumBatchDatagrams * datagram_size));
  for (std::size_t offset = 0; offset < batch.size(); offset += datagram_size) {
    network_.send_datagram({config_.id, peer},
                           batch.subspan(offset, std::min(datagram_size, batch.size() - offset)));
  }
}

}  // namespace obt
