#include "programs/lab/runner/fault_injector.h"

#include "base/platform/posix_file_system.h"
#include "custody/store/payload/stored_extents.h"
#include "programs/lab/scenario_file.h"

namespace obt {
namespace {

namespace fs = std::filesystem;

void flip_byte(FileSystem& file_system, const Path& path, std::uint64_t offset) {
  const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kReadWrite, CacheMode::kBuffered);
  std::array<std::uint8_t, 1> byte{};
  file->read_at(offset, byte);
  byte[0] ^= 0xff;
  file->write_at(offset, byte);
  file->sync_data();
}

}  // namespace

FaultInjector::FaultInjector(const FaultEnvironment& environment, NodeId node)
    : environment_(environment),
      node_(environment.cluster.get_config().get_node(node)),
      process_(environment.cluster.get_process(node)),
      random_(compute_split_mix(environment.scenario.seed, node)) {
  for (const ScenarioEvent& event : environment.scenario.events) {
    if (event.target == node) schedule_event(event);
  }
}

void FaultInjector::run_steps() {
  for (const auto& [time, run_step] : steps_) {
    if (!environment_.clock.wait_until(time)) return;
    run_step();
  }
}

void FaultInjector::schedule_event(const ScenarioEvent& event) {
  steps_.emplace(event.time, [this, &event] {
    const std::string duration =
        event.duration ? fmt::format(" for {:g} s", to_seconds(*event.duration)) : "";
    environment_.report_event(fmt::format("{} {}{}", to_string(event.action), node_.name, duration));
  });
  switch (event.action) {
    case EventAction::kRollback:
      steps_.emplace(event.snapshot_time, [this, &event] { take_snapshot(get_snapshot_path(event)); });
      [[fallthrough]];
    case EventAction::kWipe:
    case EventAction::kKill:
      return schedule_fault(
          event, event.action == EventAction::kKill ? FaultType::kCrash : FaultType::kDiskLoss,
          [this, &event] { begin_outage(event); }, [this] { end_outage(); });
    case EventAction::kPause:
      return schedule_fault(
          event, FaultType::kPause, [this] { begin_pause(); }, [this] { end_pause(); });
    case EventAction::kPartition:  // The emulator applies it.
      return schedule_fault(
          event, FaultType::kPartition, [] {}, [] {});
    case EventAction::kCorrupt:
      steps_.emplace(event.time, [this] { corrupt_payload(); });
      return;
    case EventAction::kClockSkew:
      steps_.emplace(event.time, [this, &event] { process_.set_clock_offset(event.clock_offset); });
      return;
    case EventAction::kLoadPlan:
    case EventAction::kAbandon:
      return;  // The Workload sends these requests.
  }
}

void FaultInjector::schedule_fault(const ScenarioEvent& event, FaultType type,
                                   const std::function<void()>& begin_fault,
                                   const std::function<void()>& end_fault) {
  const auto fault_index = std::make_shared<std::size_t>();
  steps_.emplace(event.time, [=, this] {
    *fault_index = faults_.size();
    faults_.push_back({.type = type,
                       .node = node_.id,
                       .start = environment_.clock.get_time(),
                       .snapshot_time = event.snapshot_time});
    begin_fault();
  });
  if (!event.duration) return;
  steps_.emplace(event.time + *event.duration, [=, this] {
    faults_[*fault_index].end = environment_.clock.get_time();
    end_fault();
  });
}

void FaultInjector::begin_outage(const ScenarioEvent& event) {
  ++outage_count_;
  process_.kill_process();
  if (event.action != EventAction::kKill) replace_data(event);
}

void FaultInjector::end_outage() {
  if (--outage_count_ > 0) return;
  process_.start_process();
  environment_.report_event("restart " + node_.name);
}

void FaultInjector::begin_pause() {
  ++pause_count_;
  process_.pause_process();
}

void FaultInjector::end_pause() {
  if (--pause_count_ == 0) process_.resume_process();
}

std::string FaultInjector::get_event_label(const ScenarioEvent& event) const {
  return fmt::format("{}.event-{}", node_.name, &event - environment_.scenario.events.data() + 1);
}

Path FaultInjector::get_snapshot_path(const ScenarioEvent& event) const {
  return environment_.cluster.get_directory().get_working_path(get_event_label(event));
}

// The node is paused during the copy, so that the snapshot is a state that its disk really had.
void FaultInjector::take_snapshot(const Path& destination) {
  const Duration start = environment_.clock.get_time();
  begin_pause();
  const int status =
      ChildProcess({.arguments = {"cp", "--archive", node_.data_directory, destination}}).wait_for_exit();
  end_pause();
  faults_.push_back({FaultType::kPause, node_.id, start, environment_.clock.get_time()});
  if (status != 0) {
    throw Error(ErrorCode::kIo, "the snapshot of {} failed: cp exited with {}", node_.name,
                describe_wait_status(status));
  }
}

// The directory itself stays, because the VisibilityWatcher watches it.
void FaultInjector::replace_data(const ScenarioEvent& event) {
  environment_.watcher.move_inbox(
      node_.id, environment_.cluster.get_directory().get_lost_inbox_path(get_event_label(event)));
  for (const auto& entry : fs::directory_iterator(node_.data_directory)) fs::remove_all(entry);
  if (event.action != EventAction::kRollback) return;
  for (const auto& entry : fs::directory_iterator(get_snapshot_path(event))) {
    fs::rename(entry, node_.data_directory / entry.path().filename());
  }
}

// The node is paused, so that it neither publishes nor deletes the chosen file meanwhile.
void FaultInjector::corrupt_payload() {
  const Duration start = environment_.clock.get_time();
  begin_pause();
  PosixFileSystem file_system;
  std::vector<StoredExtent> extents;
  if (fs::exists(node_.data_directory / "journal"))
    extents = list_stored_extents(file_system, node_.data_directory);
  const std::set<TransferId> visible_ids = environment_.list_visible_ids();
  std::erase_if(extents, [&](const StoredExtent& extent) {
    return extent.is_hard_linked || extent.range.empty() || visible_ids.contains(extent.descriptor.id);
  });
  if (extents.empty()) {
    environment_.report_event(node_.name + " holds no payload to corrupt");
  } else {
    const StoredExtent& extent = extents[random_.draw_integer() % extents.size()];
    flip_byte(file_system, extent.path, extent.file_offset + random_.draw_integer() % extent.range.size());
    faults_.push_back({.type = FaultType::kCorruption,
                       .node = node_.id,
                       .start = start,
                       .transfer_id = extent.descriptor.id});
  }
  end_pause();
  faults_.push_back({FaultType::kPause, node_.id, start, environment_.clock.get_time()});
}

}  // namespace obt
