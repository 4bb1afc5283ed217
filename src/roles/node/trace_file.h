// The file that `obt serve --trace` writes: a sequence of records, each a format version, a length and
// an encoded TraceRecord. It is a diagnostic that survives SIGKILL but not a power loss.
#pragma once

#include <fstream>

#include "base/core/file_system.h"
#include "custody/messaging/trace.h"

namespace obt {

struct TraceRecord {
  Duration monotonic_time{};  // CLOCK_MONOTONIC, which all processes of one machine share.
  TraceEvent event;

  OBT_FIELDS(monotonic_time, event)
};

// Reads a trace file incrementally, while its node may still append to it.
class TraceFileReader {
 public:
  explicit TraceFileReader(Path path) : path_(std::move(path)) {}

  // The complete records that were appended since the last call; none if the file does not exist yet.
  std::vector<TraceRecord> read_new_records();
  std::uint64_t get_offset() const { return offset_; }  // The end of the last complete record.

 private:
  Path path_;
  std::uint64_t offset_ = 0;
};

// Appends to a trace file, after it removes a record that an earlier process left incomplete.
class TraceFileWriter : public TraceSink {
 public:
  explicit TraceFileWriter(const Path& path);

  void record_event(const TraceEvent& event) override;
  // Call it before the effects of recorded events leave the process. It costs nothing without new events.
  void flush_events() { file_.flush(); }

 private:
  std::ofstream file_;
};

}  // namespace obt
