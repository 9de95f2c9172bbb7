// `write_seeds CORPUS SAMPLES` gives each fuzzer valid inputs to start from. SAMPLES is a folder of
// Parquet files, and may be absent.
#include <filesystem>
#include <iostream>
#include <ranges>

#include "base/bytes.h"
#include "base/file.h"
#include "fill/peer/message.h"
#include "fill/peer/site/note.h"
#include "format/excerpt.h"
#include "format/format_testing.h"
#include "format/outline.h"
#include "format/parquet/layout.h"
#include "host/wire/frames.h"
#include "mirror/store/pin_set.h"
#include "net/site_wire.h"
#include "net/wire.h"
#include "origin/catalog/messages.h"
#include "origin/fleet/fleet_wire.h"
#include "publish/input/staged_file.h"

namespace lacuna::format {
namespace {

constexpr size_t kSeedBytesMax = 16'384;

class Seeds {
 public:
  explicit Seeds(Path corpus) : corpus_(std::move(corpus)) {}

  void AddParquet(const UnsealedTestFile& file) const {
    Add("parquet", file.bytes);
    const FooterPtr footer = SealTestFile(file).footer;
    Add("footer", footer->file_metadata_thrift());
    std::vector<std::string> names = {"absent"};
    for (const FileColumn& column : footer->columns()) names.push_back(column.name);
    const std::string excerpt = CutExcerpt(footer, names)->excerpt_bytes();
    Add("excerpt", excerpt.substr(0, excerpt.size() - sizeof(uint64_t)));
    names.resize(names.size() / 2);
    Add("proof", FooterParts(*footer).Prove(names));
  }

  void AddSamples(const Path& folder) const {
    std::error_code absent;
    for (const auto& entry : std::filesystem::directory_iterator(folder, absent)) {
      if (entry.path().extension() != ".parquet") continue;
      UnsealedTestFile file{PosixFileSystem().ReadFile(entry.path()).value()};
      const std::string tail = ReadTail(ByteSource::Of(file.bytes)).value();
      file.facts.columns.resize(ParseLayout(tail).value().columns.size());
      AddParquet(file);
    }
  }

  void AddSeal() const {
    UnsealedTestFile file = MakeUnsealedTestFile();
    file.facts.bounds[0][1] = {-0.5, 1e9};
    file.facts.bounds[1][2] = {"abc", "abd"};
    const FooterPtr footer = SealTestFile(file).footer;
    const std::string_view seal = ParseLayout(footer->bytes()).value().seal.value();
    ByteWriter parts;
    for (const auto part : std::views::split(seal, ':') | std::views::drop(1)) {
      parts.String(Base64Decode({part.begin(), part.end()}).value());
    }
    Add("seal", parts.view());
  }

  // Two levels of each kind of page, linked as pages_fuzzer.cc expects.
  void AddPages() const {
    const FileEntry a = DescribeFile("a", *MakeTestFile().footer, {{{0, "c0", "BIGINT", 1}}}, 1,
                                     {{{{"day", "1"}, {}}}});
    const auto child = [](std::string key, uint8_t place) {
      return Page::Child{std::move(key), {{place}}};
    };
    ByteWriter pages;
    for (const PagePtr& page :
         {Page::Make(std::vector<Page::File>{{0, a}}),
          Page::Make(std::vector<Page::File>{{1, {"c"}}}),
          Page::Make(std::vector<Page::Name>{{"a", a.id, 0}, {"b", {}, 1, "c"}}),
          Page::Make(std::vector<Page::Name>{{"c", {}, 1}}),
          Page::Make(Page::Kind::kFiles, 1, {child(FileKey(0, "a"), 0), child(FileKey(1, "c"), 1)}),
          Page::Make(Page::Kind::kNames, 1, {child("a", 2), child("c", 3)})}) {
      pages.String(page->bytes());
    }
    Add("pages", pages.view());
  }

