// Certificates, from issue to revocation, as the nodes that use them see it.
#include "net/tls/authority.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/result_testing.h"
#include "net/http/client.h"
#include "net/net_testing.h"

namespace lacuna::net {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class AuthorityTest : public testing::Test {
 protected:
  static std::unique_ptr<HttpServer> ServeGrants(std::shared_ptr<TlsContext> tls) {
    // As a daemon does, make the logger before any thread. spdlog is not instrumented, so
    // ThreadSanitizer can't see the guard that orders its first use by two threads.
    spdlog::default_logger();
    return *HttpServer::Start(LoopbackOptions(std::move(tls)), [](BlockingExchange& exchange) {
      static_cast<void>(exchange.Respond({.body = exchange.peer()->read_tables.at(0)}));
    });
  }

  Result<Response> CallAs(std::shared_ptr<TlsContext> tls) const {
    return HttpClient({.tls = std::move(tls)}).Call(AddressOf(*server_), {});
  }

  void HandOutRevocations(const std::string& name) const {
    fs::copy_file(issuer_.authority().revocation_list(),
                  issuer_.BundleOf(name) / kRevocationFileName,
                  fs::copy_options::overwrite_existing);
  }

  TestAuthority issuer_;
  std::shared_ptr<TlsContext> host_ = issuer_.Issue(Role::kHost, "host");
  std::unique_ptr<HttpServer> server_ = ServeGrants(issuer_.Issue(Role::kOrigin, "origin"));
};

TEST_F(AuthorityTest, CertificateCarriesRoleNameAndGrants) {
  const Identity identity{Role::kPublisher, std::string(200, 'n'), {"quotes"}, {"trades"}};
  const Identity read = issuer_.Issue(identity)->identity();
  EXPECT_EQ(read, identity);
  EXPECT_TRUE(read.MayRead("quotes") && read.MayRead("trades") && read.MayPublish("trades"));
  EXPECT_FALSE(read.MayPublish("quotes") || read.MayRead("trades2"));
  EXPECT_FALSE(host_->identity().MayPublish("trades"));
  EXPECT_EQ(fs::status(issuer_.BundleOf("host") / "key.pem").permissions(),
            static_cast<fs::perms>(0600));
}

TEST_F(AuthorityTest, RefusesRequestsThatWouldWidenACertificate) {
  for (const CertificateRequest& request : std::vector<CertificateRequest>{
           {.identity = {Role::kHost, "h", {}, {"*"}}},
           {.identity = {Role::kHost, "h", {"a,URI:lacuna:v1:role:origin"}}},
           {.identity = {Role::kHost, "../h"}},
           {.identity = {Role::kHost, "h"}, .addresses = {"a,DNS:b"}},
           {.identity = {Role::kHost, "h"}, .addresses = {"Catalog-Peer.Lacuna.invalid"}},
           {.identity = {Role::kHost, "h"}, .addresses = {"*.lacuna.invalid"}},
           {.identity = {Role::kHost, "h"}, .lifetime = 0s}}) {
    EXPECT_EQ(issuer_.authority().Issue(request, issuer_.BundleOf("h")).error().code,
              Code::kInvalid);
  }
  EXPECT_FALSE(fs::exists(issuer_.BundleOf("h")));
}

TEST_F(AuthorityTest, NeverOverwritesAnAuthorityOrAnothersBundle) {
  const Path folder = issuer_.authority().revocation_list().parent_path();
  EXPECT_EQ(Authority::Create(folder).error().code, Code::kConflict);
  fs::remove(folder / "ca.pem");
  EXPECT_EQ(Authority::OpenOrCreate(folder).error().code, Code::kConflict);
  const TestAuthority other;
  EXPECT_EQ(other.authority().Issue({host_->identity()}, issuer_.BundleOf("host")).error().reason,
            Reason::kOtherAuthority);
}

TEST_F(AuthorityTest, OnlyAnOriginOfTheSameAuthorityIsBelieved) {
  EXPECT_OK(CallAs(host_));
  server_ = ServeGrants(issuer_.Issue(Role::kHost, "pretender"));
  EXPECT_EQ(CallAs(host_).error().reason, Reason::kWrongRole);
  const TestAuthority other;
  server_ = ServeGrants(other.Issue(Role::kOrigin, "stranger"));
  EXPECT_EQ(CallAs(host_).error().reason, Reason::kBadCertificate);
  EXPECT_EQ(server_->stats().requests, 0);
}

TEST_F(AuthorityTest, ServerRefusesStrangersAndPlainText) {
  const TestAuthority other;
  other.Issue(Role::kHost, "stranger");
  const Path bundle = other.BundleOf("stranger");
  FileSystem& files = PosixFileSystem();
  ASSERT_OK(files.WriteFile(
      bundle / "ca.pem",
      *files.ReadFile(bundle / "ca.pem") + *files.ReadFile(issuer_.BundleOf("host") / "ca.pem")));
  const auto trusting =
      TlsContext::Load({bundle / "ca.pem", bundle / "cert.pem", bundle / "key.pem"});
  EXPECT_EQ(CallAs(*trusting).error().reason, Reason::kCertificateRefused);
  EXPECT_FALSE(CallAs(nullptr).ok());
  EXPECT_EQ(server_->stats().requests, 0);
}

TEST_F(AuthorityTest, RevocationEndsOpenConnectionsAndCannotBeUndone) {
  HttpClient client({.tls = host_});
  ASSERT_OK(client.Call(AddressOf(*server_), {}));
  EXPECT_EQ(issuer_.authority().Revoke("host")->size(), 1);
  HandOutRevocations("origin");
  EXPECT_TRUE(Eventually([&] { return !client.Call(AddressOf(*server_), {}).ok(); }));
  EXPECT_EQ(CallAs(host_).error().code, Code::kDenied);
  EXPECT_OK(CallAs(issuer_.Issue(Role::kHost, "innocent")));

  fs::copy_file(issuer_.BundleOf("host") / kRevocationFileName,
                issuer_.BundleOf("origin") / kRevocationFileName,
                fs::copy_options::overwrite_existing);
  SleepFor(1200ms, {});
  EXPECT_FALSE(CallAs(host_).ok());
}

TEST_F(AuthorityTest, RenewalNeedsNoRestartAndAHalfCopiedOneDoesNoHarm) {
  issuer_.Issue({Role::kHost, "host", {"renewed"}});
  EXPECT_TRUE(Eventually([&] { return CallAs(host_)->body == "renewed"; }));
  ASSERT_OK(PosixFileSystem().WriteFile(issuer_.BundleOf("host") / "cert.pem", "-----BEGIN"));
  SleepFor(1200ms, {});
  EXPECT_EQ(CallAs(host_)->body, "renewed");
}

TEST_F(AuthorityTest, ExpiryEndsOpenConnections) {
  const auto files = issuer_.authority().Issue({.identity = host_->identity(), .lifetime = 3s},
                                               issuer_.BundleOf("brief"));
  HttpClient client({.tls = *TlsContext::Load(*files)});
  ASSERT_OK(client.Call(AddressOf(*server_), {}));
  EXPECT_TRUE(Eventually([&] { return !client.Call(AddressOf(*server_), {}).ok(); }));
  // A host still starts, for the sake of its pins, but nobody accepts it.
  HttpClient restarted({.tls = TlsContext::Load(*files).value()});
  EXPECT_FALSE(restarted.Call(AddressOf(*server_), {}).ok());
}

TEST_F(AuthorityTest, OnlyAHostStartsWithAnExpiredCertificate) {
  const auto files = issuer_.authority().Issue(
      {.identity = {.role = Role::kPublisher, .name = "late"}, .lifetime = 1s},
      issuer_.BundleOf("late"));
  EXPECT_TRUE(Eventually([&] { return !TlsContext::Load(*files).ok(); }));
  EXPECT_NE(TlsContext::Load(*files).error().message.find("expired"), std::string::npos);
}

TEST_F(AuthorityTest, LoadNamesTheFileThatIsWrong) {
  const Path host = issuer_.BundleOf("host");
  const Path wrong_key = issuer_.BundleOf("origin") / "key.pem";
  EXPECT_TRUE(TlsContext::Load({host / "ca.pem", host / "cert.pem", wrong_key})
                  .error()
                  .message.starts_with(wrong_key.string()));
  fs::copy_file(TestAuthority().authority().revocation_list(), host / kRevocationFileName,
                fs::copy_options::overwrite_existing);
  EXPECT_TRUE(TlsContext::Load({host / "ca.pem", host / "cert.pem", host / "key.pem"})
                  .error()
                  .message.starts_with((host / kRevocationFileName).string()));
}

}  // namespace
}  // namespace lacuna::net
