#include "sim/harness/clients.h"

#include "sim/harness/violation.h"

namespace tessera::sim {
namespace {
// Payloads begin with this many random bytes, so that the oracle can tell them apart.
constexpr size_t kUniqueBytes = 8;
}  // namespace

class Clients::Client final : private Network {
 public:
  Client(Clients& owner, size_t number, std::optional<Run> copied = {})
      : owner_(owner),
        scheduler_(owner.around_.scheduler),
        number_(number),
        // Client 0 is the operator's.
        identity_{copied.value_or(scheduler_.random().uid()), scheduler_.random().uid(),
                  number == 0 ? KeyKind::kOperator : KeyKind::kSale},
        is_copy_(copied.has_value()),
        process_(
            scheduler_, [] {}, [this] { return poll(); }),
        socket_(owner.around_.fabric, {ip(number), 9000}, identity_.run,
                [this](const PacketPtr& packet) { receive(packet); }),
        file_(owner.replicas_),
        channel_(identity_, owner.around_.settings, owner.replicas_.size(), file_, *this) {}

  ~Client() override { dead_ = true; }

  RequestId next_id(uint64_t scope) { return {identity_.client, ++counters_[scope]}; }

  void submit(Attempt& attempt, size_t number) {
    open_.emplace(number, &attempt);
    const Operation& operation = *attempt.operation;
    channel::Call call{operation.kind,
                       operation.scope,
                       operation.id,
                       operation.command,
                       operation.payload,
                       operation.kind == RequestKind::kKeptPayload,
                       channel::Rank::kUsual,
                       scheduler_.now() + owner_.shape_.patience,
                       [this, number](const auto& completion) { complete(number, completion); }};
    if (is_copy_) call.draw = scheduler_.random().uid().low << 32;
    process_.post([this, call = std::move(call)]() mutable {
      channel_.submit(std::move(call), scheduler_.now());
    });
  }

  [[nodiscard]] Run run() const { return identity_.run; }
  void set_doomed(bool doomed) { doomed_ = doomed; }
  [[nodiscard]] const std::map<size_t, Attempt*>& open() const { return open_; }
  [[nodiscard]] const channel::Traffic& traffic() const { return channel_.traffic(); }

 private:
  Instant poll() {
    if (channel_.needs_new_run()) {
      require(owner_.has_copies_, "port: a client that has no copy gave up its run");
      identity_.run = scheduler_.random().uid();
      socket_.set_run(identity_.run);
      channel_.start_new_run(identity_.run);
    }
    return channel_.poll(scheduler_.now());
  }

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override {
    if (dead_) return;
    if (doomed_ && !to.empty()) {
      to = to.first(scheduler_.random().between(1, to.size()));
      dead_ = true;
      process_.after(0us, [&owner = owner_, number = number_] { owner.restart(number); });
    }
    socket_.send(to, key, head, tail);
  }

  void receive(const PacketPtr& packet) {
    const KeyKind reply_key =
        identity_.key == KeyKind::kOperator ? KeyKind::kOperatorReply : KeyKind::kSaleReply;
    require(packet->key == reply_key, "keys: a client got a datagram that it cannot open");
    process_.post([this, packet] {
      newest_reply_ = std::max(newest_reply_, packet->sent);
      channel_.on_datagram(packet->datagram(), scheduler_.now());
    });
  }

  void complete(size_t number, const channel::Completion& completion) {
    if (dead_) return;
    const auto held = open_.extract(number);
    require(!held.empty(), "port: a call ended twice");
    Attempt& attempt = *held.mapped();
    attempt.ending = completion.ending;
    attempt.stamp = completion.stamp;
    attempt.result = copy_of(completion.result);
    scheduler_.trace(2, "c{} call {} ends: {} in entry {}", number_, number,
                     static_cast<int>(attempt.ending), attempt.stamp.position >> 16);
    if (attempt.answered()) owner_.around_.oracle.answered(attempt, newest_reply_);
    owner_.ended(attempt);
  }

