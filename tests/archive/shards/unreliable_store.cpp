#include "archive/shards/unreliable_store.h"

namespace obt {
namespace {

constexpr double kSwitchProbability = 0.15;
constexpr double kPauseProbability = 0.01;
constexpr std::uint64_t kMaximumDelaySteps = 1500;  // Enough for several puts and passes of the collector.
constexpr double kFaultProbability = 0.03;          // Of each kind, for a change.
constexpr double kFailureProbability = 0.002;

[[noreturn]] void throw_injected_failure() { throw Error(ErrorCode::kUnavailable, "injected failure"); }

}  // namespace

void TaskScheduler::run_tasks() {
  {
    std::vector<std::jthread> threads;
    for (Task& task : tasks_) {
      threads.emplace_back([&] {
        wait_until_current(task);
        task.body();
        task.has_ended = true;
        resume_next_task();
      });
    }
    resume_next_task();
  }
  tasks_.clear();
  apply_late_requests(UINT64_MAX);
}

void TaskScheduler::yield_task() {
  apply_late_requests(++step_);
  if (random_.draw_bool(kPauseProbability)) return sleep_for(random_.draw_integer(1, kMaximumDelaySteps));
  if (random_.draw_bool(kSwitchProbability)) sleep_for(0);
}

void TaskScheduler::sleep_for(std::uint64_t step_count) {
  Task& task = *current_task_;
  task.wake_step = step_ + step_count;
  resume_next_task();
  wait_until_current(task);
}

void TaskScheduler::add_late_request(std::function<void()> request) {
  late_requests_.emplace(step_ + random_.draw_integer(1, kMaximumDelaySteps), std::move(request));
}

void TaskScheduler::apply_late_requests(std::uint64_t end_step) {
  while (!late_requests_.empty() && late_requests_.begin()->first < end_step)
    late_requests_.extract(late_requests_.begin()).mapped()();
}

void TaskScheduler::resume_next_task() {
  std::uint64_t wake_step = UINT64_MAX;
  for (const Task& task : tasks_) {
    if (!task.has_ended) wake_step = std::min(wake_step, task.wake_step);
  }
  if (wake_step == UINT64_MAX) return;
  step_ = std::max(step_, wake_step);
  std::vector<Task*> ready_tasks;
  for (Task& task : tasks_) {
    if (!task.has_ended && task.wake_step <= step_) ready_tasks.push_back(&task);
  }
  const std::scoped_lock lock(mutex_);
  current_task_ = random_.draw_element(ready_tasks);
  current_task_->resumption.notify_one();
}

void TaskScheduler::wait_until_current(Task& task) {
  std::unique_lock lock(mutex_);
  task.resumption.wait(lock, [&] { return current_task_ == &task; });
}

void UnreliableStore::begin_request() {
  scheduler_.yield_task();
  if (is_killed_ || scheduler_.get_random().draw_bool(kFailureProbability)) throw_injected_failure();
}

// The client repeats a request whose first attempt has lost its reply or is still queued, or gives up.
bool UnreliableStore::send_change(const std::function<bool(ObjectStore&)>& change) {
  SeededRandom& random = scheduler_.get_random();
  while (true) {
    begin_request();
    if (random.draw_bool(kFaultProbability)) {
      change(*store_);
    } else if (random.draw_bool(kFaultProbability)) {
      scheduler_.add_late_request([change, store = store_] { change(*store); });
    } else {
      return change(*store_);
    }
    if (random.draw_bool(0.2)) throw_injected_failure();
    if (random.draw_bool(0.3)) scheduler_.sleep_for(random.draw_integer(1, kMaximumDelaySteps));
  }
}

bool UnreliableStore::create_record(const std::string& key, ByteView bytes) {
  return send_change([key, record = Bytes(bytes.begin(), bytes.end())](ObjectStore& store) {
    return store.create_record(key, record);
  });
}

void UnreliableStore::replace_record(const std::string& key, ByteView bytes) {
  send_change([key, record = Bytes(bytes.begin(), bytes.end())](ObjectStore& store) {
    store.replace_record(key, record);
    return true;
  });
}

void UnreliableStore::remove_record(const std::string& key) {
  send_change([key](ObjectStore& store) {
    store.remove_record(key);
    return true;
  });
}

void UnreliableStore::remove_object(const std::string& key) {
  send_change([key](ObjectStore& store) {
    store.remove_object(key);
    return true;
  });
}

bool UnreliableStore::expose_object(const StagedObject& object, StagingOrigin origin) {
  return send_change([object, origin](ObjectStore& store) { return store.expose_object(object, origin); });
}

void UnreliableStore::discard_staging(const std::string& staging_name) {
  begin_request();
  store_->discard_staging(staging_name);
}

std::unique_ptr<ObjectWriter> UnreliableStore::begin_object(const std::string& staging_name,
                                                            const ObjectDescriptor& descriptor) {
  begin_request();
  return store_->begin_object(staging_name, descriptor);
}

std::optional<Bytes> UnreliableStore::read_record(const std::string& key) {
  begin_request();
  return store_->read_record(key);
}

std::vector<std::string> UnreliableStore::list_children(const std::string& key) {
  begin_request();
  return store_->list_children(key);
}

void UnreliableStore::read_object(const ObjectDescriptor& descriptor, const ByteSink& sink) {
  begin_request();
  store_->read_object(descriptor, sink);
}

void UnreliableStore::read_object_range(const ObjectDescriptor& descriptor, Range range,
                                        const ByteSink& sink) {
  begin_request();
  store_->read_object_range(descriptor, range, sink);
}

void UnreliableStore::read_range(const std::string& key, std::uint64_t offset, MutableByteView bytes) {
  begin_request();
  store_->read_range(key, offset, bytes);
}

std::set<std::string> UnreliableStore::find_absent_objects(const std::set<std::string>& keys) {
  begin_request();
  return store_->find_absent_objects(keys);
}

}  // namespace obt
