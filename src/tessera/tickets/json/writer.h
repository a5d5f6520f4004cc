// Gives an object's members to RapidJSON's writer, in their order. No name may be given twice.
#pragma once

#include <rapidjson/stringbuffer.h>
#include <rapidjson/writer.h>

#include <concepts>

#include "tessera/base/bytes.h"
#include "tessera/tickets/json/fields.h"

namespace tessera::json {

// A member's name that stands in the code. The compiler checks that it needs no escape.
struct Name {
  consteval Name(const char* literal) : text(literal) {  // NOLINT(google-explicit-constructor)
    if (text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != text.npos) std::abort();
  }
  std::string_view text;
};

class Writer {
 public:
  // Awaits its value. Text goes through utf8_only().
  struct Member {
    template <class T>
    Member& operator=(const T& value) {
      writer.put(value);
      return *this;
    }
    Writer& writer;
  };

  Writer();

  Member operator[](Name name) { return put_plain(name.text), Member{*this}; }
  // For a name that is any text.
  Member named(std::string_view name) { return put(name), Member{*this}; }

  // Calls `write(Writer&)` for the inner object's members.
  template <class Write>
  void object(Name name, Write write) {
    put_plain(name.text);
    element(write);
  }
  // `write()` calls `element` for each object of the array.
  template <class Write>
  void array(Name name, Write write) {
    put_plain(name.text);
    json_.StartArray();
    write();
    json_.EndArray();
  }
  template <class Write>
  void element(Write write) {
    json_.StartObject();
    write(*this);
    json_.EndObject();
  }
  // Calls `write(Writer&, item)` for the members of each item's object.
  template <class Items, class Write>
  void objects(Name name, const Items& items, Write write) {
    array(name, [&] {
      for (const auto& item : items) element([&](Writer& inner) { write(inner, item); });
    });
  }
  // An array of `text_of(item)`.
  template <class Items, class TextOf = std::identity>
  void texts(Name name, const Items& items, TextOf text_of = {}) {
    array(name, [&] {
      for (const auto& item : items) put(text_of(item));
    });
  }

  // Each of these two ends the writing. This one gives the object and then `after`.
  std::string_view finish(std::string_view after = "");
  // For those who go on to change the object, or to lay it out. A member replaces one of its name.
  void finish_into(Object& out);

 private:
  static constexpr size_t kFirstBytes = 1 * kKiB;  // A sale's answer fits.

  // It lets text that needs no escape be copied whole.
  struct Json : rapidjson::Writer<rapidjson::StringBuffer> {
    using Writer::Prefix;
    using Writer::Writer;
  };

  void put(std::string_view text);
  void put_plain(std::string_view text);
  // An ID or a time, as scalars.h spells it.
  template <size_t kSize>
  void put(const std::array<char, kSize>& letters) {
    put_plain({letters.data(), kSize});
  }
  void put(std::same_as<bool> auto flag) { json_.Bool(flag); }
  void put(std::signed_integral auto number) { json_.Int64(number); }
  template <std::unsigned_integral T>
  requires(!std::same_as<T, bool>) void put(T number) { json_.Uint64(number); }
  void put(const std::same_as<Value> auto& value) { put_tree(value); }
  void put_tree(const Value& value);

  rapidjson::CrtAllocator allocator_;
  rapidjson::StringBuffer text_{&allocator_, kFirstBytes};
  Json json_{text_, &allocator_};
};

// Adds to a tree what `write(Writer&, arguments...)` writes.
template <class... Parameters, class... Arguments>
void add_to(Object& out, void (*write)(Writer&, Parameters...), const Arguments&... arguments) {
  Writer writer;
  write(writer, arguments...);
  writer.finish_into(out);
}

}  // namespace tessera::json
