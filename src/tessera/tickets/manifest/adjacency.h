// Which of a row's single seats adjoin, as far as their numbering shows. The labels are in the
// file's order, and each place that is returned is that of the first seat after a break.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace tessera::manifest {

// Where seats that go in twos change between odd and even, as in 1 3 2 4 or 2 4 6 7 9. The two
// sides may lie at opposite walls. They meet only where the numbers start, as in 5 3 1 2 4.
std::vector<size_t> find_changes_of_side(std::span<const std::string> labels);
// Where seats were left out, among labels that have no change of side.
std::vector<size_t> find_gaps(std::span<const std::string> labels, bool row_has_ones);
// Whether any two in a row are one apart. Beside a change of side, a centre does not count.
bool counts_in_ones(std::span<const std::string> labels, bool is_side);

}  // namespace tessera::manifest
