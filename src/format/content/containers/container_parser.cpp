#include "format/content/containers/container_parser.h"

#include "format/content/containers/pickle_scanner.h"
#include "format/content/containers/safetensors_header.h"
#include "format/content/containers/tar_header.h"
#include "format/content/floats/bit_stream.h"

namespace obt {
namespace {

constexpr std::string_view kZipEntrySignature = "PK\3\4";
constexpr std::size_t kTarNameBytes = 100;
constexpr std::size_t kZipHeaderBytes = 30;
constexpr std::size_t kZipSearchBytes = 4096;
// The indexes of 16-bit fields in a ZIP entry's header.
constexpr std::size_t kZipMethodIndex = 4;
constexpr std::size_t kZipNameSizeIndex = 13;
constexpr std::size_t kZipExtraSizeIndex = 14;

}  // namespace

Region ContainerParser::parse_region() {
  const std::uint64_t offset = input_.get_offset();
  if (offset == 0 || offset == file_end_) {
    state_ = State::kFileStart;
    file_end_ = UINT64_MAX;
    queued_regions_.clear();
    storages_.clear();
    if (const std::optional<Region> header = parse_tar_header(-offset % kTarBlockBytes)) return *header;
  }
  Region region = parse_file_region();
  region.size_bytes = std::min(region.size_bytes, file_end_ - offset);
  OBT_CHECK(region.size_bytes > 0);
  return region;
}

Region ContainerParser::parse_file_region() {
  if (state_ == State::kFileStart) parse_file_start();
  if (!queued_regions_.empty()) {
    Region region = std::move(queued_regions_.front());
    queued_regions_.pop_front();
    return region;
  }
  if (state_ == State::kTorchArchive) {
    const std::optional<Region> entry = parse_zip_entry();
    return entry ? *entry : skip_to_zip_entry();
  }
  const std::optional<Region> region =
      state_ == State::kLegacyTorchFile ? parse_legacy_storage() : std::nullopt;
  return region.value_or(Region{.size_bytes = UINT64_MAX, .is_unknown = true});
}

void ContainerParser::parse_file_start() {
  constexpr std::size_t kMagicSearchBytes = 32;
  state_ = State::kFileRemainder;
  const ByteView start =
      input_.peek_bytes(std::min(HiddenTensorDetector::kInspectedBytes, file_end_ - input_.get_offset()));
  hidden_tensors_.inspect_file(file_name_, start);
  const std::string magic(as_text(start).substr(0, kMagicSearchBytes));
  if (magic.find(kLegacyTorchMagic) != magic.npos) return queue_legacy_torch_header();
  if (const std::optional<Region> entry = parse_zip_entry()) return queued_regions_.push_front(*entry);
  queue_safetensors_regions();
}

void ContainerParser::queue_legacy_torch_header() {
  PickleScan scan = scan_legacy_torch_pickles(input_, file_end_ - input_.get_offset());
  if (!scan.is_complete) return;
  storages_ = std::move(scan.storages);
  state_ = State::kLegacyTorchFile;
  queued_regions_.push_back({scan.end_distance});
}

// The storages follow in the order of their keys, each after its element count.
std::optional<Region> ContainerParser::parse_legacy_storage() {
  const ByteView field = input_.peek_bytes(sizeof(std::uint64_t));
  if (storages_.empty() || field.size() < sizeof(std::uint64_t)) return std::nullopt;
  const Tensor storage = std::move(storages_.extract(storages_.begin()).mapped());
  const auto element_count = load_element<std::uint64_t>(field, 0);
  // The scan omits storages of unknown types.
  if (storage.type && storage.size_bytes != element_count * get_element_bytes(*storage.type))
    return std::nullopt;
  if (storage.size_bytes > 0) queued_regions_.push_back({storage.size_bytes, storage});
  return Region{field.size()};
}

std::optional<Region> ContainerParser::parse_tar_header(std::size_t padding_bytes) {
  const ByteView bytes = input_.peek_bytes(padding_bytes + kTarBlockBytes);
  if (bytes.size() < padding_bytes + kTarBlockBytes) return std::nullopt;
  const std::optional<std::uint64_t> member_bytes = parse_tar_member_size(bytes.last(kTarBlockBytes));
  if (!member_bytes) return std::nullopt;
  const std::string_view name_field = as_text(bytes.last(kTarBlockBytes)).substr(0, kTarNameBytes);
  file_name_ = name_field.substr(0, name_field.find('\0'));
  file_end_ = input_.get_offset() + bytes.size() + *member_bytes;
  return Region{bytes.size()};
}

void ContainerParser::queue_safetensors_regions() {
  std::uint64_t end = 0;
  for (auto& [begin, tensor] : peek_safetensors_header(input_, file_end_ - input_.get_offset())) {
    if (begin < end) continue;
    if (begin > end) queued_regions_.push_back({begin - end});
    end = begin + tensor.size_bytes;
    queued_regions_.push_back({end - begin, std::move(tensor)});
  }
}

// Recognizes the entries ARCHIVE/data.pkl and ARCHIVE/data/KEY. Their headers do not state their sizes.
std::optional<Region> ContainerParser::parse_zip_entry() {
  ByteView header = input_.peek_bytes(kZipHeaderBytes);
  if (header.size() < kZipHeaderBytes || !as_text(header).starts_with(kZipEntrySignature) ||
      load_element<std::uint16_t>(header, kZipMethodIndex) != 0) {
    return std::nullopt;
  }
  const std::size_t name_bytes = load_element<std::uint16_t>(header, kZipNameSizeIndex);
  const std::size_t header_bytes =
      kZipHeaderBytes + name_bytes + load_element<std::uint16_t>(header, kZipExtraSizeIndex);
  const std::string_view name =
      as_text(input_.peek_bytes(kZipHeaderBytes + name_bytes).subspan(kZipHeaderBytes));
  if (name.ends_with("/data.pkl")) {
    PickleScan scan = scan_pickle(input_, header_bytes, file_end_ - input_.get_offset());
    storages_ = std::move(scan.storages);
    state_ = State::kTorchArchive;
    return Region{scan.end_distance};
  }
  const auto storage = storages_.extract(std::string(name.substr(name.rfind('/') + 1)));
  if (!storage || storage.mapped().size_bytes == 0) return std::nullopt;
  queued_regions_.push_back({storage.mapped().size_bytes, storage.mapped()});
  return Region{header_bytes};
}

Region ContainerParser::skip_to_zip_entry() {
  const std::size_t distance = as_text(input_.peek_bytes(kZipSearchBytes)).find(kZipEntrySignature, 1);
  return {std::min(distance, kZipSearchBytes - kZipEntrySignature.size())};
}

}  // namespace obt