  void AddVersion() const {
    const Root root = TestTable().Append(MakeTestFile());
    const Token token = root.token();
    Add("root", root.Encode());
    Add("token", token.ToString());
    Add("token", "date=2027-01-05/café.parquet");

    std::string items;
    net::AppendMetadataItem(items, {net::ItemState::kHere, net::Compress(root.Encode())});
    const net::Version version{token};
    for (const std::string& message :
         {items, net::EncodeBlobs({{net::BlobKind::kFile, token.root}}),
          net::EncodeRanges({{token.root, 4, 100}}), net::EncodePresence(std::vector<bool>(11)),
          net::EncodeError({Code::kStale, Reason::Named("expired"), "gone"}),
          net::PathOf(net::Call::kGetFile, "ticks", token.root),
          net::Encode(net::HeadRequest{token}), net::Encode(net::HeadReply{version}),
          net::Encode(net::HistoryReply{{version}}), net::Encode(net::TableList{{version}}),
          net::Encode(net::CommitRequest{token, "id"}), net::Encode(net::CommitReply{version}),
          net::Encode(net::HistoryRequest{3}), net::Encode(net::ExpireRequest{}),
          net::Encode(net::ExpireReply{{1}}), net::Encode(net::KeepRequest{}),
          net::Encode(net::Membership{{{"a:1"}}}), net::Encode(net::ClusterStatus{3, {{"a:1"}}})}) {
      Add("wire", message);
    }
  }

  void AddPeerMessages() const {
    using namespace fill::peer;
    std::string all;
    for (const Message& message : std::vector<Message>{
             Hello{1, "rack"}, Want{1, "ticks"}, List{1, {Digest()}}, Request{1, 2}, Done{1},
             AskList{1}, Offer{1, {0, 1, 5}}, Data{1, 2, 3, "abc"}, Decline{1, 2}, Closed{1}}) {
      AppendMessage(all, message);
    }
    Add("peer", all);
    Add("peer",
        net::EncodeAnnouncement({.self = {2, {"10.0.0.1", 1}}, .site = "rack", .keys = {3}}));
    Add("peer", net::EncodeIntroduction({.rank = 5, .contacts = {{1, {"host-1", 1}}}}));
  }

  void AddSiteMessages() const {
    using namespace fill::peer::site;
    const net::Contact host{2, {"10.0.0.1", 1}};
    for (const Note& note : std::vector<Note>{
             {Ask{.from = host, .keys = {3, 4}, .claimable = 2, .gone = {6}}, true, 8, {9}},
             {Answer{.sources = {host}, .findings = {{Finding::State::kHeld, 1}}}},
             {Tell{.from = host, .keys = {2}}},
             {Signal::kLeaving}}) {
      Add("peer", EncodeNote(note));
    }
    Add("peer",
        net::EncodeSiteCall({.self = host, .label = "rack", .seats = 2, .keepers = {{1, host}}}));
    Add("peer", net::EncodeSeating({.self = host, .routes = {host}, .seats = {{}, {}}}));
  }

  void AddTierMessages() const {
    using namespace origin;
    const TableState state{.head = 3, .retention = {1, 2, {1}, {1}}};
    const Roster roster{{{"a:1", {}}}};
    for (const std::string& message :
         {net::ToJson(LedgerReply{"i", true, {roster, {{"ticks", state}}}}), net::ToJson(roster),
          net::ToJson(state), net::ToJson(Record()), net::ToJson(RecordsRequest()),
          net::ToJson(RecordsReply{{Record()}}), net::ToJson(Mark()),
          net::ToJson(HoldRequest{"ticks", {net::BlobId()}}), net::ToJson(HoldReply{"i", {true}}),
          net::ToJson(StandingRequest())}) {
      Add("tier", message);
    }
  }

  void AddRequests() const {
    using host::FrameKind;
    const std::string json = R"({"sql":"SELECT ?","at":["t@1"],"progress":true,"max_rows":4,)"
                             R"("fetch_limit":"1.5 GiB","params":[1.5,["a",null]]})";
    Add("host", json);
    Add("postgres",
        R"(BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL a.b TO 'c''d'; /* e */ WITH f AS (SELECT $$;$$))"
        " SELECT pg_catalog.format_type($1, version()), 'g'::regclass FROM pg_class; SHOW a.b");
    Add("postgres", R"(={1.5e3, "2", NULL})");
    Add("host", host::FrameHead(FrameKind::kRequest, json.size()) + json +
                    host::FrameHead(FrameKind::kTable, 1) + "t" +
                    host::FrameHead(FrameKind::kParams, 0));
    for (const std::string start : {"POST /v1/query HTTP/1.1\r\n", "HTTP/1.1 200 OK\r\n"}) {
      Add("http", std::format("{0}Content-Length: 2\r\n\r\nab{0}Transfer-Encoding: chunked\r\n\r\n"
                              "3\r\nabc\r\n0\r\n\r\n",
                              start));
    }
    for (const char* text : {"1.5 TiB", "1h30m",
                             "* host disk_budget=5G # all\no origin [::1]:7\nh read=a,b\n"
                             "c catalog 10.0.0.1\np publisher\ng host g site=\"a b\"\n"}) {
      Add("text", text);
    }
  }

