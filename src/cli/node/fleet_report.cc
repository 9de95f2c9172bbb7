#include "cli/node/fleet_report.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/text.h"
#include "cli/publisher/output.h"

namespace lacuna::cli {
namespace {

using Row = std::vector<std::string>;

constexpr size_t kTablesInRowMax = 2;

template <typename Range, typename Show>
std::string Joined(Range&& items, std::string_view separator, Show show) {
  std::string text;
  for (const auto& item : items) text.append(text.empty() ? "" : separator).append(show(item));
  return text;
}

std::string OrDash(std::string text) { return text.empty() ? "-" : std::move(text); }

std::string Milliseconds(uint64_t ms) { return FormatDuration(std::chrono::milliseconds(ms)); }

// The one that was read last of each table, the most recent first.
std::vector<const net::VersionRead*> LatestReads(const net::HostSummary& summary) {
  std::vector<const net::VersionRead*> reads;
  for (const net::VersionRead& read : summary.versions | std::views::reverse) {
    if (std::ranges::count(reads, read.table, &net::VersionRead::table) == 0)
      reads.push_back(&read);
  }
  std::ranges::sort(reads, {}, &net::VersionRead::age_s);
  return reads;
}

Row RowOf(const origin::Sighting& host, std::string state, Duration age) {
  if (!host.summary) {
    return {host.name, std::move(state), "-", "-", FormatDuration(age), "-", "-", "-", "-", "-",
            "-"};
  }
  const net::HostSummary& said = *host.summary;
  const auto wait = [&](uint32_t ms) { return said.answered > 0 ? Milliseconds(ms) : "-"; };
  const auto refusal = [](const net::RefusalCount& refused) {
    return std::format("{} {}", refused.count, refused.reason);
  };
  const auto version = [&](const net::VersionRead* read) {
    return std::format("{}@{} {} ago", read->table, read->number,
                       FormatDuration(age + std::chrono::seconds(read->age_s)));
  };
  return {host.name,
          std::move(state),
          OrDash(said.site),
          said.release,
          FormatDuration(age),
          FormatSize(said.disk_bytes) + " of " + FormatSize(said.disk_budget),
          std::to_string(said.answered),
          wait(said.wait_p50_ms),
          wait(said.wait_p99_ms),
          OrDash(Joined(said.refusals | std::views::take(1), "", refusal)),
          OrDash(Joined(LatestReads(said) | std::views::take(kTablesInRowMax), ", ", version))};
}

// The JSON library alone takes over a second for 40,000 hosts, so it only quotes the text.
std::string Quoted(std::string_view text) {
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
  return std::ranges::all_of(text, is_plain) ? '"' + std::string(text) + '"' : net::ToJson(text);
}

std::string JsonOf(const net::HostSummary& said, int64_t age_s) {
  const auto refusal = [](const net::RefusalCount& refused) {
    return std::format(R"({{"reason":{},"count":{}}})", Quoted(refused.reason), refused.count);
  };
  const auto version = [&](const net::VersionRead* read) {
    return std::format(R"({{"table":{},"number":{},"age_s":{}}})", Quoted(read->table),
                       read->number, age_s + read->age_s);
  };
  return std::format(
      R"("release":{},"site":{},"certificate_expires_s":{},"disk_bytes":{},"disk_budget":{},)"
      R"("disk_free_bytes":{},"answered":{},"missing":{},"stale":{},"wait_p50_ms":{},)"
      R"("wait_p99_ms":{},"delay_p50_ms":{},"refusals":[{}],"versions":[{}])",
      Quoted(said.release), Quoted(said.site), said.certificate_expires_s, said.disk_bytes,
      said.disk_budget, said.disk_free_bytes, said.answered, said.missing, said.stale,
      said.wait_p50_ms, said.wait_p99_ms, said.delay_p50_ms, Joined(said.refusals, ",", refusal),
      Joined(LatestReads(said), ",", version));
}

}  // namespace

std::string HostsTable(const std::vector<origin::SightingPtr>& hosts,
                       const origin::Examination& examination) {
  std::vector<Row> rows = {{"host", "state", "site", "release", "heard", "disk", "answered", "p50",
                            "p99", "refused", "latest read"}};
  std::map<std::string_view, uint64_t> counts;
  for (const origin::SightingPtr& host : hosts) {
    const std::vector<std::string_view> symptoms = examination.SymptomsOf(*host);
    for (const std::string_view symptom : symptoms) ++counts[symptom];
    rows.push_back(RowOf(*host, symptoms.empty() ? "ok" : Joined(symptoms, ",", std::identity()),
                         examination.now - host->heard));
  }
  std::string total = Count(hosts.size(), "host");
  for (const auto& [symptom, count] : counts)
    total += std::format(", {} {}", WithCommas(count), symptom);
  return LayOut(std::move(rows), "llllrrrrrll") + "\n\n" + total + ".";
}

std::string HostsJson(const std::vector<origin::SightingPtr>& hosts,
                      const origin::Examination& examination) {
  const auto json_of = [&](const origin::SightingPtr& host) {
    const int64_t age_s = (examination.now - host->heard) / std::chrono::seconds(1);
    return std::format(R"({{"name":{},"states":[{}],"heard_age_s":{},{}}})", Quoted(host->name),
                       Joined(examination.SymptomsOf(*host), ",", Quoted), age_s,
                       host->summary ? JsonOf(*host->summary, age_s) : R"("release":null)");
  };
  return "{\"hosts\":[\n" + Joined(hosts, ",\n", json_of) + "\n]}";
}

std::string PublishesTable(const origin::PublishList& list) {
  const auto wait = [](std::optional<uint32_t> ms) { return ms ? Milliseconds(*ms) : "refused"; };
  std::vector<Row> rows = {
      {"version", "time", "operation", "took", "site", "hosts", "refused", "p50", "p99"}};
  for (const auto& [publish, sites] : list.publishes) {
    Row start = {std::format("{}@{}", publish.table, publish.number),
                 FormatWallMicros(publish.time_ms * 1000), publish.operation,
                 publish.took_ms ? Milliseconds(*publish.took_ms) : "-"};
    if (sites.empty()) rows.push_back(start);
    for (const origin::SiteWaits& site : sites) {
      Row& row = rows.emplace_back(std::exchange(start, Row(start.size())));
      row.insert(row.end(), {OrDash(site.site), std::to_string(site.hosts),
                             std::to_string(site.refused), wait(site.p50_ms), wait(site.p99_ms)});
    }
  }
  return LayOut(std::move(rows), "lllrlrrrr");
}

}  // namespace lacuna::cli
