// What the parts of a Publisher share.
#pragma once

#include <set>

#include "archive/object_store/object_store.h"
#include "archive/publication/base_range_cache.h"
#include "archive/publication/base_store.h"
#include "archive/publication/publisher.h"
#include "archive/publication/staging_batcher.h"
#include "archive/publication/staging_progress.h"
#include "archive/publication/staging_queue.h"

namespace obt {

class StreamPublisher;

// The space in the object store that a staging task has yet to fill.
struct SpaceReservation {
  std::uint64_t size_bytes = 0;
  bool is_payload_complete = false;
};

struct PublisherContext {
  PublisherEnvironment environment;
  ObjectStore& object_store;
  PublisherClient& client;
  bool is_inbox = false;
  bool is_recovering = false;
  std::unordered_map<TransferId, StreamPublisher*> pending_streams;  // The stream of each pending transfer.
  std::map<TransferId, StreamPublisher*> blocked_streams;            // By the id of the missing manifest.
  // From the source_id of each supply_from_payload() call to its id, until the source has an outcome.
  std::map<TransferId, std::set<TransferId>> supplied_transfers;
  std::map<Sha256Digest, std::pair<BaseDamage, MonotonicTime>>
      base_damage;  // With the time of its discovery.
  // Only with a remote store.
  std::unique_ptr<BaseRangeCache> base_cache =
      object_store.is_remote() ? std::make_unique<BaseRangeCache>(environment) : nullptr;
  StagingProgressStore staging_progress{environment.file_system,
                                        environment.cluster.get_node(environment.self).data_directory};
  std::map<std::string, SpaceReservation> space_reservations;  // By staging name.
  std::shared_ptr<std::uint64_t> total_unhashed_bytes = std::make_shared<std::uint64_t>();
  StagingQueue bulk_queue{environment.loop,
                          object_store.is_remote() ? WorkLane::kRequest : WorkLane::kArchive,
                          object_store.is_remote() ? kMaximumRunningUploadJobs : kMaximumRunningStagingJobs};
  StagingQueue small_upload_queue{environment.loop, WorkLane::kRequest, kMaximumRunningSmallUploadJobs};
  StagingBatcher batcher{environment.loop, object_store};

  void defer_callback(std::function<void()> callback) const {
    environment.loop.schedule_callback(environment.loop.get_time(), std::move(callback));
  }

  // Sets `text` to the error's, and tells the client if that changes it.
  void record_error(std::optional<std::string>& text, const std::optional<Error>& error, NodeId orbital_node,
                    const std::optional<TransferId>& id) const {
    const auto new_text = error ? std::optional<std::string>(error->what()) : std::nullopt;
    if (std::exchange(text, new_text) != new_text)
      defer_callback([=, this] { client.handle_store_error(orbital_node, id, error); });
  }
};

// Exponential backoff.
class RetryDelay {
 public:
  Duration take_delay() { return std::exchange(delay_, std::min<Duration>(2 * delay_, 2s)); }

 private:
  Duration delay_ = 20ms;
};

}  // namespace obt
