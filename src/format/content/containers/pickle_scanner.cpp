// A tensor is pickled as the persistent id ("storage", class, key, device, element count), then its offset, a
// tuple with its shape, and further arguments. For an untyped storage, these include the dtype.
#include "format/content/containers/pickle_scanner.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <utility>

#include "base/core/error.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumNameBytes = 256;
constexpr std::size_t kMaximumDimensionCount = 16;
constexpr std::size_t kReadAheadBytes = 4096;

// The names are those of Python's pickletools.
enum Opcode : std::uint8_t {
  kBinInt = 'J',
  kBinInt1 = 'K',
  kBinInt2 = 'M',
  kLong1 = 0x8a,
  kLong4 = 0x8b,
  kBinFloat = 'G',
  kBinUnicode = 'X',
  kShortBinUnicode = 0x8c,
  kBinString = 'T',
  kShortBinString = 'U',
  kBinBytes = 'B',
  kShortBinBytes = 'C',
  kByteArray8 = 0x96,
  kGlobal = 'c',
  kStackGlobal = 0x93,
  kBinPut = 'q',
  kLongBinPut = 'r',
  kMemoize = 0x94,
  kBinGet = 'h',
  kLongBinGet = 'j',
  kBinPersId = 'Q',
  kEmptyTuple = ')',
  kTuple = 't',
  kTuple1 = 0x85,
  kTuple2 = 0x86,
  kTuple3 = 0x87,
  kStop = '.',
  kProto = 0x80,
  kFrame = 0x95,
};
constexpr std::string_view kOtherOpcodesWithoutArgument = "(012NRabdelosu]}\x81\x88\x89\x8f\x90\x91\x92";

struct StorageClass {
  std::size_t element_bytes = 0;
  std::optional<FloatType> type;
};

const std::map<std::string_view, StorageClass> kStorageClasses = {{"BFloat16Storage", {2, FloatType::kBf16}},
                                                                  {"HalfStorage", {2, FloatType::kFp16}},
                                                                  {"FloatStorage", {4, FloatType::kFp32}},
                                                                  {"DoubleStorage", {8}},
                                                                  {"LongStorage", {8}},
                                                                  {"IntStorage", {4}},
                                                                  {"ShortStorage", {2}},
                                                                  {"CharStorage", {1}},
                                                                  {"ByteStorage", {1}},
                                                                  {"BoolStorage", {1}},
                                                                  {"UntypedStorage", {1}}};

class PickleScanner {
 public:
  PickleScanner(InputStream& input, std::size_t distance, std::uint64_t file_bytes)
      : input_(input), file_bytes_(file_bytes), scan_{{}, distance} {}

  PickleScan scan_opcodes() {
    try {
      while (scan_opcode(read_integer(1))) continue;
    } catch (const EndOfInput&) {
      return std::move(scan_);
    }
    return std::move(scan_);
  }

 private:
  struct EndOfInput : std::exception {};  // Distinct from the errors of the stream's source.
  struct Literal {
    std::string text;
    std::uint64_t number = 0;
  };
  enum PersistentIdField { kTag, kClass, kKey, kDevice, kElementCount, kFieldCount };

  // Returns false at the end of the pickle.
  bool scan_opcode(std::uint8_t opcode) {
    const bool follows_text = std::exchange(is_text_on_top_, false);
    switch (opcode) {
      case kBinInt1:
        push_number(read_integer(1));
        break;
      case kBinInt2:
        push_number(read_integer(2));
        break;
      case kBinInt:
        push_number(read_integer(4));
        break;
      case kLong1:
        push_number(read_integer(read_integer(1)));
        break;
      case kShortBinUnicode:
      case kShortBinString:
      case kShortBinBytes:
        push_text(read_text(1));
        break;
      case kBinUnicode:
      case kBinString:
      case kBinBytes:
      case kLong4:
        push_text(read_text(4));
        break;
      case kByteArray8:
        push_text(read_text(8));
        break;
      case kGlobal:
        read_line();
        push_text(read_line());
        break;
      case kStackGlobal:
        remove_module_name();
        break;
      case kBinPut:
        memoize_top(read_integer(1), follows_text);
        break;
      case kLongBinPut:
        memoize_top(read_integer(4), follows_text);
        break;
      case kMemoize:
        memoize_top(memoize_count_++, follows_text);
        break;
      case kBinGet:
        push_memo(read_integer(1));
        break;
      case kLongBinGet:
        push_memo(read_integer(4));
        break;
      case kBinPersId:
        add_storage();
        break;
      case kEmptyTuple:
      case kTuple:
      case kTuple1:
      case kTuple2:
      case kTuple3:
        finish_shape();
        break;
      case kProto:
        read_bytes(1);
        break;
      case kFrame:
      case kBinFloat:
        read_bytes(8);
        break;
      case kStop:
        scan_.is_complete = true;
        return false;
      default:
        return kOtherOpcodesWithoutArgument.find(static_cast<char>(opcode)) != std::string_view::npos;
    }
    return true;
  }

