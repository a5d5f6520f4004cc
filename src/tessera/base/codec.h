// The one binary encoding, for the wire and for the disk. See docs/formats.md.
//
//   one-byte integers, bool     as they are
//   wider unsigned integers     LEB128; signed ones are zigzagged first
//   enums                       as their underlying type (the reader checks the range)
//   strings, vectors, views     a count, then the items
//   std::array                  the items
//   std::optional, std::variant a tag byte, then the value
//   structs with RawEncoding    their bytes, little-endian, without padding
//   other aggregates            their fields, in order
//   structs marked Growable     a count of bytes, then as above
//
// A Growable struct may gain fields at its end in any release. A reader skips those that it does
// not know, and leaves those that were not sent at their defaults. If it names how many it had in
// kFirstFields, the added ones take no bytes while they are zero.
//
// A variant's alternative that is already stored without a count of bytes can still gain fields, if
// it names how many it had in kFirstFields. While the added ones are all zero or empty, its bytes
// are as before. Otherwise its tag has kExtendedTag set, and the next byte counts the added fields
// that are there. A reader fails on those that it does not know.
//
// A struct that is already stored in lists can gain one last field if it ended with a bool, by
// declaring FlaggedTail. The bool's byte has 2 added if that field is not empty, and so follows.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>

#include "tessera/base/bytes.h"

namespace tessera {

static_assert(std::endian::native == std::endian::little);

namespace codec {

template <class T>
concept Raw = std::has_unique_object_representations_v<T> && requires {
  typename T::RawEncoding;
};
template <class T>
concept Growable = requires {
  typename T::Growable;
};
template <class T>
concept Extended = requires {
  T::kFirstFields;
};
template <class T>
concept Flagged = requires {
  typename T::FlaggedTail;
};
template <class T>
concept Blob = std::same_as<T, Bytes> || std::same_as<T, ByteView> ||
    std::same_as<T, std::string> || std::same_as<T, std::string_view>;
template <class T>
concept List = !Blob<T> && requires(T list) {
  list.emplace_back();
};
template <class T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <class T>
concept Variant = requires(T variant) {
  variant.valueless_by_exception();
};
template <class T>
concept Array = requires(T array) {
  array.fill(array[0]);
};

constexpr uint8_t kExtendedTag = 0x80;

// Encodes as a variant does that holds `value` at index `tag`, without the copy.
template <class T>
struct Alternative {
  uint8_t tag;
  const T& value;
};

}  // namespace codec

// Appends values to a buffer.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  template <class... T>
  void put(const T&... values) {
    uint8_t* at = stage_.data();
    ((at = put_one(at, values)), ...);
    flush(at);
  }

  // For bytes that are used at once: short ones are not copied to the buffer. It empties the buffer
  // first. The view lasts until this writer or its buffer changes.
  template <class... T>
  [[nodiscard]] ByteView view_of(const T&... values) {
    out_.clear();
    uint8_t* at = stage_.data();
    ((at = put_one(at, values)), ...);
    if (out_.empty()) return {stage_.data(), at};
    flush(at);
    return out_;
  }

 private:
  // Values gather in `stage_`, at a place that each call takes and returns. A byte's store may
  // alias anything in memory, so growing the vector directly would reload its ends for every byte.
  static constexpr size_t kStageBytes = 256;
  // The most that is staged in one step.
  static constexpr size_t kStepBytes = 32;

  uint8_t* flush(uint8_t* at) {
    append(out_, {stage_.data(), at});
    return stage_.data();
  }

  uint8_t* make_room(uint8_t* at) {
    return at > &stage_[kStageBytes - kStepBytes] ? flush(at) : at;
  }

  uint8_t* put_varint(uint8_t* at, uint64_t value) {
    at = make_room(at);
    for (; value >= 0x80; value >>= 7) *at++ = static_cast<uint8_t>(value | 0x80);
    *at++ = static_cast<uint8_t>(value);
    return at;
  }

  uint8_t* put_raw(uint8_t* at, const void* data, size_t size) {
    const auto* bytes = static_cast<const uint8_t*>(data);
    if (size <= kStepBytes) return std::copy_n(bytes, size, make_room(at));
    at = flush(at);
    append(out_, {bytes, size});
    return at;
  }

  template <codec::Extended T>
  static size_t fields_in_use(const T& value) {
    size_t fields = T::kFirstFields;
    boost::pfr::for_each_field(value, [&]<class Field>(const Field& field, auto place) {
      if constexpr (place >= T::kFirstFields) fields = field == Field{} ? fields : place + 1;
    });
    return fields;
  }

  template <codec::Extended T>
  uint8_t* put_fields(uint8_t* at, const T& value, size_t fields) {
    boost::pfr::for_each_field(value, [&](const auto& field, auto place) {
      if (place < T::kFirstFields || place < fields) at = this->put_one(at, field);
    });
    return at;
  }

