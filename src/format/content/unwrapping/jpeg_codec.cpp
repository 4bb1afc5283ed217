#include "format/content/unwrapping/jpeg_codec.h"

#include <jxl/decode_cxx.h>
#include <jxl/encode_cxx.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/core/error.h"
#include "base/core/units.h"
#include "format/content/payload/codec_memory.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumJpegBytes = 12 * kMebibyte;
constexpr std::array<std::uint8_t, 2> kJpegStartMarker = {0xff, 0xd8};
constexpr std::uint64_t kEncoderBytesPerPixel = 40;

// libjxl's time and memory follow the number of pixels.
bool is_image_size_supported(std::uint64_t width, std::uint64_t height, std::size_t size_bytes) {
  constexpr std::uint64_t kMaximumPixelCount = 25'000'000;
  constexpr std::uint64_t kMaximumPixelsPerByte = 128;
  constexpr std::uint64_t kUnitPixels = 16;
  return width > 0 && height > 0 &&
         std::max(width, kUnitPixels) * std::max(height, kUnitPixels) <=
             std::min(kMaximumPixelCount, kMaximumPixelsPerByte * size_bytes);
}

}  // namespace

// ITU-T T.81, B.1 and B.2.2.
JpegExtent measure_jpeg(ByteView bytes) {
  enum {
    kBaselineFrame = 0xc0,
    kProgressiveFrame = 0xc2,
    kFirstRestart = 0xd0,
    kStartOfImage = 0xd8,
    kEndOfImage = 0xd9,
    kFirstMetadata = 0xe0
  };
  constexpr std::size_t kFrameHeaderBytes = 10;
  bytes = bytes.first(std::min(bytes.size(), kMaximumJpegBytes));
  std::size_t header_bytes = kJpegStartMarker.size();
  std::size_t offset = header_bytes;
  ByteView frame;
  while (offset + 2 <= bytes.size()) {
    const std::uint8_t marker = bytes[offset + 1];
    if (bytes[offset] != 0xff || marker == 0 || marker == 0xff ||
        (marker >= kFirstRestart && marker < kStartOfImage)) {
      ++offset;
      continue;
    }
    if (marker == kEndOfImage && !frame.empty()) {
      const std::uint64_t width = boost::endian::load_big_u16(&frame[7]);
      const std::uint64_t height = boost::endian::load_big_u16(&frame[5]);
      const bool is_gray_or_color = frame[9] == 1 || frame[9] == 3;
      return {header_bytes, offset + 2,
              is_gray_or_color && is_image_size_supported(width, height, offset + 2 - header_bytes),
              width * height};
    }
    if (marker < kBaselineFrame || marker == kStartOfImage || marker == kEndOfImage ||
        offset + kFrameHeaderBytes > bytes.size() || (marker >= kFirstMetadata && offset != header_bytes) ||
        (marker <= kProgressiveFrame && !frame.empty()))
      break;
    if (marker <= kProgressiveFrame) frame = bytes.subspan(offset, kFrameHeaderBytes);
    offset += 2 + boost::endian::load_big_u16(&bytes[offset + 2]);
    if (marker >= kFirstMetadata) header_bytes = offset;
  }
  return {.size_bytes = std::min(offset, bytes.size())};
}

std::optional<Bytes> encode_jpeg(ByteView image) {
  Bytes jpeg(kJpegStartMarker.size() + image.size());
  std::ranges::copy(image, std::ranges::copy(kJpegStartMarker, jpeg.begin()).out);
  static ResourcePool memory(get_codec_memory_bytes());
  const ResourcePool::Reservation reservation(memory, kEncoderBytesPerPixel * measure_jpeg(jpeg).pixel_count);
  const JxlEncoderPtr encoder = JxlEncoderMake(nullptr);
  JxlEncoderFrameSettings* settings = JxlEncoderFrameSettingsCreate(encoder.get(), nullptr);
  if (JxlEncoderStoreJPEGMetadata(encoder.get(), JXL_TRUE) != JXL_ENC_SUCCESS ||
      JxlEncoderAddJPEGFrame(settings, jpeg.data(), jpeg.size()) != JXL_ENC_SUCCESS)
    return std::nullopt;
  JxlEncoderCloseInput(encoder.get());
  Bytes body(image.size());
  std::uint8_t* output = body.data();
  std::size_t free_bytes = body.size();
  if (JxlEncoderProcessOutput(encoder.get(), &output, &free_bytes) != JXL_ENC_SUCCESS) return std::nullopt;
  body.resize(body.size() - free_bytes);
  return body;
}

void decode_jpeg(ByteView body, MutableByteView image) {
  Bytes jpeg(kJpegStartMarker.size() + image.size());
  const JxlDecoderPtr decoder = JxlDecoderMake(nullptr);
  JxlDecoderSubscribeEvents(decoder.get(),
                            JXL_DEC_BASIC_INFO | JXL_DEC_JPEG_RECONSTRUCTION | JXL_DEC_FULL_IMAGE);
  JxlDecoderSetInput(decoder.get(), body.data(), body.size());
  JxlDecoderCloseInput(decoder.get());
  bool has_output = false;
  JxlBasicInfo info{};
  JxlDecoderStatus status = JxlDecoderProcessInput(decoder.get());
  for (; status == JXL_DEC_BASIC_INFO || status == JXL_DEC_JPEG_RECONSTRUCTION;
       status = JxlDecoderProcessInput(decoder.get())) {
    if (status == JXL_DEC_JPEG_RECONSTRUCTION) {
      has_output = JxlDecoderSetJPEGBuffer(decoder.get(), jpeg.data(), jpeg.size()) == JXL_DEC_SUCCESS;
    } else if (JxlDecoderGetBasicInfo(decoder.get(), &info) != JXL_DEC_SUCCESS ||
               !is_image_size_supported(info.xsize, info.ysize, image.size())) {
      break;
    }
  }
  if (status != JXL_DEC_FULL_IMAGE || !has_output || JxlDecoderReleaseJPEGBuffer(decoder.get()) != 0)
    throw Error(ErrorCode::kMalformedData, "a JPEG XL image does not decode to a JPEG file of {} bytes",
                jpeg.size());
  std::copy(jpeg.begin() + kJpegStartMarker.size(), jpeg.end(), image.begin());
}

}  // namespace obt
