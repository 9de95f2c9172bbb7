#include <sys/stat.h>

#include <cerrno>
#include <memory>
#include <string>
#include <utility>

#include "cli/client/host_link.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/user_file.h"
#include "postgres/server.h"

namespace lacuna::cli {
namespace {

// Clients find a folder's socket by its port.
constexpr const char* kSocketName = ".s.PGSQL.5432";

struct PostgresArguments {
  HostLink link;
  Path socket_dir;
  std::string listen;
  Path tls_cert;
  Path tls_key;
  Path client_ca;
  Path passwords;
  size_t connections_max = 100;
  // Either choice would silently change some client's answers. Make one when you know which your
  // clients expect. See journal/postgres-dialect.md.
  std::string integer_division = "refuse";
};

Result<postgres::Passwords> LoadPasswords(const PostgresArguments& arguments) {
  LACUNA_ASSIGN(const std::string text, ReadUserFile(arguments.passwords));
  if (struct stat file{};
      ::stat(arguments.passwords.c_str(), &file) == 0 && (file.st_mode & S_IRWXO) != 0) {
    return Fail(Code::kInvalid, Reason::kBadConfig, "anyone can open {}; run chmod 600 on it",
                arguments.passwords.string());
  }
  auto passwords = postgres::ParsePasswords(text);
  if (!passwords.ok()) return WithContext(arguments.passwords.string(), passwords.error());
  return passwords;
}

Result<postgres::Door> LoadDoor(const PostgresArguments& arguments) {
  if (arguments.tls_cert.empty() || arguments.tls_key.empty() ||
      (arguments.passwords.empty() && arguments.client_ca.empty())) {
    return Fail(Code::kInvalid, Reason::kBadConfig,
                "--tcp needs --tls-cert and --tls-key, and either --passwords or --client-ca");
  }
  postgres::Door door;
  LACUNA_ASSIGN(door.tls, postgres::LoadTlsServer(arguments.tls_cert, arguments.tls_key,
                                                  arguments.client_ca));
  if (arguments.passwords.empty()) return door;
  LACUNA_ASSIGN(door.passwords, LoadPasswords(arguments));
  return door;
}

Status RunPostgres(const PostgresArguments& arguments) {
  const std::stop_token stop = StopOnSignal();
  postgres::ServerOptions options{
      .socket = std::filesystem::absolute(arguments.socket_dir) / kSocketName,
      .connections_max = arguments.connections_max};
  LACUNA_TRY(options.settings.Set("lacuna.integer_division", arguments.integer_division));
  if (!arguments.listen.empty()) {
    LACUNA_ASSIGN(options.listen, net::Address::Parse(arguments.listen));
    LACUNA_TRY(LoadDoor(arguments));
    options.load_door = [&arguments] { return LoadDoor(arguments); };
    options.load_passwords = [&arguments] { return LoadPasswords(arguments); };
  }
  if (::mkdir(arguments.socket_dir.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return SystemError(errno, "create", arguments.socket_dir);
  options.call_host = [&arguments](postgres::HostRequest request) {
    return arguments.link.Call(request.call, std::move(request.body),
                               {.on_head = std::move(request.on_head),
                                .on_data = std::move(request.on_data),
                                .stop = request.stop});
  };
  return postgres::Serve(options, stop);
}

}  // namespace

void AddPostgresCommand(CLI::App& app) {
  auto arguments = std::make_shared<PostgresArguments>();
  CLI::App& command = AddCommand(
      app, "postgres", "Serve this machine's host to psql, JDBC and other PostgreSQL clients",
      "lacuna postgres --socket-dir ~/.lacuna-postgres\n"
      "lacuna postgres --socket-dir /run/lacuna --tcp 127.0.0.1:5432 --tls-cert cert.pem --tls-key "
      "key.pem --passwords users",
      [arguments] { return RunPostgres(*arguments); });
  command
      .add_option("--socket-dir", arguments->socket_dir,
                  "Where to put the socket, which only you can open")
      ->type_name("DIR")
      ->required();
  command.add_option("--tcp", arguments->listen, "Also listen here, with TLS")
      ->type_name("HOST:PORT");
  command.add_option("--tls-cert", arguments->tls_cert, "The server's certificate")
      ->type_name("FILE");
  command.add_option("--tls-key", arguments->tls_key, "Its key")->type_name("FILE");
  command.add_option("--passwords", arguments->passwords, "Admit these, one USER:PASSWORD a line")
      ->type_name("FILE");
  command
      .add_option("--client-ca", arguments->client_ca,
                  "Admit clients whose certificate this one signed")
      ->type_name("FILE");
  command.add_option("--max-connections", arguments->connections_max,
                     "Sessions at once (default: 100)");
  command
      .add_option("--integer-division", arguments->integer_division,
                  "What 7 / 2 is: whole for 3, fractional for 3.5 (default: refuse)")
      ->type_name("CHOICE");
  arguments->link.AddSettings(command);
}

}  // namespace lacuna::cli
