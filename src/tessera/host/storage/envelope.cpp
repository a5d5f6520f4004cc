#include "tessera/host/storage/envelope.h"

#include <fmt/format.h>

#include <algorithm>

#include "tessera/base/codec.h"

namespace tessera::storage {
namespace {

std::optional<Envelope> peek(Magic magic, ByteView bytes, uint64_t room) {
  Envelope envelope;
  if (!Reader(bytes).get(envelope) || envelope.magic != magic) return std::nullopt;
  if (envelope.size < sizeof envelope || envelope.size > room) return std::nullopt;
  return envelope;
}

Checksum checksum_after_itself(ByteView bytes, size_t size) {
  return checksum_of(bytes.first(size).subspan(sizeof(Checksum)));
}

}  // namespace

Wrapped wrap_in_place(Magic magic, std::span<uint8_t> buffer, size_t size, size_t block_bytes,
                      uint8_t version) {
  const Envelope envelope{{}, magic, version, size};
  std::memcpy(buffer.data(), &envelope, sizeof envelope);
  const Checksum checksum = checksum_after_itself(buffer, size);
  std::memcpy(buffer.data(), &checksum, sizeof checksum);
  const std::span<uint8_t> blocks = buffer.first(round_up(size, block_bytes));
  std::fill(blocks.begin() + size, blocks.end(), 0);
  return {checksum, blocks};
}

std::optional<Unwrapped> unwrap(Magic magic, ByteView bytes) {
  const auto envelope = peek(magic, bytes, bytes.size());
  if (!envelope || envelope->checksum != checksum_after_itself(bytes, envelope->size))
    return std::nullopt;
  if (envelope->version > kFormatVersion) {
    throw Refusal(fmt::format(
        "these files are in format {}, and this release reads up to format {}: upgrade it",
        envelope->version, kFormatVersion));
  }
  return Unwrapped{envelope->checksum, envelope->size,
                   bytes.first(envelope->size).subspan(sizeof(Envelope)),
                   static_cast<uint8_t>(envelope->version)};
}

void write_wrapped(File& file, uint64_t offset, Magic magic, ByteView contents, size_t block_bytes,
                   uint8_t version) {
  const size_t size = sizeof(Envelope) + contents.size();
  const AlignedBuffer buffer(size, block_bytes);
  std::copy(contents.begin(), contents.end(), buffer.span().begin() + sizeof(Envelope));
  file.write(offset, wrap_in_place(magic, buffer.span(), size, block_bytes, version).blocks);
}

std::optional<Bytes> read_wrapped(File& file, uint64_t offset, Magic magic, size_t block_bytes,
                                  uint8_t* version) {
  const auto read = [&](const AlignedBuffer& buffer) {
    return buffer.span().first(file.read(offset, buffer.span()));
  };
  const auto envelope =
      peek(magic, read(AlignedBuffer(sizeof(Envelope), block_bytes)), file.size());
  if (!envelope) return std::nullopt;
  const AlignedBuffer whole(envelope->size, block_bytes);
  const auto unwrapped = unwrap(magic, read(whole));
  if (!unwrapped) return std::nullopt;
  if (version != nullptr) *version = unwrapped->version;
  return copy_of(unwrapped->contents);
}

}  // namespace tessera::storage