  template <class T>
  uint8_t* put_one(uint8_t* at, const T& value) {
    if constexpr (codec::Growable<T>) {
      at = flush(put_varint(at, 0));
      const size_t start = out_.size();
      flush(put_contents(at, value));
      // Most counts fit the one byte that was left for them.
      const uint8_t* count_end = put_varint(at, out_.size() - start);
      out_[start - 1] = *at;
      out_.insert(out_.begin() + static_cast<ptrdiff_t>(start), &std::as_const(stage_)[1],
                  count_end);
      return at;
    } else {
      return put_contents(at, value);
    }
  }

  template <class T>
  uint8_t* put_one(uint8_t* at, const codec::Alternative<T>& held) {
    if constexpr (codec::Extended<T> && !codec::Growable<T>) {
      const size_t fields = fields_in_use(held.value);
      const auto added = static_cast<uint8_t>(fields - T::kFirstFields);
      at = put_one(at, static_cast<uint8_t>(held.tag | (added > 0 ? codec::kExtendedTag : 0)));
      if (added > 0) at = put_one(at, added);
      return put_fields(at, held.value, fields);
    } else {
      return put_one(put_one(at, held.tag), held.value);
    }
  }

  template <class T>
  uint8_t* put_flagged(uint8_t* at, const T& value) {
    constexpr size_t kFlag = boost::pfr::tuple_size_v<T> - 2;
    boost::pfr::for_each_field(value, [&](const auto& field, auto place) {
      if (place < kFlag) at = this->put_one(at, field);
    });
    const auto& tail = boost::pfr::get<kFlag + 1>(value);
    const bool has_tail = tail != std::remove_cvref_t<decltype(tail)>{};
    at = put_one(at, static_cast<uint8_t>(int{boost::pfr::get<kFlag>(value)} + (has_tail ? 2 : 0)));
    return has_tail ? put_one(at, tail) : at;
  }

  template <class T>
  uint8_t* put_contents(uint8_t* at, const T& value) {
    if constexpr (std::is_enum_v<T>) {
      at = put_one(at, static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr ((std::is_integral_v<T> && sizeof(T) == 1) || codec::Raw<T>) {
      at = put_raw(at, &value, sizeof value);
    } else if constexpr (std::is_unsigned_v<T>) {
      at = put_varint(at, value);
    } else if constexpr (std::is_integral_v<T>) {
      at = put_varint(at, (static_cast<uint64_t>(value) << 1) ^ (value < 0 ? ~uint64_t{0} : 0));
    } else if constexpr (codec::Blob<T>) {
      at = put_raw(put_varint(at, value.size()), value.data(), value.size());
    } else if constexpr (codec::List<T> || codec::Array<T>) {
      if constexpr (codec::List<T>) at = put_varint(at, value.size());
      for (const auto& item : value) at = put_one(at, item);
    } else if constexpr (codec::Optional<T>) {
      at = put_one(at, value.has_value());
      if (value) at = put_one(at, *value);
    } else if constexpr (codec::Variant<T>) {
      const auto tag = static_cast<uint8_t>(value.index());
      at = std::visit(
          [this, at, tag]<class Held>(const Held& held) {
            return this->put_one(at, codec::Alternative<Held>{tag, held});
          },
          value);
    } else if constexpr (codec::Growable<T> && codec::Extended<T>) {
      at = put_fields(at, value, fields_in_use(value));
    } else if constexpr (codec::Flagged<T>) {
      at = put_flagged(at, value);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [&](const auto& field) { at = this->put_one(at, field); });
    }
    return at;
  }

  Bytes& out_;
  std::array<uint8_t, kStageBytes> stage_;
};

// Reads values from untrusted bytes. After a failure it stays failed. Views point into the input.
class Reader {
 public:
  explicit Reader(ByteView in) : at_(in.data()), end_(in.data() + in.size()) {}

  template <class... T>
  [[nodiscard]] bool get(T&... values) {
    (get_one(values), ...);
    return ok_;
  }

  // Reads a variant whose tag the caller has looked at, straight into the alternative that it
  // names.
  template <class T>
  [[nodiscard]] bool get_alternative(T& value) {
    uint8_t tag = 0;
    get_integer(tag);
    get_held(value, tag >= codec::kExtendedTag);
    return ok_;
  }

  [[nodiscard]] bool done() const { return ok_ && at_ == end_; }
  [[nodiscard]] ByteView rest() const { return {at_, end_}; }

 private:
  void fail() {
    ok_ = false;
    at_ = end_;
  }

  // Empty after a failure.
  ByteView take(uint64_t size) {
    if (size > rest().size()) [[unlikely]] {
      fail();
      return {};
    }
    return {std::exchange(at_, at_ + size), size};
  }

  // Returns the number and its end, which is null if it is malformed. It is static, so that a
  // caller can keep its reader in registers.
  [[gnu::noinline]] static std::pair<uint64_t, const uint8_t*> long_varint(const uint8_t* at,
                                                                           const uint8_t* end) {
    uint64_t value = 0;
#pragma GCC unroll 10
    for (int shift = 0; shift < 64; shift += 7) {
      if (at == end) break;
      const uint8_t byte = *at++;
      if (shift == 63 && byte > 1) break;
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return {value, at};
    }
    return {0, nullptr};
  }

