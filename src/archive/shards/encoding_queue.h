// Encodes the payloads that no put stores: those of restores, and deltas. Each is stored like a shard's,
// under a write-once record, so every gateway serves the same bytes. See journal/restore-payloads.md.
#pragma once

#include <list>

#include "archive/object_store/object_store.h"
#include "base/core/event_loop.h"
#include "format/manifest/manifest.h"

namespace obt {

struct EncodingTask {
  Content file;  // A shard, or with `origin` a visible push.
  std::optional<HeldBase> base;
  bool is_repair = false;  // Of a restore: its payload is stored again although its record exists.
};

// Returns nullopt until a gateway has run the task. The result has no base if that was lost or gained
// nothing. Blocks, and throws Error.
std::optional<Content> find_encoded_content(ObjectStore& store, const EncodingTask& task);

class EncodingQueue {
 public:
  // thread_count is for each task, and 0 in simulation.
  EncodingQueue(EventLoop& loop, ObjectStore& store, int thread_count)
      : loop_(loop), store_(store), thread_count_(thread_count) {}

  // Tasks for the same payload share one run.
  void submit_task(const EncodingTask& task, EventLoop::Completion completion);

 private:
  struct Job {
    EncodingTask task;
    std::string record_key;
    std::vector<EventLoop::Completion> completions;
    bool is_running = false;
  };

  void start_jobs();

  EventLoop& loop_;
  ObjectStore& store_;
  const int thread_count_;
  std::list<Job> jobs_;  // The running ones are first.
};

}  // namespace obt
