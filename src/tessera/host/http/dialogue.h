// What a client says and hears on one connection, in one version of HTTP.
#pragma once

#include <absl/functional/function_ref.h>

#include "tessera/host/http/client.h"
#include "tessera/host/http/stream.h"

namespace tessera::http {

class Dialogue {
 public:
  using Choice = absl::FunctionRef<bool(const Client::Call&)>;

  virtual ~Dialogue() = default;

  [[nodiscard]] virtual bool has_room() const = 0;
  // It has no call, and can take no other.
  [[nodiscard]] virtual bool is_spent() const = 0;
  virtual void start(Client::Call call) = 0;
  virtual void write(Stream& stream) = 0;
  // Ends the calls that it answers. Returns what is wrong with it, if anything is.
  virtual std::string take(std::string_view input) = 0;
  // Stops waiting for these calls, and returns them.
  virtual std::vector<Client::Call> give_up(Choice is_over) = 0;
};

// What the dialogues with one server share.
struct Addressee {
  const ClientOptions& options;
  std::string host;
  std::string scheme;
  size_t open_calls = 0;

  void end(Client::Call call, const Answer& answer) {
    --open_calls;
    call.done(answer);
  }
};

std::unique_ptr<Dialogue> make_dialogue(Addressee& server);

}  // namespace tessera::http
