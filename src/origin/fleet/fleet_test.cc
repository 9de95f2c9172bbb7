#include "origin/fleet/fleet.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <prometheus/text_serializer.h>

#include "base/bytes.h"
#include "origin/fleet/fleet_metrics.h"
#include "origin/fleet/symptoms.h"

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

net::Identity HostNamed(std::string name, std::string grant = "*") {
  return {net::Role::kHost, std::move(name), {std::move(grant)}};
}

net::HostSummary Healthy(std::string site = "", std::vector<net::VersionRead> versions = {}) {
  return {.release = LACUNA_VERSION,
          .site = std::move(site),
          .certificate_expires_s = uint64_t{1} << 40,
          .disk_free_bytes = uint64_t{1} << 40,
          .versions = std::move(versions)};
}

std::string Packed(const net::HostSummary& summary) {
  return Base64Encode(net::EncodeSummary(summary));
}

PublishNote PublishOf(std::string table, uint64_t number) {
  return {std::move(table), number, WallMicros() / 1000, "append", "loader", 1500};
}

class FleetTest : public testing::Test {
 protected:
  // Returns how many hosts came.
  size_t Pull(Fleet& to, const Fleet& from, FleetCursor& cursor) const {
    size_t hosts = 0;
    for (FleetNews news{.more = true}; news.more; cursor = news.next) {
      news = DecodeNews(EncodeNews(from.NewsAfter(cursor), now_), now_).value();
      EXPECT_LE(news.hosts.size(), Fleet::kNewsHostsMax);
      hosts += news.hosts.size();
      to.Merge(news);
    }
    return hosts;
  }

  std::vector<std::string_view> SymptomsOfFirst() const {
    return Examination{ParseRelease(LACUNA_VERSION), now_}.SymptomsOf(*a_.Hosts().at(0));
  }

  Deadline now_ = Clock::now();
  const std::function<Deadline()> clock_ = [this] { return now_; };
  Fleet a_{"a:1", clock_};
  Fleet b_{"b:1", clock_};
};

TEST_F(FleetTest, TransientHostsShareACertificateAndAreNeverListedAsSilent) {
  a_.Hear(HostNamed("worker"));
  for (const char* instance : {"1", "2"}) {
    net::HostSummary summary = Healthy();
    summary.instance = instance;
    a_.Hear(HostNamed("worker"), Packed(summary));
    a_.Hear(HostNamed("worker"));
  }
  a_.Hear(HostNamed("desk"), Packed(Healthy()));
  FleetCursor cursor;
  EXPECT_EQ(Pull(b_, a_, cursor), 3);
  now_ += 4min;
  for (Fleet* fleet : {&a_, &b_}) {
    ASSERT_EQ(fleet->Hosts().size(), 1);
    fleet->Forget();
    EXPECT_EQ(fleet->NewsAfter({}).hosts.size(), 1);
  }
  EXPECT_THAT(SymptomsOfFirst(), ElementsAre("silent"));
}

