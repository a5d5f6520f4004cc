#include "tessera/tools/workload/built_in.h"

#include "tessera/tools/workload/parse.h"

namespace tessera::workload {
namespace {

constexpr std::string_view kDemo = R"(
name = "demo"
seed = 1
duration_s = 12
users = 1_000_000
clients = 2
mix = { hold_best = 0.65, hold_seats = 0.25, read_availability = 0.08, read_order = 0.02 }
network = { loss = 0.01 }

[inventory]
events = 20
sections = 10
rows = 20
seats_per_row = 25
max_per_buyer = 8
hold_ttl_s = 3
forecast_error = 0.2

[traffic]
shape = [[0, 0.2], [2, 1.0]]
event_zipf = 0.8
section_zipf = 1.0
party_size = [[1, 0.15], [2, 0.5], [3, 0.1], [4, 0.25]]
payload_bytes = [[1000, 1.0]]
repeat_share = 0.01
repeat_after_ms = [10, 5000]

[after_hold]
purchase = 0.6
release = 0.3
abandon = 0.1
think_ms = [50, 1000]
refund_share = 0.02

[[fault]]
at_s = 6
action = "kill"
target = "leader"
group = "busiest"
for_s = 2
)";

constexpr std::string_view kChaos = R"(
name = "chaos"
moves_per_s = 5
duration_s = 60
users = 1_000_000
clients = 8

[inventory]
events = 24
sections = 10
rows = 20
seats_per_row = 25
standing = 500
max_per_buyer = 8
hold_ttl_s = 2
forecast_error = 0.5
replace_at_sold = 0.8

[traffic]
event_zipf = 0.8
section_zipf = 1.0
party_size = [[1, 0.15], [2, 0.5], [3, 0.1], [4, 0.25]]
payload_bytes = [[0, 0.1], [100, 0.3], [1000, 0.59], [16384, 0.01]]
bot_users = 100
bot_share = 0.1
repeat_share = 0.05
repeat_after_ms = [0, 10000]
repeat_altered_share = 0.2
retry_after_ms = 1000
retry_max = 2
client_lifetime_s = 20
client_zipf = 0.5

[mix]
hold_best = 0.5
hold_seats = 0.25
hold_standing = 0.05
read_availability = 0.1
read_order = 0.1

[after_hold]
purchase = 0.3
release = 0.5
abandon = 0.2
think_ms = [10, 2500]
refund_share = 0.1

[network]
loss = 0.01
loss_burst = 2
shared_loss = 0.001
duplicate = 0.005
)";

}  // namespace

Workload demo_workload(std::span<const std::string> overrides) {
  return parse_workload(kDemo, overrides);
}

Workload chaos_workload(std::span<const std::string> overrides) {
  return parse_workload(kChaos, overrides);
}

}  // namespace tessera::workload
