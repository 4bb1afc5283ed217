// Runs tasks in an order that a seed determines, over a store that repeats, delays and loses requests.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "archive/object_store/object_store.h"
#include "base/simulation/seeded_random.h"

namespace obt {

// Only one task runs at a time, so they share state without locks.
class TaskScheduler {
 public:
  explicit TaskScheduler(SeededRandom& random) : random_(random) {}

  void add_task(std::function<void()> body) { tasks_.emplace_back().body = std::move(body); }
  void run_tasks();  // Also applies the remaining late requests.

  void yield_task();  // May run other tasks and late requests, or pause the caller for many steps.
  void sleep_for(std::uint64_t step_count);
  void add_late_request(std::function<void()> request);
  std::uint64_t advance_step() { return ++step_; }
  SeededRandom& get_random() { return random_; }

 private:
  struct Task {
    std::function<void()> body;
    std::condition_variable resumption;
    std::uint64_t wake_step = 0;
    bool has_ended = false;
  };

  void apply_late_requests(std::uint64_t end_step);
  void resume_next_task();
  void wait_until_current(Task& task);

  SeededRandom& random_;
  std::list<Task> tasks_;
  std::mutex mutex_;  // For current_task_.
  Task* current_task_ = nullptr;
  std::multimap<std::uint64_t, std::function<void()>> late_requests_;  // By step.
  std::uint64_t step_ = 0;
};

// The store of one process. An injected failure throws kUnavailable.
class UnreliableStore final : public ObjectStore {
 public:
  UnreliableStore(std::shared_ptr<ObjectStore> store, TaskScheduler& scheduler)
      : ObjectStore(*store), store_(std::move(store)), scheduler_(scheduler) {}

  void kill_process() { is_killed_ = true; }  // Every later request fails without an effect.

  bool create_record(const std::string& key, ByteView bytes) override;
  void replace_record(const std::string& key, ByteView bytes) override;
  std::optional<Bytes> read_record(const std::string& key) override;
  void sync_records(const std::string& key) override { store_->sync_records(key); }
  void remove_record(const std::string& key) override;
  std::vector<std::string> list_children(const std::string& key) override;
  void check_key_is_usable(const ObjectDescriptor& descriptor) override {
    store_->check_key_is_usable(descriptor);
  }
  std::unique_ptr<ObjectWriter> begin_object(const std::string& staging_name,
                                             const ObjectDescriptor& descriptor) override;
  StagedObject stage_copy(const std::string& staging_name, const ObjectDescriptor& descriptor,
                          const StagedObject& source, std::uint64_t size_bytes) override {
    return store_->stage_copy(staging_name, descriptor, source, size_bytes);
  }
  bool expose_object(const StagedObject& object, StagingOrigin origin) override;
  void discard_staging(const std::string& staging_name) override;
  void read_object(const ObjectDescriptor& descriptor, const ByteSink& sink) override;
  void read_object_range(const ObjectDescriptor& descriptor, Range range, const ByteSink& sink) override;
  void read_range(const std::string& key, std::uint64_t offset, MutableByteView bytes) override;
  ObjectFingerprint read_fingerprint(const ObjectDescriptor& descriptor) override {
    return store_->read_fingerprint(descriptor);
  }
  void remove_object(const std::string& key) override;
  std::set<std::string> find_absent_objects(const std::set<std::string>& keys) override;
  std::string format_location(const std::string& key) const override { return store_->format_location(key); }
  bool is_remote() const override { return false; }

 private:
  void begin_request();
  bool send_change(const std::function<bool(ObjectStore&)>& change);

  std::shared_ptr<ObjectStore> store_;
  TaskScheduler& scheduler_;
  bool is_killed_ = false;
};

}  // namespace obt