TEST_F(FleetTest, OriginsPassOnOnlyWhatIsNewAndARestartedOneGetsEverything) {
  for (int i = 0; i < 40'000; ++i) a_.Hear(HostNamed(std::to_string(i)), Packed(Healthy()));
  FleetCursor b_at_a;
  FleetCursor a_at_b;
  EXPECT_EQ(Pull(a_, b_, a_at_b), 0);
  EXPECT_EQ(Pull(b_, a_, b_at_a), 40'000);
  EXPECT_EQ(Pull(a_, b_, a_at_b), 0);

  now_ += 20s;
  b_.Hear(HostNamed("7"), Packed(Healthy("moved")));
  EXPECT_EQ(Pull(a_, b_, a_at_b), 1);
  EXPECT_EQ(Pull(b_, a_, b_at_a), 0);
  EXPECT_EQ(a_.Hosts().at(7)->summary->site, "moved");

  Fleet restarted("a:1", clock_);
  FleetCursor afresh;
  EXPECT_EQ(Pull(restarted, b_, afresh), 40'000);
  restarted.Hear(HostNamed("new"), Packed(Healthy()));
  Pull(b_, restarted, b_at_a);
  EXPECT_EQ(b_.Hosts().size(), 40'001);
}

TEST_F(FleetTest, AnOlderSummaryNeverReplacesANewerOne) {
  b_.Hear(HostNamed("desk"), Packed(Healthy("old")));
  now_ += 20s;
  a_.Hear(HostNamed("desk"), Packed(Healthy("new")));
  FleetCursor cursor;
  Pull(a_, b_, cursor);
  EXPECT_EQ(a_.Hosts().at(0)->summary->site, "new");
}

TEST_F(FleetTest, AHostIsOutdatedWithoutASummaryThenSilentThenForgotten) {
  a_.Hear({net::Role::kPublisher, "loader"}, Packed(Healthy()));
  a_.Hear(HostNamed("desk"));
  EXPECT_THAT(SymptomsOfFirst(), ElementsAre("outdated"));
  a_.Hear(HostNamed("desk"), Packed(Healthy()));
  now_ += 1min;
  a_.Hear(HostNamed("desk"));
  EXPECT_THAT(SymptomsOfFirst(), IsEmpty());
  now_ += 3min;
  EXPECT_THAT(SymptomsOfFirst(), ElementsAre("silent"));

  a_.NotePublish(PublishOf("t", 1));
  a_.Hear(HostNamed("desk"), Packed(Healthy("", {{"t", 1, 0, 5}})));
  now_ += Fleet::kRemembrance;
  a_.Forget();
  EXPECT_THAT(a_.Hosts(), IsEmpty());
  a_.Hear(HostNamed("next"), Packed(Healthy()));
  EXPECT_THAT(a_.Publishes().publishes.at(0).sites, IsEmpty());
}

TEST_F(FleetTest, EachSymptomHasItsCause) {
  const auto with = [&](auto field, auto value) {
    net::HostSummary summary = Healthy();
    summary.*field = value;
    a_.Hear(HostNamed("desk"), Packed(summary));
    return SymptomsOfFirst();
  };
  using Summary = net::HostSummary;
  EXPECT_THAT(with(&Summary::stale, 1U), ElementsAre("stale"));
  EXPECT_THAT(with(&Summary::missing, 1U), ElementsAre("missing"));
  EXPECT_THAT(with(&Summary::delay_p50_ms, 1000U), ElementsAre("slow"));
  EXPECT_THAT(with(&Summary::wait_p50_ms, 60'000U), IsEmpty());
  EXPECT_THAT(with(&Summary::disk_free_bytes, 1000U), ElementsAre("full"));
  EXPECT_THAT(with(&Summary::refusals, std::vector<net::RefusalCount>{{"over_budget", 1}}),
              ElementsAre("full"));
  EXPECT_THAT(with(&Summary::damaged, true), ElementsAre("damaged"));
  EXPECT_THAT(with(&Summary::release, "0.0.9"), ElementsAre("outdated"));
  EXPECT_THAT(with(&Summary::release, "10.0.0"), IsEmpty());
  EXPECT_THAT(with(&Summary::certificate_expires_s, (WallMicros() / 1'000'000) + 86'400),
              ElementsAre("expiring"));
}

TEST_F(FleetTest, WaitsAreBySiteAndARefusalIsEndless) {
  a_.NotePublish(PublishOf("t", 1));
  FleetCursor cursor;
  Pull(b_, a_, cursor);
  for (uint32_t i = 1; i <= 200; ++i) {
    const uint32_t far_ms = i > 197 ? net::kRefusedMs : 10 * i;
    a_.Hear(HostNamed(std::format("near{}", i)), Packed(Healthy("near", {{"t", 1, 0, i}})));
    a_.Hear(HostNamed(std::format("far{}", i)), Packed(Healthy("far", {{"t", 1, 0, far_ms}})));
  }
  a_.Hear(HostNamed("near1"), Packed(Healthy("near", {{"t", 1, 0, 1}})));
  a_.Hear(HostNamed("outsider", "other"), Packed(Healthy("near", {{"t", 1, 0, 9999}})));
  Pull(b_, a_, cursor);
  a_.NotePublish(PublishOf("t", 2));
  EXPECT_EQ(net::ToJson(b_.Publishes().publishes.at(0).sites),
            R"([{"hosts":200,"p50_ms":1000,"p99_ms":null,"refused":3,"site":"far"},)"
            R"({"hosts":200,"p50_ms":100,"p99_ms":198,"refused":0,"site":"near"}])");
  const std::string page = prometheus::TextSerializer().Serialize(FleetMetrics(a_).Collect());
  EXPECT_THAT(page, HasSubstr(R"(wait_seconds{table="t",site="far",quantile="0.99"} +Inf)"));
  EXPECT_THAT(page, HasSubstr(R"(wait_seconds{table="t",site="near",quantile="0.5"} 0.1)"));
}

TEST_F(FleetTest, ABusyTableAndManySitesStayWithinBounds) {
  a_.NotePublish(PublishOf("hourly", 1));
  for (uint64_t number = 1; number <= 500; ++number) a_.NotePublish(PublishOf("busy", number));
  for (int i = 0; i < 1'000; ++i) {
    a_.Hear(HostNamed(std::to_string(i)),
            Packed(Healthy(i < 2 ? "z" : std::to_string(i), {{"hourly", 1, 0, 5}})));
  }
  const std::vector<PublishWaits> publishes = a_.Publishes().publishes;
  ASSERT_EQ(publishes.size(), Fleet::kPublishesMax);
  EXPECT_EQ(publishes.front().publish.number, 500);
  EXPECT_EQ(publishes.back().publish.table, "hourly");
  EXPECT_EQ(publishes.back().sites.size(), SiteNames::kSitesMax + 1);
  EXPECT_EQ(publishes.back().sites.back().site, "z");
}

TEST_F(FleetTest, AnOriginThatAPublishWentRoundKnowsItForAWhile) {
  PublishNote note = PublishOf("t", 1);
  note.slow = {"b:1"};
  a_.NotePublish(note);
  FleetCursor cursor;
  Pull(b_, a_, cursor);
  EXPECT_FALSE(a_.WasGoneRound());
  EXPECT_TRUE(b_.WasGoneRound());
  now_ += 11min;
  EXPECT_FALSE(b_.WasGoneRound());
}

TEST(Summary, OnlyShortPrintableTextGetsThrough) {
  const auto accepted = [](const net::HostSummary& summary) {
    return net::DecodeSummary(net::EncodeSummary(summary)).ok();
  };
  for (const std::string& text :
       {std::string("a\x1b[2Jb"), std::string("\xff"), std::string(65, 'a'),
        std::string(63, 'a') + "é", std::string(64, '\n')}) {
    EXPECT_FALSE(accepted(Healthy(text)));
    EXPECT_TRUE(accepted(Healthy(net::SummaryText(text))));
  }
  EXPECT_FALSE(accepted(Healthy("", {{"no table", 1}})));
  const net::VersionRead longest{std::string(format::kTableNameBytesMax, 't')};
  net::HostSummary largest = Healthy(std::string(64, 's'), {net::kSummaryVersionsMax, longest});
  largest.refusals.assign(net::kSummaryRefusalsMax, {std::string(64, 'r')});
  EXPECT_EQ(net::DecodeSummary(net::EncodeSummary(largest) + "later").value(), largest);
  largest.versions.push_back(longest);
  EXPECT_FALSE(accepted(largest));
}

}  // namespace
}  // namespace lacuna::origin
