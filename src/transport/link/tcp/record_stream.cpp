#include "transport/link/tcp/record_stream.h"

#include <boost/endian/conversion.hpp>
#include <cstring>

namespace obt {
namespace {

constexpr std::size_t kHeaderBytes = 4;
constexpr std::size_t kRecordOverheadBytes = kHeaderBytes + Aes256Gcm::kTagBytes;
constexpr std::size_t kReadAheadBytes = 4 * kKibibyte;
// A record uses as many packet numbers as its content would in packets, so that keys change as often.
constexpr std::size_t kBytesPerPacketNumber = 2 * kKibibyte;

// The receiver's nonce proves that a record was made for this connection.
Bytes build_associated_data(ByteView record, ByteView receiver_nonce) {
  Bytes data(kHeaderBytes + receiver_nonce.size());
  std::ranges::copy(receiver_nonce, std::copy_n(record.begin(), kHeaderBytes, data.begin()));
  return data;
}

}  // namespace

RecordStream::RecordStream(const LinkSetEnvironment& environment, LinkStatus& status, const PairKey& key,
                           std::unique_ptr<StreamSocket> socket)
    : environment_(environment),
      status_(status),
      socket_(std::move(socket)),
      nonce_(environment.random.draw_value<Nonce>()),
      send_cipher_(key, {environment.self, nonce_}, status.peer) {
  const MutableByteView hello = output_.reserve_space(1 + nonce_.size());
  hello[0] = kWireVersion;
  std::ranges::copy(nonce_, hello.begin() + 1);
  output_.add_bytes(hello.size());
}

std::optional<int> RecordStream::receive_hello() {
  if (peer_version_ || !fill_input(1 + peer_nonce_.size())) return peer_version_;
  peer_version_ = input_.get_bytes()[0];
  std::copy_n(input_.get_bytes().begin() + 1, peer_nonce_.size(), peer_nonce_.begin());
  input_.remove_bytes(1 + peer_nonce_.size());
  for (const PairKey& key : environment_.keys.get_pair_keys(status_.peer)) {
    receive_ciphers_.emplace_back(key, SessionId{status_.peer, peer_nonce_}, environment_.self);
  }
  return peer_version_;
}

void RecordStream::append_record(RecordHeader header,
                                 const std::function<void(MutableByteView)>& write_content) {
  OBT_CHECK(peer_version_ && header.size_bytes <= kMaximumRecordBytes);
  const MutableByteView record = output_.reserve_space(header.size_bytes + kRecordOverheadBytes);
  record[0] = static_cast<std::uint8_t>(header.type);
  boost::endian::store_big_u24(&record[1], header.size_bytes);
  write_content(record.subspan(kHeaderBytes, header.size_bytes));
  send_cipher_.encrypt_in_place(send_number_, build_associated_data(record, peer_nonce_),
                                record.subspan(kHeaderBytes));
  send_number_ += 1 + header.size_bytes / kBytesPerPacketNumber;
  output_.add_bytes(record.size());
  appended_offset_ += record.size();
  if (header.type < StreamRecordType::kBundleStart) status_.sent_feedback_bytes += record.size();
}

void RecordStream::append_record(StreamRecordType type, ByteView content) {
  append_record({type, content.size()},
                [&](MutableByteView output) { std::copy_n(content.data(), content.size(), output.begin()); });
}

bool RecordStream::flush_output() {
  if (output_.get_size() == 0) return true;
  const std::size_t count = socket_->write_bytes(output_.get_bytes());
  output_.remove_bytes(count);
  status_.sent_bytes += count;
  return output_.get_size() == 0;
}

std::optional<RecordHeader> RecordStream::receive_header() {
  if (!fill_input(kHeaderBytes)) return std::nullopt;
  const ByteView bytes = input_.get_bytes();
  const RecordHeader header{static_cast<StreamRecordType>(bytes[0]), boost::endian::load_big_u24(&bytes[1])};
  if (header.size_bytes > kMaximumRecordBytes) {
    throw Error(ErrorCode::kMalformedData, "a record has size_bytes={}, above {}", header.size_bytes,
                kMaximumRecordBytes);
  }
  return fill_input(header.size_bytes + kRecordOverheadBytes) ? std::optional(header) : std::nullopt;
}

void RecordStream::take_content(MutableByteView content) {
  const ByteView record = input_.get_bytes().first(content.size() + kRecordOverheadBytes);
  const Bytes associated_data = build_associated_data(record, nonce_);
  const auto cipher = std::ranges::find_if(receive_ciphers_, [&](const SessionCipher& candidate) {
    return candidate.decrypt_message(receive_number_, associated_data, record.subspan(kHeaderBytes), content)
        .has_value();
  });
  if (cipher == receive_ciphers_.end()) {
    throw Error(ErrorCode::kUnauthorized, "the record at offset {} does not authenticate", taken_offset_);
  }
  if (receive_ciphers_.size() > 1) receive_ciphers_ = {*cipher};
  receive_number_ += 1 + content.size() / kBytesPerPacketNumber;
  taken_offset_ += record.size();
  input_.remove_bytes(record.size());
}

Bytes RecordStream::take_content(RecordHeader header) {
  Bytes content(header.size_bytes);
  take_content(content);
  return content;
}

bool RecordStream::uses_revoked_key() const {
  const std::vector<PairKey> keys = environment_.keys.get_pair_keys(status_.peer);
  const auto is_revoked = [&](const SessionCipher& cipher) {
    return std::ranges::count(keys, cipher.get_pair_key()) == 0;
  };
  return is_revoked(send_cipher_) || std::ranges::any_of(receive_ciphers_, is_revoked);
}

void RecordStream::release_buffers() {
  if (input_.get_size() == 0) input_ = {};
  if (output_.get_size() == 0) output_ = {};
}

bool RecordStream::fill_input(std::size_t size_bytes) {
  while (input_.get_size() < size_bytes) {
    const std::size_t count =
        socket_->read_bytes(input_.reserve_space(size_bytes - input_.get_size() + kReadAheadBytes));
    if (count == 0) return false;
    input_.add_bytes(count);
    status_.received_bytes += count;
    heard_time_ = environment_.loop.get_time();
  }
  return true;
}

MutableByteView RecordStream::ByteQueue::reserve_space(std::size_t size_bytes) {
  if (end_ + size_bytes > storage_.size() && begin_ > 0) {
    std::memmove(storage_.data(), &storage_[begin_], get_size());
    end_ -= std::exchange(begin_, 0);
  }
  storage_.resize(std::max(storage_.size(), end_ + size_bytes));
  return MutableByteView(storage_).subspan(end_, size_bytes);
}

void RecordStream::ByteQueue::remove_bytes(std::size_t count) {
  begin_ += count;
  if (begin_ == end_) begin_ = end_ = 0;
}

}  // namespace obt