  ByteView read_bytes(std::uint64_t size) {
    if (size > kMaximumContainerHeaderBytes - scan_.end_distance) throw EndOfInput();
    const std::size_t end = scan_.end_distance + size;
    if (end > file_bytes_) throw EndOfInput();
    if (end > window_.size()) window_ = input_.peek_bytes(end + kReadAheadBytes);
    scan_.is_truncated = end > window_.size();
    if (scan_.is_truncated) throw EndOfInput();
    return window_.subspan(std::exchange(scan_.end_distance, end), size);
  }

  std::uint64_t read_integer(std::size_t size) {
    std::uint64_t value = 0;
    std::memcpy(&value, read_bytes(size).data(), std::min(size, sizeof value));
    return value;
  }

  std::string read_text(std::size_t size_field_bytes) {
    return std::string(as_text(read_bytes(read_integer(size_field_bytes))).substr(0, kMaximumNameBytes));
  }

  std::string read_line() {
    std::string line;
    for (char character = read_integer(1); character != '\n'; character = read_integer(1)) line += character;
    return line.substr(0, kMaximumNameBytes);
  }

  void push_literal(Literal literal) {
    literals_.pop_front();
    literals_.push_back(std::move(literal));
  }

  void push_number(std::uint64_t number) {
    if (const std::string& key = literals_.back().text; std::ranges::count(kWorldSizeKeys, key) > 0)
      scan_.world_sizes[key] = number;
    push_literal({.number = number});
    if (is_reading_shape_ && storage_->shape.size() < kMaximumDimensionCount)
      storage_->shape.push_back(number);
  }

  void push_text(const std::string& text) {
    if (storage_ != nullptr && !storage_->type) {
      if (text.starts_with("float8_e4m3")) storage_->type = FloatType::kFp8E4M3;
      if (text.starts_with("float8_e5m2")) storage_->type = FloatType::kFp8E5M2;
    }
    push_literal({text});
    is_text_on_top_ = true;
  }

  void remove_module_name() {
    literals_.erase(literals_.end() - 2);
    literals_.emplace_front();
    is_text_on_top_ = true;
  }

  void memoize_top(std::uint64_t index, bool is_text) {
    constexpr std::size_t kMaximumMemoCount = 1 << 19;
    if (is_text && memo_.size() < kMaximumMemoCount) memo_[index] = literals_.back().text;
  }

  void push_memo(std::uint64_t index) { push_text(memo_.contains(index) ? memo_.at(index) : ""); }

  // The first view of a storage gives its shape.
  void add_storage() {
    storage_ = nullptr;
    is_reading_shape_ = false;
    const auto storage_class = kStorageClasses.find(literals_[kClass].text);
    const std::string& key = literals_[kKey].text;
    if (literals_[kTag].text != "storage" || storage_class == kStorageClasses.end() ||
        scan_.storages.contains(key))
      return;
    const auto [element_bytes, type] = storage_class->second;
    storage_ = &scan_.storages[key];
    // Without ZIP, a key is a memory address, which differs between checkpoints.
    *storage_ = {.name = std::to_string(scan_.storages.size() - 1),
                 .type = type,
                 .size_bytes = literals_[kElementCount].number * element_bytes};
    is_reading_shape_ = true;
  }

  void finish_shape() {
    if (std::exchange(is_reading_shape_, false) && !storage_->shape.empty())
      storage_->shape.erase(storage_->shape.begin());  // The view's offset.
  }

  InputStream& input_;
  const std::uint64_t file_bytes_;
  PickleScan scan_;
  ByteView window_;
  std::deque<Literal> literals_ = std::deque<Literal>(kFieldCount);  // The most recent ones.
  bool is_text_on_top_ = false;
  std::map<std::uint64_t, std::string> memo_;
  std::uint64_t memoize_count_ = 0;
  Tensor* storage_ = nullptr;  // The one whose arguments are being read.
  bool is_reading_shape_ = false;
};

}  // namespace

PickleScan scan_pickle(InputStream& input, std::size_t distance, std::uint64_t file_bytes) {
  return PickleScanner(input, distance, file_bytes).scan_opcodes();
}

PickleScan scan_legacy_torch_pickles(InputStream& input, std::uint64_t file_bytes) {
  constexpr int kPickleCount = 5;
  PickleScan result{.is_complete = true};
  for (int index = 0; index < kPickleCount && result.is_complete; ++index) {
    PickleScan previous = std::exchange(result, scan_pickle(input, result.end_distance, file_bytes));
    result.storages.merge(previous.storages);
    result.world_sizes.merge(previous.world_sizes);
  }
  return result;
}

}  // namespace obt
