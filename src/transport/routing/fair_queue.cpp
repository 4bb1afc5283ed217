#include "transport/routing/fair_queue.h"

#include <ranges>

namespace obt {

void FairQueue::add_file(const TransferId& id, std::string_view stream, std::uint64_t size_bytes,
                         std::uint64_t sent_bytes) {
  const StreamKey key = std::hash<std::string_view>()(stream);
  const auto known = files_.find(id);
  const bool is_known = known != files_.end();
  if (is_known && known->second.size_bytes == size_bytes && known->second.stream == key) return;
  remove_file(id);
  sent_bytes = std::min(sent_bytes, size_bytes);
  const std::uint64_t finish_tag = predict_finish_tag(stream, size_bytes - sent_bytes);
  files_[id] = {.stream = key,
                .arrival_index = ++last_arrival_index_,
                .size_bytes = size_bytes,
                .sent_bytes = sent_bytes,
                .start_tag = get_stream_tag(key),
                .finish_tag = finish_tag,
                .is_resized = is_known};
  set_stream_tag(key, finish_tag);
}

std::optional<TransferId> FairQueue::record_progress(const TransferId& id, std::uint64_t sent_bytes,
                                                     bool is_waiting) {
  const auto known = files_.find(id);
  if (known == files_.end()) return std::nullopt;
  File& file = known->second;
  const std::uint64_t new_bytes = std::clamp(sent_bytes, file.sent_bytes, file.size_bytes) - file.sent_bytes;
  file.sent_bytes += new_bytes;
  if (is_waiting && !file.is_waiting) {
    waiting_files_.emplace(file.arrival_index, id);
    // A file earns no share while there is nothing of it to send.
    file.finish_tag = std::max(
        file.finish_tag, virtual_time_ + (file.size_bytes - file.sent_bytes) / (busy_streams_.size() + 1));
  } else if (!is_waiting && file.is_waiting) {
    waiting_files_.erase(file.arrival_index);
  }
  file.is_waiting = is_waiting;
  if (new_bytes == 0) return std::nullopt;
  advance_virtual_time(new_bytes);
  return charge_overtaking(file, new_bytes);
}

void FairQueue::remove_file(const TransferId& id) {
  const auto removed = files_.extract(id);
  if (!removed) return;
  const File& file = removed.mapped();
  waiting_files_.erase(file.arrival_index);
  const std::uint64_t stream_tag = get_stream_tag(file.stream);
  set_stream_tag(file.stream, stream_tag - std::min(stream_tag, file.size_bytes - file.sent_bytes));
}

std::uint64_t FairQueue::get_finish_tag(const TransferId& id) const {
  const auto file = files_.find(id);
  return file == files_.end() ? virtual_time_ : file->second.finish_tag;
}

std::uint64_t FairQueue::predict_finish_tag(std::string_view stream, std::uint64_t size_bytes) const {
  return get_stream_tag(std::hash<std::string_view>()(stream)) + size_bytes;
}

std::vector<TransferId> FairQueue::list_ids() const {
  const auto ids = files_ | std::views::keys;
  return {ids.begin(), ids.end()};
}

std::uint64_t FairQueue::get_stream_tag(StreamKey stream) const {
  const auto tag = stream_tags_.find(stream);
  return tag == stream_tags_.end() ? virtual_time_ : tag->second;
}

void FairQueue::set_stream_tag(StreamKey stream, std::uint64_t tag) {
  if (const auto previous = stream_tags_.extract(stream)) busy_streams_.erase({previous.mapped(), stream});
  if (tag <= virtual_time_) return;
  stream_tags_[stream] = tag;
  busy_streams_.emplace(tag, stream);
}

void FairQueue::advance_virtual_time(std::uint64_t size_bytes) {
  undivided_bytes_ += size_bytes;
  while (!busy_streams_.empty()) {
    const auto [tag, stream] = *busy_streams_.begin();
    OBT_CHECK(tag >= virtual_time_);
    const std::uint64_t step = std::min(tag - virtual_time_, undivided_bytes_ / busy_streams_.size());
    virtual_time_ += step;
    undivided_bytes_ -= step * busy_streams_.size();
    if (tag > virtual_time_) return;
    set_stream_tag(stream, 0);
  }
  undivided_bytes_ = 0;
}

std::optional<TransferId> FairQueue::charge_overtaking(const File& sent_file, std::uint64_t size_bytes) {
  if (waiting_files_.empty()) return std::nullopt;
  const TransferId& oldest_id = waiting_files_.begin()->second;
  File& oldest = files_.at(oldest_id);
  const bool is_overtaken = sent_file.arrival_index > oldest.arrival_index &&
                            sent_file.start_tag >= oldest.start_tag &&
                            sent_file.finish_tag < oldest.finish_tag;
  if (!is_overtaken) return std::nullopt;
  oldest.overtaking_bytes += size_bytes;
  if (oldest.overtaking_bytes < oldest.size_bytes) return std::nullopt;
  oldest.overtaking_bytes = 0;
  oldest.finish_tag = sent_file.finish_tag - 1;
  return oldest_id;
}

}  // namespace obt
