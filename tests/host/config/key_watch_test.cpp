#include "tessera/host/config/key_watch.h"

#include <gtest/gtest.h>

#include <fstream>

#include "host/config/scratch.h"

namespace tessera::config {
namespace {

TEST(KeyWatch, TakesNoFirstPartOfAFileWithTwoKeys) {
  const Scratch scratch;
  save_keys(generate_keys(), scratch.path());
  KeyWatch watch(load_keys(scratch.path(), Holder::kSale));
  const std::string text = key_text(Secret{1}, SecondKey{Secret{2}, /*is_next=*/false});
  for (size_t size = 0; size + 1 < text.size(); ++size) {
    std::ofstream(scratch.path() / "sale.key") << text.substr(0, size);
    EXPECT_FALSE(watch.refresh()) << size;
    EXPECT_NE(watch.problem().find("sale.key must hold"), std::string::npos);
  }
  std::ofstream(scratch.path() / "sale.key") << "\xef\xbb\xbf" << text << "\r\n";
  EXPECT_TRUE(watch.refresh());
  EXPECT_EQ(watch.problem(), "");
  EXPECT_EQ(watch.keys().sale, Secret{1});
  EXPECT_EQ(watch.keys().second[0], (SecondKey{Secret{2}, false}));
  EXPECT_FALSE(watch.keys().operators);
}

}  // namespace
}  // namespace tessera::config
