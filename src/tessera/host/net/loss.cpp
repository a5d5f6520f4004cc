#include "tessera/host/net/loss.h"

#include <algorithm>

#include "tessera/host/net/socket.h"

namespace tessera::net {

LossModel::LossModel(const Loss& loss) : loss_(loss), random_(loss.seed) {}

bool LossModel::chance(double probability) {
  return probability > 0 && static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
}

bool LossModel::lost_for_all() { return chance(loss_.shared); }

int LossModel::copies_for(Address receiver) {
  if (loss_.rate >= 1) return 0;
  if (loss_.burst <= 1) {
    if (chance(loss_.rate)) return 0;
  } else if (loss_.rate > 0) {
    // A two-state chain whose long-run share of losses is the rate.
    const double stay = std::max(1 - 1 / loss_.burst, loss_.rate);
    const double enter = loss_.rate * (1 - stay) / (1 - loss_.rate);
    bool& in_burst = in_burst_[key_of(receiver)];
    in_burst = chance(in_burst ? stay : enter);
    if (in_burst) return 0;
  }
  return chance(loss_.duplicate) ? 2 : 1;
}

}  // namespace tessera::net