  uint64_t get_varint() {
    if (at_ != end_ && *at_ < 0x80) [[likely]]
      return *at_++;
    const auto [value, next] = long_varint(at_, end_);
    at_ = next;
    if (next == nullptr) fail();
    return value;
  }

  template <class T>
  void get_integer(T& value) {
    if constexpr (sizeof(T) == 1) {
      if (at_ != end_ && (!std::same_as<T, bool> || *at_ <= 1)) [[likely]]
        return void(value = static_cast<T>(*at_++));
      value = {};
      fail();
    } else {
      uint64_t wide = get_varint();
      if constexpr (std::is_signed_v<T>) wide = (wide >> 1) ^ (0 - (wide & 1));
      value = static_cast<T>(wide);
      if (static_cast<uint64_t>(value) != wide) fail();
    }
  }

  template <class T>
  void get_blob(T& value) {
    const ByteView bytes = take(get_varint());
    if constexpr (std::same_as<T, Bytes>) {
      value.assign(bytes.begin(), bytes.end());
    } else if constexpr (std::same_as<T, ByteView>) {
      value = bytes;
    } else {
      value = text_of(bytes);
    }
  }

  template <class T>
  void get_held(T& value, bool extended) {
    if constexpr (codec::Extended<T> && !codec::Growable<T>) {
      uint8_t added = 0;
      if (extended) get_integer(added);
      const size_t fields = T::kFirstFields + added;
      if (fields > boost::pfr::tuple_size_v<T>) fail();
      boost::pfr::for_each_field(value, [&]<class Field>(Field& field, auto place) {
        if (place < T::kFirstFields || place < fields) return this->get_one(field);
        // What the writer leaves out, whatever the field's default.
        if constexpr (std::same_as<Field, std::string>) {
          field.clear();  // An assignment would be a call.
        } else {
          field = {};
        }
      });
    } else {
      extended ? fail() : get_one(value);
    }
  }

  template <class T, size_t... I>
  void get_variant(T& value, size_t tag, std::index_sequence<I...> /*all*/) {
    const bool extended = tag >= codec::kExtendedTag;
    const size_t index = tag % codec::kExtendedTag;
    if (!((index == I && (get_held(value.template emplace<I>(), extended), true)) || ...)) fail();
  }

  template <class T>
  void get_growable(T& value) {
    const ByteView contents = take(get_varint());
    if constexpr (codec::Raw<T>) {
      auto* const bytes = reinterpret_cast<uint8_t*>(&value);
      if (contents.size() >= sizeof value)
        return void(std::memcpy(bytes, contents.data(), sizeof value));
      std::ranges::copy(contents, bytes);
    } else if constexpr (!std::is_empty_v<T>) {
      Reader fields(contents);
      boost::pfr::for_each_field(value, [&fields](auto& field) {
        if (!fields.rest().empty()) fields.get_one(field);
      });
      if (!fields.ok_) fail();
    }
  }

  template <class T>
  void get_flagged(T& value) {
    constexpr size_t kFlag = boost::pfr::tuple_size_v<T> - 2;
    boost::pfr::for_each_field(value, [this](auto& field, auto place) {
      if (place < kFlag) this->get_one(field);
    });
    uint8_t flags = 0;
    get_integer(flags);
    if (flags > 3) fail();
    boost::pfr::get<kFlag>(value) = flags % 2 == 1;
    auto& tail = boost::pfr::get<kFlag + 1>(value) = {};
    if (flags >= 2) get_one(tail);
  }

  template <class T>
  void get_one(T& value) {
    if constexpr (codec::Growable<T>) {
      get_growable(value);
    } else if constexpr (std::is_enum_v<T>) {
      std::underlying_type_t<T> number{};
      get_integer(number);
      value = static_cast<T>(number);
    } else if constexpr (std::is_integral_v<T>) {
      get_integer(value);
    } else if constexpr (codec::Raw<T>) {
      const ByteView bytes = take(sizeof value);
      if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof value);
    } else if constexpr (codec::Blob<T>) {
      get_blob(value);
    } else if constexpr (codec::List<T>) {
      uint64_t count = get_varint();
      if (count > rest().size()) fail();  // Every item takes a byte, so a lie allocates nothing.
      value.clear();
      for (; ok_ && count > 0; --count) get_one(value.emplace_back());
    } else if constexpr (codec::Array<T>) {
      for (auto& item : value) get_one(item);
    } else if constexpr (codec::Optional<T>) {
      bool present = false;
      get_integer(present);
      value.reset();
      if (present) get_one(value.emplace());
    } else if constexpr (codec::Variant<T>) {
      uint8_t tag = 0;
      get_integer(tag);
      get_variant(value, tag, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (codec::Flagged<T>) {
      get_flagged(value);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->get_one(field); });
    }
  }

  const uint8_t* at_;
  const uint8_t* end_;
  bool ok_ = true;
};

template <class... T>
Bytes encode(const T&... values) {
  Bytes out;
  Writer(out).put(values...);
  return out;
}

// Empty unless `in` is exactly one T.
template <class T>
std::optional<T> decode(ByteView in) {
  T value{};
  Reader reader(in);
  if (!reader.get(value) || !reader.done()) return std::nullopt;
  return value;
}

}  // namespace tessera
