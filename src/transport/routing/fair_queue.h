// Fair shares between streams at file granularity, by weighted fair queueing.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "format/manifest/transfer_id.h"

namespace obt {

// The virtual time is the number of bytes that each busy stream would have sent with equal shares of the
// link. A file's finish tag is the virtual time at which it would then be complete. Sending whole files by
// finish tag completes none of them later than equal shares would.
//
// An unending series of new streams would make those shares vanish. So the oldest waiting file moves ahead of
// the file in service whenever newer ones have overtaken it by its own size: journal/routing.md.
class FairQueue {
 public:
  // Appends the file to its stream, unless it is known with this stream and size. sent_bytes of it need no
  // service.
  void add_file(const TransferId& id, std::string_view stream, std::uint64_t size_bytes,
                std::uint64_t sent_bytes);
  // Both ignore an unknown id. is_waiting: more of the file could be sent now. Returns the file that has
  // moved
  // ahead, if any.
  std::optional<TransferId> record_progress(const TransferId& id, std::uint64_t sent_bytes, bool is_waiting);
  void remove_file(const TransferId& id);

  bool contains(const TransferId& id) const { return files_.contains(id); }
  // Whether add_file() has appended the file again because its size changed, possibly behind its successors.
  bool is_resized(const TransferId& id) const { return files_.at(id).is_resized; }
  std::uint64_t get_finish_tag(const TransferId& id) const;  // The virtual time for an unknown id.
  std::uint64_t predict_finish_tag(std::string_view stream, std::uint64_t size_bytes) const;
  std::size_t count_files() const { return files_.size(); }
  std::size_t count_streams() const { return stream_tags_.size(); }
  std::vector<TransferId> list_ids() const;

 private:
  using StreamKey = std::size_t;  // The hash of its name. Colliding streams only have a common share.
  struct File {
    StreamKey stream = 0;
    std::uint64_t arrival_index = 0;
    std::uint64_t size_bytes = 0;
    std::uint64_t sent_bytes = 0;
    std::uint64_t start_tag = 0;
    std::uint64_t finish_tag = 0;
    std::uint64_t overtaking_bytes = 0;
    bool is_waiting = false;
    bool is_resized = false;
  };

  std::uint64_t get_stream_tag(StreamKey stream) const;
  void set_stream_tag(StreamKey stream, std::uint64_t tag);
  void advance_virtual_time(std::uint64_t size_bytes);
  std::optional<TransferId> charge_overtaking(const File& sent_file, std::uint64_t size_bytes);

  std::unordered_map<TransferId, File> files_;
  std::map<std::uint64_t, TransferId> waiting_files_;  // By arrival index.
  // The last finish tag of each stream that would still be busy.
  std::unordered_map<StreamKey, std::uint64_t> stream_tags_;
  std::set<std::pair<std::uint64_t, StreamKey>> busy_streams_;
  std::uint64_t virtual_time_ = 0;
  std::uint64_t undivided_bytes_ = 0;  // Sent, and too few to advance the virtual time.
  std::uint64_t last_arrival_index_ = 0;
};

}  // namespace obt
