#include "tessera/tickets/state/batch.h"

#include <algorithm>

#include "tessera/base/check.h"

namespace tessera::state {

void Batch::append(Action action, const Key& key, ByteView value) {
  const ByteView name = key.bytes();
  TESSERA_CHECK(name.size() <= UINT16_MAX && value.size() <= UINT32_MAX);
  const size_t bytes = sizeof(Write) + name.size() + value.size();
  uint8_t* const place = (is_bulk(text_of(name)) ? *bulk_ : *arena_).allocate(bytes);
  bytes_ += bytes;
  auto* const write = new (place) Write{.next = nullptr,
                                        .number = ++size_,
                                        .value_size = static_cast<uint32_t>(value.size()),
                                        .key_size = static_cast<uint16_t>(name.size()),
                                        .action = action};
  std::copy(value.begin(), value.end(), std::copy(name.begin(), name.end(), place + sizeof(Write)));
  (last_ != nullptr ? last_->next : first_) = write;
  last_ = write;
}

void Batch::index_up_to(uint64_t count) const {
  // It never follows the link out of write `count`, which the appending thread may be setting.
  while ((indexed_ != nullptr ? indexed_->number : 0) < count) {
    indexed_ = indexed_ != nullptr ? indexed_->next : first_;
    Index& index = indexed_->action == Action::kErasePrefix ? drops_ : keys_;
    index.emplace(std::pair(indexed_->key(), ~indexed_->number), indexed_);
  }
}

const Batch::Write* Batch::at_or_after(std::string_view key, uint64_t count) const {
  const std::lock_guard lock(mutex_);
  index_up_to(count);
  auto found = keys_.lower_bound({key, ~count});
  while (found != keys_.end() && found->second->number > count) ++found;
  return found != keys_.end() ? found->second : nullptr;
}

uint64_t Batch::dropped_at(std::string_view key, uint64_t count) const {
  const std::string_view event = key.substr(0, Key::kEventBytes);
  const std::lock_guard lock(mutex_);
  index_up_to(count);
  const auto found = drops_.lower_bound({event, ~count});
  return found != drops_.end() && found->first.first == event ? found->second->number : 0;
}

std::string end_of_prefix(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

}  // namespace tessera::state
