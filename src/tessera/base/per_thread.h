#pragma once

#include <utility>

namespace tessera {

// This thread's own result of `make`, which must be a lambda. Unlike a thread_local it also serves
// the destructors of statics, which run after those of the main thread's thread_locals. It is then
// made again, and lasts until the process ends.
template <class Make>
auto& per_thread(Make make) {
  using Value = decltype(make());
  thread_local Value* value = nullptr;
  struct Owner {
    ~Owner() { delete std::exchange(value, nullptr); }
  };
  if (value == nullptr) [[unlikely]] {
    value = new Value(make());
    thread_local const Owner owner{};
  }
  return *value;
}

}  // namespace tessera