  Clients& owner_;
  Scheduler& scheduler_;
  size_t number_;
  channel::Identity identity_;
  bool is_copy_;
  std::map<uint64_t, uint64_t> counters_;
  std::map<size_t, Attempt*> open_;
  Instant newest_reply_;
  bool doomed_ = false;
  bool dead_ = false;
  Process process_;
  Socket socket_;
  ClusterFile file_;
  channel::Channel channel_;
};

Clients::Clients(Surroundings surroundings, size_t count, std::vector<Address> replicas)
    : around_(surroundings), replicas_(std::move(replicas)) {
  for (size_t client = 0; client < count; ++client) {
    clients_.push_back(std::make_unique<Client>(*this, client));
  }
}

Clients::~Clients() = default;

void Clients::set_load(const LoadShape& shape) {
  shape_ = shape;
  burst(++generation_);
}

void Clients::burst(uint64_t generation) {
  if (generation != generation_ || shape_.calls_per_s <= 0) return;
  Random& random = around_.scheduler.random();
  const size_t calls = random.skewed(1, shape_.largest_burst);
  const size_t client = random.below(size());
  for (size_t i = 0; i < calls && open_ < shape_.most_open; ++i) make_one_call(client);
  const Duration mean_gap(static_cast<int64_t>(1e6 * calls / shape_.calls_per_s));
  around_.scheduler.after(random.between(0us, 2 * mean_gap),
                          [this, generation] { burst(generation); });
}

void Clients::make_one_call(size_t client) {
  Random& random = around_.scheduler.random();
  if (!history_.empty() && random.chance(shape_.old_id)) {
    const size_t age = random.skewed(1, history_.size());
    begin(client, history_[history_.size() - age].operation);
    return;
  }
  Operation operation = complete(client, around_.workload.next(random));
  if (operation.writes() && random.chance(shape_.twin)) {
    Operation twin = operation;
    twin.payload = random.bytes(kUniqueBytes);
    twin.payload_digest = digest_of(twin.payload);
    call(random.below(size()), std::move(twin));
  }
  call(client, std::move(operation));
}

void Clients::draw_payload(Operation& operation) {
  Random& random = around_.scheduler.random();
  const size_t size = random.skewed(shape_.least_payload_bytes, shape_.most_payload_bytes);
  if (size < kUniqueBytes) return;
  const bool compressible = random.chance(0.3);
  operation.payload = random.bytes(compressible ? kUniqueBytes : size);
  operation.payload.resize(size, 'x');
  operation.payload_digest = digest_of(operation.payload);
}

Operation Clients::complete(size_t client, Operation operation) {
  Random& random = around_.scheduler.random();
  if (operation.writes()) {
    const bool free_form = random.chance(0.05);
    operation.id = free_form ? RequestId{random.uid()} : clients_[client]->next_id(operation.scope);
  }
  if (operation.writes() || random.chance(0.1)) draw_payload(operation);
  return operation;
}

Operation Clients::make(size_t client, RequestKind kind) {
  for (;;) {
    Operation operation = around_.workload.next(around_.scheduler.random());
    if (operation.kind == kind) return complete(client, std::move(operation));
  }
}

const Attempt& Clients::call(size_t client, Operation operation) {
  return begin(client, std::make_shared<const Operation>(std::move(operation)));
}

const Attempt& Clients::begin(size_t client, std::shared_ptr<const Operation> operation) {
  if (operation->needs_operator) client = 0;
  around_.scheduler.trace(2, "c{} call {}: kind {}, {} + {} bytes", client, history_.size(),
                          static_cast<int>(operation->kind), operation->command.size(),
                          operation->payload.size());
  Attempt& attempt = history_.emplace_back(Attempt{std::move(operation), around_.scheduler.now()});
  ++open_;
  clients_[client]->submit(attempt, history_.size() - 1);
  return attempt;
}

void Clients::ended(Attempt& attempt) {
  Scheduler& scheduler = around_.scheduler;
  attempt.ended = scheduler.now();
  if (attempt.answered()) around_.workload.learn(attempt);
  if (attempt.answered() || !attempt.operation->writes()) {
    --open_;
    return;
  }
  if (shape_.gives_up) {
    --open_;
    return given_up_.push_back(attempt.operation);
  }
  scheduler.after(scheduler.random().between(0us, 50ms), [this, operation = attempt.operation] {
    --open_;
    begin(around_.scheduler.random().below(size()), operation);
  });
}

void Clients::settle_given_up() {
  for (; !given_up_.empty() && open_ < 1000; given_up_.pop_front()) begin(1, given_up_.front());
  if (!given_up_.empty()) around_.scheduler.after(1ms, [this] { settle_given_up(); });
}

void Clients::restart(size_t client, std::optional<size_t> copy_of) {
  const auto copied = copy_of ? std::optional(clients_[*copy_of]->run()) : std::nullopt;
  has_copies_ |= copied.has_value();
  around_.scheduler.trace(1, "c{} dies with {} calls open", client,
                          clients_[client]->open().size());
  for (const auto& [number, attempt] : clients_[client]->open()) ended(*attempt);
  clients_[client].reset();
  clients_[client] = std::make_unique<Client>(*this, client, copied);
}

void Clients::restart_mid_send(size_t client) { clients_[client]->set_doomed(true); }

void Clients::spare_all() {
  for (const auto& client : clients_) client->set_doomed(false);
}

channel::Traffic Clients::traffic() const {
  channel::Traffic total;
  for (const auto& client : clients_) total += client->traffic();
  return total;
}

}  // namespace tessera::sim
