#include "tessera/host/config/tokens.h"

#include <gtest/gtest.h>

#include <fstream>

#include "host/config/scratch.h"
#include "tessera/host/config/error.h"

namespace tessera::config {
namespace {

class TokenFile : public testing::Test {
 protected:
  TokenFile() { create_tokens(scratch_.path()); }
  void write(const std::string& text) const { std::ofstream(scratch_ / "sale.token") << text; }
  std::vector<Token> read(const std::string& text) const {
    write(text);
    return load_tokens(scratch_.path(), Holder::kSale);
  }

  Scratch scratch_;
  const std::string ours_ = "tessera_sale_" + std::string(32, 'a');
  const std::string own_ = std::string(40, 'b') + "==";
};

TEST_F(TokenFile, ReadsPlainAndNamedLinesAsAnEditorSavesThem) {
  const std::vector<Token> expected{{"scraper", own_, 0b1001}, {"sale.token:4", ours_}};
  EXPECT_EQ(read("\xef\xbb\xbfname=scraper\tscopes=metrics,read token=" + own_ + " # Ops\r\n#" +
                 own_ + "\r\n\r\n\xef\xbb\xbf" + ours_),
            expected);
}

TEST_F(TokenFile, RefusesWhatMightGiveMoreThanWasMeant) {
  for (const std::string& line :
       {"name=a token=" + own_, "name=a scopes= token=" + own_, "name=a scopes=raed token=" + own_,
        "name=a scopes=archive token=" + own_, "name=a scopes=read " + own_, "a read " + own_,
        own_ + "\nname=a scopes=read token=" + own_, std::string(50, '\0'), std::string("# None"),
        own_ + " scope=read,sell,refund,metrics", own_ + "\xc2\xa0",
        "name=a scopes=read token='" + own_ + "'", std::string("name=a scopes=read token=short")}) {
    EXPECT_THROW(read(line + "\n"), Error) << line;
  }
}

TEST_F(TokenFile, NoFirstPartOfALineIsTaken) {
  TokenWatch watch(scratch_.path(), Holder::kSale);
  const std::vector<Token> before = watch.tokens();
  for (const std::string& line : {ours_, "name=" + own_ + " scopes=read token=" + own_ + "\n"}) {
    for (size_t size = 0; size < line.size(); ++size) {
      write(line.substr(0, size));
      watch.refresh();
      watch.refresh();
      EXPECT_EQ(watch.tokens(), before) << size;
      EXPECT_NE(watch.problem(), "");
    }
  }
  write(own_);
  EXPECT_FALSE(watch.refresh());
  EXPECT_TRUE(watch.refresh());
  EXPECT_EQ(watch.tokens().at(0).secret, own_);
}

}  // namespace
}  // namespace tessera::config
