#include "archive/publication/decrypting_reader.h"

namespace obt {
namespace {

class DecryptingReader final : public PayloadReader {
 public:
  DecryptingReader(std::shared_ptr<PayloadReader> reader, std::shared_ptr<const PayloadCipher> cipher)
      : reader_(std::move(reader)), cipher_(std::move(cipher)) {}

  Fragment read_fragment(Range range) override {
    Fragment fragment = reader_->read_fragment(range);
    if (fragment.descriptor.is_encrypted) cipher_->decrypt_fragment(fragment);
    return fragment;
  }
  std::optional<Path> get_file_path() const override { return std::nullopt; }
  void defer_removal(MonotonicTime time) override { reader_->defer_removal(time); }
  std::uint64_t get_discard_unit_bytes() const override { return reader_->get_discard_unit_bytes(); }

 private:
  const std::shared_ptr<PayloadReader> reader_;
  const std::shared_ptr<const PayloadCipher> cipher_;
};

}  // namespace

std::shared_ptr<PayloadReader> create_decrypting_reader(std::shared_ptr<PayloadReader> reader,
                                                        std::shared_ptr<const PayloadCipher> cipher) {
  if (!reader || !cipher) return reader;
  return std::make_shared<DecryptingReader>(std::move(reader), std::move(cipher));
}

}  // namespace obt
