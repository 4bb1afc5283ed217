// Encrypted records on one TCP connection. See docs/ground-links.md.
#pragma once

#include "base/core/stream_socket.h"
#include "transport/link/link_set.h"
#include "transport/link/session/session_cipher.h"

namespace obt {

inline constexpr std::size_t kMaximumRecordBytes = kMaximumControlMessageBytes;

enum class StreamRecordType : std::uint8_t {
  kConfirmation,
  kStatus,
  kControlMessage,
  kBundleStart,
  kBundleData
};

struct RecordHeader {
  StreamRecordType type = StreamRecordType::kConfirmation;
  std::size_t size_bytes = 0;
};

// Methods throw kUnavailable when the connection ends, kMalformedData for invalid input, and kUnauthorized
// for a record that does not authenticate.
class RecordStream {
 public:
  // It sends with `key`, and counts its bytes in `status`.
  RecordStream(const LinkSetEnvironment& environment, LinkStatus& status, const PairKey& key,
               std::unique_ptr<StreamSocket> socket);

  // Returns the peer's wire version once its hello has arrived. Records require that.
  std::optional<int> receive_hello();

  void append_record(RecordHeader header, const std::function<void(MutableByteView)>& write_content);
  void append_record(StreamRecordType type, ByteView content);
  bool flush_output();  // Returns whether the socket has taken all of it.
  std::size_t get_unflushed_bytes() const { return output_.get_size(); }
  StreamSocket& get_socket() { return *socket_; }  // For its options.

  std::optional<RecordHeader> receive_header();  // Of the next record, once all of that has arrived.
  void take_content(MutableByteView content);    // Consumes that record. `content` must have its size.
  Bytes take_content(RecordHeader header);

  // Offsets in the stream of one direction are the same at both ends.
  std::uint64_t get_appended_offset() const { return appended_offset_; }
  std::uint64_t get_taken_offset() const { return taken_offset_; }
  MonotonicTime get_heard_time() const { return heard_time_; }
  bool uses_revoked_key() const;
  void release_buffers();

 private:
  using Nonce = std::array<std::uint8_t, 16>;

  class ByteQueue {
   public:
    std::size_t get_size() const { return end_ - begin_; }
    ByteView get_bytes() const { return ByteView(storage_).subspan(begin_, get_size()); }
    MutableByteView reserve_space(std::size_t size_bytes);
    void add_bytes(std::size_t count) { end_ += count; }  // From the start of the reserved space.
    void remove_bytes(std::size_t count);

   private:
    Bytes storage_;
    std::size_t begin_ = 0;
    std::size_t end_ = 0;
  };

  bool fill_input(std::size_t size_bytes);

  const LinkSetEnvironment& environment_;
  LinkStatus& status_;
  std::unique_ptr<StreamSocket> socket_;
  Nonce nonce_;
  Nonce peer_nonce_{};
  std::optional<int> peer_version_;
  SessionCipher send_cipher_;
  std::vector<SessionCipher> receive_ciphers_;  // One for each pair key, until a record authenticates.
  ByteQueue input_;
  ByteQueue output_;
  std::uint64_t appended_offset_ = 0;
  std::uint64_t taken_offset_ = 0;
  std::uint64_t send_number_ = 0;
  std::uint64_t receive_number_ = 0;
  MonotonicTime heard_time_;
};

}  // namespace obt
