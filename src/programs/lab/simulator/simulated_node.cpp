#include "programs/lab/simulator/simulated_node.h"

#include <numeric>

#include "format/content/tar_packer.h"
#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/fleet_operator.h"
#include "roles/node/fleet/member_resolution.h"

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
  loop_->set_maximum_store_delay(maximum_store_delay_);
  file_system_.handle_restart();
  initial_cluster_.reset();
  if (const std::optional<StationAddition>& addition = context_.settings.station_addition;
      addition && !knows_added_station_) {
    std::erase_if(initial_cluster_.emplace(context_.cluster).nodes,
                  [&](const NodeConfig& node) { return node.id == addition->station; });
  }
  if (!initial_cluster_ && !context_.settings.fleet_changes.empty()) initial_cluster_ = context_.cluster;
  const ClusterConfig& cluster = initial_cluster_ ? *initial_cluster_ : context_.cluster;
  membership_.emplace(
      MembershipCopies{.data = {&file_system_, config_.data_directory}, .keys = {&key_disk_, "/"}}, cluster,
      config_.id, create_file_keys());
  if (initial_cluster_) *initial_cluster_ = resolve_members(cluster, *membership_, config_.id);
  keys_.replace_keys(membership_->resolve_keys(cluster));
  link_threads_.emplace(LinkDevices{cluster, *loop_, *this, this}, config_.id, *loop_);
  try {
    if (config_.role == Role::kArchive)
      archive_ = open_archive(context_.cluster.archive, config_.name, file_system_, random_);
    engine_ = create_engine(
        {.cluster = cluster,
         .self = config_.id,
         .initial_plan = knows_added_station_ && !context_.settings.fleet_changes.empty()
                             ? context_.complete_plan
                             : context_.initial_plan,
         .keys = keys_,
         .loop = *loop_,
         .random = random_,
         .link_threads = *link_threads_,
         .file_system = file_system_,
         .archive = archive_.get(),
         .trace = this,
         .use_ingest_threads = false,
         .catalog = {.database_path = catalog_file_.get_path(),
                     .recent_count = context_.settings.recent_status_count.value_or(kRecentStatusCount)},
         .filter_served_fragment =
             [this](Fragment& fragment) {
               return !filter_served_fragment_ || filter_served_fragment_(fragment);
             },
         .membership = &*membership_,
         .apply_membership = std::bind_front(&SimulatedNode::apply_membership, this),
         .key_directory = {&key_disk_, "/"}});
  } catch (const Error&) {
    stop_process();
    throw;
  }
}

// Every other node has the key directory of an earlier release.
KeySet SimulatedNode::create_file_keys() const {
  KeySet keys = create_seeded_key_set(config_.id, context_.scenario.seed, key_rotation_step_);
  if ((config_.id + context_.scenario.seed) % 2 == 0)
    keys.fleet_key = create_simulated_fleet_key().get_public_key();
  return keys;
}

std::vector<std::string> SimulatedNode::apply_membership() {
  MemberUpdate update = update_members(initial_cluster_.value(), *membership_, config_.id);
  initial_cluster_->nodes = update.cluster.nodes;
  initial_cluster_->links = update.cluster.links;
  keys_.replace_keys(membership_->resolve_keys(*initial_cluster_));
  engine_->handle_cluster_change();
  return std::move(update.deferred_changes);
}

void SimulatedNode::set_key_rotation_step(int step) {
  key_rotation_step_ = step;
  keys_.replace_keys(create_file_keys());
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

std::vector<Problem> SimulatedNode::list_problems(std::string_view kind) const {
  const NodeSnapshot snapshot = get_engine().get_snapshot();
  const std::vector<ProblemGroup>& groups = snapshot.nodes.front().problems;
  const auto group = std::ranges::find(groups, kind, &ProblemGroup::kind);
  return group == groups.end() ? std::vector<Problem>() : group->examples;
}

bool SimulatedNode::lists_problem(std::string_view kind, const std::string& subject) const {
  return std::ranges::count(list_problems(kind), subject, &Problem::subject) > 0;
}

void SimulatedNode::block_in_job(Duration duration) {
  is_blocked_ = true;
  loop_->pause();
  context_.scheduler.run_for(duration);
  loop_->resume();
  is_blocked_ = false;
}

DiskSnapshot SimulatedNode::take_snapshot() const {
  return {disk_->take_snapshot(config_.data_directory), catalog_file_.take_snapshot(), context_.get_time()};
}

void SimulatedNode::restore_snapshot(const DiskSnapshot& snapshot) {
  disk_->restore_snapshot(snapshot.files, config_.data_directory);
  catalog_file_ = snapshot.catalog.take_snapshot();
}

std::uint64_t SimulatedNode::count_inbox_bytes() const {
  const Path inbox = config_.data_directory / "inbox";
  std::set<Path> pulls;  // STREAM/SEQUENCE/NAME
  disk_->visit_files(inbox, [&](const Path& path, const SparseBytes&) {
    const Path key = path.lexically_relative(inbox);
    pulls.insert(
        std::accumulate(key.begin(), std::ranges::next(key.begin(), 3, key.end()), inbox, std::divides()));
  });
  std::uint64_t size_bytes = 0;
  for (const Path& path : pulls) {
    const FileStatus status = disk_->get_status(path).value();
    size_bytes += status.is_directory ? TarPacker(*disk_, path).compute_size_bytes() : status.size_bytes;
  }
  return size_bytes;
}

void SimulatedNode::reload_cluster() {
  knows_added_station_ = true;
  if (!is_running()) return;
  loop_->run_callback([this] {
    if (initial_cluster_) initial_cluster_->nodes = context_.cluster.nodes;
    engine_->handle_cluster_change();
  });
}

void SimulatedNode::set_maximum_store_delay(Duration delay) {
  maximum_store_delay_ = delay;
  if (loop_) loop_->set_maximum_store_delay(delay);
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
