#include "programs/cli/download_files.h"

#include "base/core/parallel_jobs.h"

namespace obt {
namespace {

constexpr int kUnpackingThreadCount = 32;  // The file system commits concurrent syncs together.

}  // namespace

DownloadFiles::DownloadFiles(Path path, bool is_archive)
    : path_(std::move(path)),
      main_file_(file_system_.open_file(path_, OpenMode::kCreateIfMissing, CacheMode::kBuffered)) {
  if (!is_archive) begin_member({0, UINT64_MAX}, path_);
}

void DownloadFiles::read_stored_bytes(const ByteSink& sink) {
  const Buffer buffer = Buffer::allocate(kBulkChunkBytes);
  for (std::size_t count = 1; count > 0;) {
    const MutableByteView bytes = buffer.get_view().first(limit_to_file(buffer.size()));
    count =
        is_in_member()
            ? file_system_.open_file(members_.rbegin()->second.path, OpenMode::kRead, CacheMode::kBuffered)
                  ->read_at(offset_ - member_range_.begin, bytes)
            : main_file_->read_at(offset_, bytes);
    sink(bytes.first(count));
    advance_offset(bytes.first(count));
  }
}

void DownloadFiles::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const ByteView part = bytes.first(limit_to_file(bytes.size()));
    if (is_in_member()) {
      member_writer_->write_at(offset_ - member_range_.begin, part);
    } else {
      main_file_->write_at(offset_, part);
    }
    advance_offset(part);
    bytes = bytes.subspan(part.size());
  }
}

void DownloadFiles::discard_bytes() {
  file_system_.remove_path(path_);
  for (const auto& [offset, member] : members_) file_system_.remove_path(member.path);
}

void DownloadFiles::unpack_archive(const Path& destination) {
  member_writer_.reset();
  main_file_->set_size(offset_);
  // A damaged header in an earlier run may have left a longer file at a member's offset.
  for (const auto& [offset, member] : members_) {
    if (file_system_.get_status(member.path).value_or(FileStatus()).size_bytes > member.size_bytes)
      file_system_.open_file(member.path, OpenMode::kReadWrite, CacheMode::kBuffered)
          ->set_size(member.size_bytes);
  }
  std::vector<BlockingJob> jobs;
  try {
    jobs = begin_unpacking(file_system_, path_, destination, &members_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument || members_.empty()) throw;
    // An extended header has misled the walker, so a hole may hide other headers.
    copy_members_into_archive();
    file_system_.remove_path(destination);
    jobs = begin_unpacking(file_system_, path_, destination);
  }
  for (const auto& [offset, member] : members_) {
    jobs.emplace_back([this, &path = member.path] {
      file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered)->sync_data();
    });
  }
  run_parallel_jobs(
      jobs.size(), [&](std::size_t index) { jobs[index](); }, kUnpackingThreadCount);
}

// Each header may begin a member, so no part extends beyond one.
std::size_t DownloadFiles::limit_to_file(std::size_t size_bytes) const {
  return std::min(size_bytes, (is_in_member() ? member_range_ : walker_.get_header_range()).end - offset_);
}

void DownloadFiles::advance_offset(ByteView bytes) {
  const bool was_in_member = is_in_member();
  offset_ += bytes.size();
  const Range header_range = walker_.get_header_range();
  if (was_in_member || offset_ <= header_range.begin) return;
  const ByteView header_part = bytes.last(std::min(bytes.size(), offset_ - header_range.begin));
  header_.insert(header_.end(), header_part.begin(), header_part.end());
  if (offset_ < header_range.end) return;
  const Range range = walker_.parse_header(std::exchange(header_, {}));
  if (range.size() >= kMinimumDirectFileBytes)
    begin_member(range, fmt::format("{}.{}", path_.native(), range.begin));
}

void DownloadFiles::begin_member(Range range, const Path& path) {
  member_range_ = range;
  members_[range.begin] = {path, range.size()};
  member_writer_.emplace(file_system_, path);
}

void DownloadFiles::copy_members_into_archive() {
  for (const auto& [member_offset, member] : std::exchange(members_, {})) {
    BulkReader(file_system_, member.path, CacheMode::kDirect)
        .read_to_end([this, offset = member_offset](ByteView bytes) mutable {
          main_file_->write_at(std::exchange(offset, offset + bytes.size()), bytes);
        });
  }
}

}  // namespace obt
