// The objects that one staging task writes: the visible file, and for a checkpoint also its base.
//
// Each part goes to both, so no copy remains after the last part. But a remote store copies the base to the
// visible file if that is quick, or if the gateway is behind its links, because that halves the upload. See
// journal/publication-tail.md.
#pragma once

#include "archive/publication/base_store.h"
#include "archive/publication/staging_progress.h"

namespace obt {

// A checkpoint's base has the task's staging name.
inline std::string format_visible_staging_name(const std::string& staging_name) {
  return staging_name + ".visible";
}

// Methods block and throw Error, unless they say otherwise. Those of ObjectWriter apply to both objects.
class StagingOutput final : public PartWriter {
 public:
  // `first` is the base, or equals `visible` if none is to be written.
  StagingOutput(ObjectStore& store, const StagingProgressStore& progress, const Content& content,
                std::string staging_name, ObjectDescriptor visible, ObjectDescriptor first)
      : store_(store),
        progress_(progress),
        content_(content),
        staging_name_(std::move(staging_name)),
        visible_(std::move(visible)),
        first_(std::move(first)) {}

  // Call it first. Returns the parts that it has taken over from an earlier process. is_behind tells whether
  // the payload is already whole, or the store saturated.
  VerifiedParts begin_writing(bool is_behind, bool may_resume);
  std::vector<BlockingJob> take_resumption_jobs() {
    return collect_jobs(&ObjectWriter::take_resumption_jobs);
  }
  bool link_file(FileSystem& file_system, const Path& path) {
    return !has_base() && first_writer_->link_file(file_system, path);
  }
  std::uint64_t measure_free_bytes() { return first_writer_->measure_free_bytes(); }
  // The space that remains to be filled once written_bytes of the file are written. Does not block.
  std::uint64_t compute_missing_bytes(std::uint64_t written_bytes) const;
  void save_progress(const VerifiedParts& parts);  // May overlap with writes.
  void write_part(std::size_t part_index, std::uint64_t offset, ByteView bytes) override;
  bool needs_ordered_parts() const override { return first_writer_->needs_ordered_parts(); }
  void add_tar_members(const IntervalSet& members) override;
  std::vector<BlockingJob> begin_unpacking() { return collect_jobs(&ObjectWriter::begin_unpacking); }
  void defer_syncs(DeferredSyncs& syncs) { first_writer_->defer_syncs(syncs); }  // Only without a base.
  // Returns the visible file, and the base unless that is absent or already retained.
  std::pair<StagedObject, std::optional<StagedObject>> finish_objects(const BaseStore& bases);

 private:
  bool has_base() const { return first_ != visible_; }
  std::optional<StagingProgress> find_progress() const;
  std::unique_ptr<ObjectWriter> create_writer(const std::string& name, const ObjectDescriptor& descriptor);
  VerifiedParts resume_staging(StagingProgress progress);
  std::vector<BlockingJob> collect_jobs(std::vector<BlockingJob> (ObjectWriter::*method)());

  ObjectStore& store_;
  const StagingProgressStore& progress_;
  const Content& content_;
  const std::string staging_name_;
  const ObjectDescriptor visible_;
  const ObjectDescriptor first_;
  std::unique_ptr<ObjectWriter> first_writer_;
  std::unique_ptr<ObjectWriter> visible_writer_;  // Only while each part goes to both objects.
};

}  // namespace obt
