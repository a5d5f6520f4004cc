#pragma once

#include "tessera/host/net/endpoint.h"
#include "tessera/host/reader/thread.h"
#include "tessera/host/server/binding.h"
#include "tessera/host/server/fault_filter.h"
#include "tessera/host/server/server.h"

namespace tessera::server {

// A replica's two sockets. Control messages arrive on one of their own, so that a queue of bodies
// cannot delay them. The operator protocol is asked and answered there. Everything else leaves by
// the data socket, so a replica has one source address.
class Link final : public Network {
 public:
  using Handler = absl::FunctionRef<void(const Datagram&)>;
  enum class Port : uint8_t { kData, kControl };

  // Throws std::system_error if a port is in use, or the address is not this machine's.
  Link(const Options& options, Binding binding);

  void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) override;
  [[nodiscard]] size_t datagram_bytes() const override { return datagram_bytes_; }
  [[nodiscard]] size_t datagram_bytes_to(Address client) override {
    return data_.datagram_bytes({&client, 1});
  }
  [[nodiscard]] Address client_address(Run run, bool is_operator, Address reported) const override {
    return clients_.find({run, is_operator}, reported);
  }
  // `leading` says whether what was queued since the last flush counts as a leader's.
  void flush(bool leading);
  // As in net::Endpoint.
  void start_salting();
  void set_keys(const config::Keys& keys);
  void raise_generation(Generation generation);
  // The latest generation that a peer has shown, if that is later than its own, and where.
  struct Later {
    Generation generation{};
    Address at;  // Zero if it only answered.
  };
  [[nodiscard]] const std::optional<Later>& later_generation() const { return later_; }
  // Takes a bounded batch. Returns whether more may be waiting.
  bool receive(Port port, Handler handle);
  // The same for the data port, for a caller that shares the reading.
  bool receive_data(reader::Thread::Handler handle);
  // Call in each turn. While the calling thread would be nearly full, a second one reads
  // the data socket. So a light load pays for no hand-over.
  void share_reading(Instant now);
  // Call before anything but a replica's turns takes datagrams.
  void read_alone() { reader_.stop_and_discard(); }
  // While that one reads, this is readable in the data socket's place. Otherwise it is -1.
  [[nodiscard]] int reader_fd() const { return reader_.fd(); }
  // As in net::Socket, for the data socket.
  void keep_errors(bool on) { data_.socket().keep_errors(keeps_errors_ = on); }
  std::vector<Address> take_refusals() { return data_.socket().take_refusals(); }
  // Forgets what came while nobody was reading.
  void discard_waiting();

  // Where the group's replicas are now. Zero if that is not known.
  void set_peers(std::vector<Address> peers);
  // Call it a few times a second. It may replace the sockets. Without a binding, it neither sends
  // nor receives.
  void follow(std::optional<Binding> binding);
  // Operator messages pass through it.
  void set_faults(const admin::Faults& faults, std::vector<Address> peers);

  // Whether the data socket can hold some milliseconds of bodies.
  [[nodiscard]] bool has_deep_buffer() const { return deep_buffer_; }
  void warn_of_shallow_buffer() const;
  [[nodiscard]] const net::Socket& socket(Port port) const;
  [[nodiscard]] Run run() const { return data_.run(); }
  // Fills in the counts of bytes and datagrams.
  void count(admin::HostCounters& counters) const;
  [[nodiscard]] const config::Keys& keys() const { return data_.keys(); }
  [[nodiscard]] std::vector<admin::KeyStatus> key_statuses() const;

 private:
  net::Endpoint open_endpoint(const Options& options, Address local, size_t buffer_bytes);
  // Whether the datagram is for the caller.
  bool lets_in(Port port, const Datagram& datagram);
  void listen_on(uint32_t ip);
  void warn_of_failed_sends();
  void fit_to_paths();
  void warn_of(const net::Stranger& stranger);
  [[nodiscard]] uint64_t overflows() const;

  GroupId group_;
  Address local_;
  net::Endpoint data_;
  net::Endpoint control_;
  reader::Thread reader_;  // For `data_`.
  bool may_share_;
  Instant weighed_;            // When share_reading last looked,
  Duration had_worked_{};      // and the processor time of both threads by then.
  int weighings_against_ = 0;  // In a row, that spoke against the present way of reading.
  bool deep_buffer_;
  net::Recent<std::pair<Run, bool>, Address> clients_;
  std::vector<Address> peers_;
  size_t datagram_bytes_ = kMaxDatagramBytes;
  uint64_t path_changes_ = 0;
  std::optional<Later> later_;
  bool bound_ = true;
  bool keeps_errors_ = false;
  std::optional<uint32_t> refused_ip_;
  uint64_t failed_sends_ = 0;
  Instant failure_warning_due_;
  Instant warning_due_;
  std::optional<FaultFilter> faults_;
  uint64_t faulted_ = 0;
  uint64_t flushed_bytes_ = 0;
  uint64_t leader_bytes_ = 0;
  uint64_t overflow_offset_ = 0;  // Added to the sockets' own counts, modulo 2^64.
};

}  // namespace tessera::server
