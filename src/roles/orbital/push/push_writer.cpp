#include "roles/orbital/push/push_writer.h"

#include "format/content/member_checksums.h"

namespace obt {
namespace {

constexpr std::uint64_t kReservationGrowthDivisor = 256;
// A request also lets the node make room for the growing copy, however small the payload is.
constexpr std::uint64_t kMaximumFileBytesPerRequest = 32 * kMebibyte;

}  // namespace

void PushWriter::write_file(const ByteSource& source, const StorageRequester& request_storage,
                            std::function<void()> close_source) {
  set_source_closer(std::move(close_source));
  const std::shared_ptr<void> closer_reset(nullptr, [this](void*) { set_source_closer({}); });
  request_storage_ = request_storage;
  if (request_storage) payload_->set_space_requester(std::bind_front(&PushWriter::request_disk_space, this));
  MemberChecksumBuilder member_checksums;
  const ByteSource read_file = [&](MutableByteView buffer) {
    const std::size_t count = source(buffer);
    if (content_.is_directory) member_checksums.append_bytes(buffer.first(count));
    return count;
  };
  try {
    file_ = plan_ ? encode_file(read_file) : copy_file(read_file);
    payload_->finish_writing();
  } catch (const Refusal&) {
    return;
  } catch (const Error& error) {
    if (!set_source_closer({}) && error.get_code() != ErrorCode::kStorageExhausted) throw;
    storage_error_ = error.what();
    return;
  }
  describe_payload(content_, file_, payload_bytes_, payload_->get_sha256());
  file_.slice_states.add_prefix(payload_->get_slice_states(),
                                file_.sha256 ? file_.verbatim_bytes : file_.size_bytes);
  content_.member_checksums = member_checksums.encode_checksums();
  content_.slice_states = file_.slice_states.list_states(file_.size_bytes);
}

bool PushWriter::set_source_closer(std::function<void()> close_source) {
  const std::scoped_lock lock(interruption_mutex_);
  close_source_ = std::move(close_source);
  return is_interrupted_;
}

void PushWriter::interrupt_writing() {
  const std::scoped_lock lock(interruption_mutex_);
  if (close_source_ && !std::exchange(is_interrupted_, true)) close_source_();
}

std::uint64_t PushWriter::project_payload_bytes(std::uint64_t size_bytes) const {
  if (file_bytes_ == 0 || file_bytes_ >= size_bytes) return payload_bytes_;
  return static_cast<std::uint64_t>(static_cast<double>(payload_bytes_) * size_bytes / file_bytes_);
}

EncodedFile PushWriter::copy_file(const ByteSource& source) {
  payload_->append_source([&](MutableByteView buffer) {
    const std::size_t count = source(buffer);
    reserve_storage(count, count);
    return count;
  });
  return {.size_bytes = payload_bytes_};
}

EncodedFile PushWriter::encode_file(const ByteSource& source) {
  EncoderOptions options{.thread_count = plan_->thread_count, .file_name = plan_->file_name};
  if (plan_->base) options.base = plan_->base->open_base();
  if (plan_->copy) {
    options.copy = {std::bind_front(&BaseCopy::write_range, plan_->copy),
                    std::bind_front(&BaseCopy::read_written_range, plan_->copy)};
  }
  const auto read_file = [&](MutableByteView buffer) {
    const std::size_t count = source(buffer);
    reserve_storage(count, 0);
    return count;
  };
  const auto append_payload = [this](ByteView bytes) {
    reserve_storage(0, bytes.size());
    payload_->append_bytes(bytes);
  };
  return obt::encode_file(read_file,
                          {append_payload, [this] { return payload_->copy_hasher(); },
                           std::bind_front(&IngestWriter::read_range, payload_)},
                          std::move(options));
}

void PushWriter::request_disk_space(std::uint64_t size_bytes) {
  required_disk_bytes_ = size_bytes;
  if (!request_storage_(is_reserved_ ? content_.payload_bytes : reserved_bytes_)) throw Refusal();
  required_disk_bytes_ = 0;
}

// Counts further bytes, before they are stored.
void PushWriter::reserve_storage(std::size_t file_bytes, std::size_t payload_bytes) {
  file_bytes_ += file_bytes;
  file_bytes_since_request_ += file_bytes;
  payload_bytes_ += payload_bytes;
  if (is_reserved_ ||
      (payload_bytes_ <= reserved_bytes_ && file_bytes_since_request_ < kMaximumFileBytesPerRequest))
    return;
  file_bytes_since_request_ = 0;
  reserved_bytes_ = std::max(payload_bytes_ + payload_bytes_ / kReservationGrowthDivisor,
                             file_bytes_ / kMaximumAssumedRatio);
  if (!request_storage_(reserved_bytes_)) throw Refusal();
}

}  // namespace obt
