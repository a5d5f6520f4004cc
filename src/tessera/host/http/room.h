// A bound on the bytes that many connections, on any threads, hold between them.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <utility>

namespace tessera::http {

class Room {
 public:
  explicit Room(size_t bytes) : bytes_(bytes) {}

  [[nodiscard]] size_t taken() const { return taken_; }
  [[nodiscard]] bool is_half_free() const { return taken_ <= bytes_ / 2; }
  [[nodiscard]] size_t free_bytes() const { return bytes_ - std::min<size_t>(bytes_, taken_); }

 private:
  friend class Claim;
  const size_t bytes_;
  std::atomic<size_t> taken_ = 0;
};

// A part of a room, which must outlive it. A claim without a room always succeeds.
class Claim {
 public:
  explicit Claim(Room* room = nullptr) : room_(room) {}
  Claim(Claim&& other) noexcept : room_(other.room_), bytes_(std::exchange(other.bytes_, 0)) {}
  Claim& operator=(Claim&& other) noexcept {
    std::swap(room_, other.room_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Claim() { set(0); }

  // Fails, and keeps what it had, if that much is not free. A claim that is alone in its room may
  // be of any size, so that nothing is refused for ever. It may fill that many `quarters` of it.
  [[nodiscard]] bool grow_to(size_t bytes, size_t quarters = 4) {
    if (room_ == nullptr || bytes <= bytes_) return true;
    size_t taken = room_->taken_;
    do {
      if (taken != bytes_ && taken - bytes_ + bytes > room_->bytes_ * quarters / 4) return false;
    } while (!room_->taken_.compare_exchange_weak(taken, taken - bytes_ + bytes));
    bytes_ = bytes;
    return true;
  }

  // For memory that is in use already, whether or not it fits.
  void set(size_t bytes) {
    if (room_ != nullptr && bytes != bytes_) room_->taken_ += bytes - std::exchange(bytes_, bytes);
  }

 private:
  Room* room_;
  size_t bytes_ = 0;
};

// Bytes that any number of connections send without a copy each.
using SharedText = std::shared_ptr<const std::string>;

// The claim lasts as long as the text.
inline SharedText share(std::string text, Claim claim = Claim()) {
  claim.set(text.capacity());
  const auto both =
      std::make_shared<std::pair<std::string, Claim>>(std::move(text), std::move(claim));
  return {both, &both->first};
}

}  // namespace tessera::http
