#include "postgres/login.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <ranges>
#include <sstream>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/text.h"
#include "postgres/wire.h"

namespace lacuna::postgres {
namespace {

constexpr uint32_t kCancelRequest = 80'877'102;
constexpr uint32_t kTlsRequest = 80'877'103;
constexpr uint32_t kKerberosRequest = 80'877'104;
constexpr uint32_t kLoginBytesMax = 10'000;
constexpr int kScramRounds = 4096;
constexpr size_t kHashBytes = 32;

const unsigned char* Unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* Into(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

std::string Hmac(std::string_view key, std::string_view text) {
  std::string code(kHashBytes, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), Unsigned(text), text.size(),
       Into(code), nullptr);
  return code;
}

Result<std::string> Challenge(Connection& connection, int32_t step, std::string_view text) {
  Message(connection.out(), 'R').Int(step).Bytes(text);
  LACUNA_TRY(connection.Flush());
  LACUNA_ASSIGN(Received reply, connection.Read(kLoginBytesMax));
  if (reply.kind != 'p') return Malformed("password message");
  return std::move(reply.body);
}

// SCRAM-SHA-256 (RFC 7677), in which the password never crosses the network.
Status CheckPassword(Connection& connection, const std::string& password) {
  using std::string_view_literals::operator""sv;
  LACUNA_ASSIGN(const std::string first, Challenge(connection, 10, "SCRAM-SHA-256\0\0"sv));
  Reader reader(first);
  const bool is_scram = reader.Text() == "SCRAM-SHA-256";
  const std::string_view hello = reader.Value().value_or("");
  const size_t nonce_at = hello.find(",r=");
  if (!is_scram || (!hello.starts_with("n,,") && !hello.starts_with("y,,")) ||
      nonce_at == std::string_view::npos) {
    return Malformed("SCRAM message");
  }
  const std::string nonce = std::string(hello.substr(nonce_at + 1)) + Base64Encode(RandomBytes(18));
  const std::string salt = RandomBytes(16);
  const std::string challenge =
      std::format("{},s={},i={}", nonce, Base64Encode(salt), kScramRounds);
  LACUNA_ASSIGN(const std::string response, Challenge(connection, 11, challenge));

  std::string salted(kHashBytes, '\0');
  PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), Unsigned(salt),
                    static_cast<int>(salt.size()), kScramRounds, EVP_sha256(), kHashBytes,
                    Into(salted));
  const std::string echo = std::format("c={},{}", Base64Encode(hello.substr(0, 3)), nonce);
  const std::string exchange = std::format("{},{},{}", hello.substr(3), challenge, echo);
  std::string proof = Hmac(salted, "Client Key");
  const std::string signature = Hmac(Sha256(proof).view(), exchange);
  for (size_t i = 0; i < kHashBytes; ++i) proof[i] = static_cast<char>(proof[i] ^ signature[i]);
  const std::string right = std::format("{},p={}", echo, Base64Encode(proof));
  if (response.size() != right.size() ||
      CRYPTO_memcmp(response.data(), right.data(), right.size()) != 0) {
    return SqlError("28P01", "password authentication failed");
  }
  Message(connection.out(), 'R')
      .Int(int32_t{12})
      .Bytes("v=" + Base64Encode(Hmac(Hmac(salted, "Server Key"), exchange)));
  return {};
}

Status Admit(Connection& connection, const Door& door, const std::string& user) {
  if (!connection.is_encrypted())
    return SqlError("28000", "connections over TCP need TLS; set sslmode=verify-full");
  if (connection.has_certificate()) return {};
  if (door.passwords.empty()) return SqlError("28000", "this server needs a client certificate");
  // An unknown user fails just as a wrong password does.
  const auto known = door.passwords.find(user);
  return CheckPassword(connection,
                       known != door.passwords.end() ? known->second : RandomBytes(kHashBytes));
}

// As in "-c lacuna.at=ticks@3 --TimeZone=Asia/Tokyo". A backslash keeps a space.
Status SetOptions(std::string_view options, Settings& settings) {
  std::vector<std::string> words(1);
  for (size_t i = 0; i < options.size(); ++i) {
    if (options[i] == ' ') {
      words.emplace_back();
    } else {
      words.back() += options[options[i] == '\\' && i + 1 < options.size() ? ++i : i];
    }
  }
  for (std::string& word : words) {
    if (word.starts_with("-c") || word.starts_with("--")) word.erase(0, 2);
    if (word.empty()) continue;
    const size_t equals = word.find('=');
    if (equals == std::string::npos) return SqlError("42601", "the option {} has no value", word);
    std::replace(word.begin(), word.begin() + equals, '-', '_');
    LACUNA_TRY(settings.Set(word.substr(0, equals), word.substr(equals + 1)));
  }
  return {};
}

Result<Login> Start(Connection& connection, const Door* door, uint32_t version, Reader& fields,
                    const Settings& settings) {
  if (version >> 16 != 3)
    return SqlError("0A000", "this server speaks only version 3 of the protocol");
  Login login{.settings = settings};
  std::vector<std::string_view> extensions;
  for (std::string_view name = fields.Text(); !name.empty(); name = fields.Text()) {
    const std::string_view value = fields.Text();
    if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else {
      LACUNA_TRY(name == "options" ? SetOptions(value, login.settings)
                                   : login.settings.Set(name, std::string(value)));
    }
  }
  if (!fields.done()) return Malformed("startup message");
  if ((version & 0xffff) != 0 || !extensions.empty()) {
    Message older(connection.out(), 'v');
    older.Int(int32_t{3} << 16).Int(static_cast<int32_t>(extensions.size()));
    for (const std::string_view name : extensions) older.Text(name);
  }
  if (door != nullptr) LACUNA_TRY(Admit(connection, *door, login.settings.Get("user")));
  Message(connection.out(), 'R').Int(int32_t{0});
  return login;
}

}  // namespace

Result<Passwords> ParsePasswords(std::string_view text) {
  Passwords passwords;
  std::istringstream lines(DecodeTextFile(text));
  size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    if (line.ends_with('\r')) line.pop_back();
    if (line.find_first_not_of(" \t") == std::string::npos || line.starts_with('#')) continue;
    const size_t colon = line.find(':');
    if (colon == 0 || colon >= line.size() - 1 ||
        !passwords.emplace(line.substr(0, colon), line.substr(colon + 1)).second) {
      return Fail(Code::kInvalid, Reason::kBadConfig, "line {} is not USER:PASSWORD for a new user",
                  number);
    }
  }
  return passwords;
}

Result<Login> LogIn(Connection& connection, const Door* door, const Settings& settings) {
  // A client may ask for Kerberos, and then for TLS, before it starts.
  for (int request = 0; request < 3; ++request) {
    LACUNA_ASSIGN(const std::string body, connection.ReadFirst(kLoginBytesMax));
    Reader reader(body);
    const auto code = reader.Int<uint32_t>();
    if (code == kCancelRequest) return Login{.cancel_key = std::string(reader.rest())};
    if (code != kTlsRequest && code != kKerberosRequest)
      return Start(connection, door, code, reader, settings);
    const bool starts_tls = code == kTlsRequest && door != nullptr && !connection.is_encrypted();
    LACUNA_TRY(connection.Send(starts_tls ? "S" : "N"));
    if (starts_tls) LACUNA_TRY(connection.StartTls(door->tls));
  }
  return Malformed("start of a connection");
}

}  // namespace lacuna::postgres
