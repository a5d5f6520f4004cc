#include "tessera/host/client/client.h"

#include <atomic>
#include <future>
#include <thread>

#include "tessera/base/check.h"
#include "tessera/host/client/embedded_client.h"
#include "tessera/host/net/mailbox.h"
#include "tessera/host/os/forks.h"

namespace tessera::client {
namespace {

// With this many calls open, a new one waits for its batch anyway. To wake the client's thread for
// it would cost more than all the rest of the call, so the thread looks for calls in steps.
constexpr size_t kBusyCalls = 32;
constexpr Duration kBusyStep = 250us;

}  // namespace

struct Client::Parts {
  explicit Parts(Options options) : client(std::move(options)) {}

  void run() {
    net::sharpen_timers();
    std::array<pollfd, 2> inputs{{{client.fd(), POLLIN}, {mailbox.fd(), POLLIN}}};
    bool busy = false;
    for (Instant next{}; !stopping;) {
      if (busy) {
        net::wait(std::span(inputs).first(1), std::min(next, net::now() + kBusyStep));
      } else {
        mailbox.wait(inputs, next);
      }
      const size_t taken = mailbox.run_tasks();
      waiting_calls -= taken;
      waiting_calls.notify_all();
      next = client.poll(inputs[0].revents != 0);
      busy = taken > 0 && client.open_calls() >= kBusyCalls;
    }
    mailbox.run_tasks();  // Calls that came just before a callback destroyed the client.
    client.close();
  }

  void check_process() const {
    const bool client_was_made_in_this_process = birthplace.is_this_process();
    TESSERA_CHECK(client_was_made_in_this_process);
  }

  // On the caller's thread. If the process is copied while the write waits, each copy has its ID.
  template <class Write>
  void name(Write& write) {
    check_process();
    client.name(write);
  }

  void post(net::Mailbox::Task task) {
    check_process();
    for (size_t seen = waiting_calls; seen >= kMaxWaitingCalls; seen = waiting_calls) {
      waiting_calls.wait(seen);
    }
    ++waiting_calls;
    mailbox.post(std::move(task));
  }

  // `start` runs on the client's thread, with the callback that ends the wait.
  template <class Start>
  Reply block_on(Start start) {
    TESSERA_CHECK(running != this);
    const auto answer = std::make_shared<std::promise<Reply>>();
    post([&start, answer] {
      start([answer](Reply&& reply) {
        reply.encoded = {};
        answer->set_value(std::move(reply));
      });
    });
    return answer->get_future().get();
  }

  static thread_local const Parts* running;  // The client whose thread this is.

  os::Birthplace birthplace;
  EmbeddedClient client;
  net::Mailbox mailbox;
  std::atomic<size_t> waiting_calls = 0;
  bool stopping = false;
  std::thread thread;
  std::unique_ptr<Parts> orphaned;  // Itself, if a callback has destroyed the client.
};

thread_local const Client::Parts* Client::Parts::running = nullptr;

Client::Client(Options options) : parts_(std::make_unique<Parts>(std::move(options))) {
  parts_->thread = std::thread([parts = parts_.get()] {
    pthread_setname_np(pthread_self(), "tessera-client");
    Parts::running = parts;
    parts->run();
    const std::unique_ptr<Parts> own = std::move(parts->orphaned);
  });
}

Client::~Client() {
  // The child of a fork has no thread to stop, and the calls are its parent's.
  if (!parts_->birthplace.is_this_process()) {
    std::ignore = parts_.release();
    return;
  }
  if (Parts& parts = *parts_; Parts::running == &parts) {
    parts.stopping = true;
    parts.thread.detach();
    parts.orphaned = std::move(parts_);
    return;
  }
  parts_->post([this] { parts_->stopping = true; });
  parts_->thread.join();
}

void Client::submit(Request request, Callback done) {
  if (Parts::running == parts_.get()) {
    parts_->client.submit(std::move(request), std::move(done));
    return;
  }
  parts_->name(request);
  parts_->post(
      [parts = parts_.get(), request = std::move(request), done = std::move(done)]() mutable {
        parts->client.submit(std::move(request), std::move(done));
      });
}

Reply Client::call(Request request) {
  parts_->name(request);
  return parts_->block_on(
      [&](Callback done) { parts_->client.submit(std::move(request), std::move(done)); });
}

Reply Client::create_event(NewEvent event) {
  return parts_->block_on(
      [&](Callback done) { parts_->client.create_event(std::move(event), std::move(done)); });
}

Reply Client::amend_event(Amendment amendment) {
  parts_->name(amendment);
  return parts_->block_on(
      [&](Callback done) { parts_->client.amend_event(std::move(amendment), std::move(done)); });
}

Reply Client::archive_event(api::EventId event, api::Archive archive, Duration timeout) {
  return parts_->block_on([&](Callback done) {
    parts_->client.archive_event(event, std::move(archive), std::move(done), timeout);
  });
}

Reply Client::read_feed(FeedRead read) {
  return parts_->block_on([&](Callback done) {
    client::read_feed(std::bind_front(&Client::submit, this), std::move(read), std::move(done));
  });
}

Reply Client::list_consumers(Duration timeout) {
  return parts_->block_on([&](Callback done) {
    client::list_consumers(std::bind_front(&Client::submit, this), timeout, std::move(done));
  });
}

Reply Client::acknowledge(const api::FeedReceipt& receipt, Duration timeout) {
  return parts_->block_on([&](Callback done) {
    client::acknowledge(std::bind_front(&Client::submit, this), receipt, timeout, std::move(done));
  });
}

}  // namespace tessera::client
