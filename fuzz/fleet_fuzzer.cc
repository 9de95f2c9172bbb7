// A host's summary, from its heartbeat through one origin to another.
#include "base/bytes.h"
#include "base/text.h"
#include "fuzzer.h"
#include "origin/fleet/fleet.h"
#include "origin/fleet/symptoms.h"

void lacuna::Fuzz(std::string_view input) {
  const Deadline now = Clock::now();
  origin::Fleet first("first:1");
  first.NotePublish({.table = "ticks", .number = 1});
  first.Hear({net::Role::kHost, "desk", {"*"}}, Base64Encode(input));

  // What one origin has taken must not make another refuse all its news.
  origin::Fleet second("second:1");
  second.Merge(origin::DecodeNews(EncodeNews(first.NewsAfter({}), now), now).value());
  const origin::SightingPtr host = second.Hosts().at(0);
  LACUNA_CHECK(host->summary == first.Hosts().at(0)->summary);
  if (host->summary) LACUNA_CHECK(Printable(host->summary->site) == host->summary->site);

  if (const auto news = origin::DecodeNews(input, now); news.ok()) second.Merge(*news);
  for (const origin::SightingPtr& each : second.Hosts()) {
    std::ignore = origin::Examination{{0, 2, 0}}.SymptomsOf(*each);
  }
  LACUNA_CHECK(net::FromJson<origin::PublishList>(net::ToJson(second.Publishes())).ok());
}