  void AddLakeFiles() const {
    using namespace std::string_literals;
    const auto counted = [](const std::string& bytes) {
      ByteWriter out;
      out.Varint(bytes.size() * 2);
      return out.Take() + bytes;
    };
    const std::string schema =
        R"({"type":"record","fields":[{"name":"a","type":["null","long","string"]},)"
        R"({"name":"b","type":{"type":"map","values":{"type":"array","items":"float"}}}]})";
    const std::string marker(16, 'm');
    Add("lake", "aObj\1\2" + counted("avro.schema") + counted(schema) + "\0"s + marker + "\2" +
                    counted("\2\6\2\2k\2four\0\0"s) + marker);

    ByteWriter rows;
    rows.U8('r');
    rows.U16(2);
    for (const uint32_t word : {1'681'511'377, 1, 0, 0, 12'346, 1, 1 << 16, 16, (7 << 16) + 3}) {
      rows.U32(word);
    }
    Add("lake", rows.view());
    Add("lake", "c\2\0\0\0\0\x24"s + std::string(rows.view().substr(3)) + "CRC!");
    Add("lake",
        "sv1\n"
        R"({"path":"file:/lake/k=v/a=%20/b.parquet","size":9,"action":"add"})");
    Add("lake", "n/t/metadata/00001-2-0f8fad5b-d9cb-469f-a165-70867728950e.parquet");

    Add("lake", "v\5\1\1\0\1k\2\1\0\0\6\3\1\0\2\14\7"s);  // {"k":[7]}
  }

  void AddLocalRecords() const {
    using publish::StagedListEncoder;
    const publish::StagedFile file{
        .entry = DescribeFile("a", *MakeTestFile().footer, {{{0, "c0", "BIGINT", 1}}}, 1, {}),
        .schema = publish::SchemaPool().Intern({{"c0", "BIGINT"}})};
    Add("staged", StagedListEncoder::Begin("ticks") + StagedListEncoder().Add(file) +
                      StagedListEncoder::End());

    ByteWriter floor;
    floor.U64(1);
    floor.U64(1000);
    floor.Varint(1);
    floor.String("ticks");
    floor.U64(42);
    floor.Hash({});
    floor.String("uuid");
    floor.U64(0);
    Add("floor", floor.view());

    const mirror::PinRecord record = {"tag", {{{"ticks", 42, {}}, {{{"quotes", 7}}}}}};
    Add("pins", mirror::EncodePins({{"study", {{1, 100}, 0, {record}, {3, 5}}}}));

    ByteWriter presence;
    presence.String("\xff");
    presence.String("\x02heat");
    presence.Raw("a prefix\x01\x02\x01");
    Add("presence", presence.view());
  }

  void AddFleet() const {
    const net::HostSummary summary{.release = "0.2.0",
                                   .site = "london",
                                   .refusals = {{"over_budget", 2}},
                                   .versions = {{"ticks", 1, 5, 120}}};
    Add("fleet", net::EncodeSummary(summary));
    const auto host = std::make_shared<const origin::Sighting>("desk", Deadline(), summary);
    Add("fleet", origin::EncodeNews({.hosts = {host}, .publishes = {{"ticks", 2}}}, Deadline()));
  }

 private:
  void Add(const std::string& fuzzer, std::string_view input) const {
    if (input.size() > kSeedBytesMax) return;
    std::filesystem::create_directories(corpus_ / fuzzer);
    LACUNA_CHECK(PosixFileSystem().WriteFile(corpus_ / fuzzer / Sha256(input).Hex(), input).ok());
  }

  Path corpus_;
};

}  // namespace
}  // namespace lacuna::format

int main(int argc, char** argv) {
  using namespace lacuna::format;
  if (argc != 3) {
    std::cerr << "usage: write_seeds CORPUS SAMPLES\n";
    return 2;
  }
  const Seeds seeds(argv[1]);
  seeds.AddParquet(MakeUnsealedTestFile({.rows_per_row_group = 2}));
  seeds.AddParquet(
      MakeUnsealedTestFile({.rows_per_row_group = 2}, {.dictionary = true, .gap = "gap"}));
  seeds.AddSamples(argv[2]);
  seeds.AddSeal();
  seeds.AddPages();
  seeds.AddVersion();
  seeds.AddPeerMessages();
  seeds.AddSiteMessages();
  seeds.AddTierMessages();
  seeds.AddFleet();
  seeds.AddRequests();
  seeds.AddLakeFiles();
  seeds.AddLocalRecords();
}
