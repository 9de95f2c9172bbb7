"""zone_rules.py STUBDATA OUTPUT: copies DuckDB's ICU data, with the zone rules of pytz in it.

pytz has each zone as a TZif file (RFC 8536). ICU reads all zones from one resource, zoneinfo64.
"""

import calendar
import datetime
import re
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from importlib.resources import files
from pathlib import Path

import pytz  # type: ignore[import-untyped]

RESOURCE = "zoneinfo64"
DAY = 86_400
ZONES = files(pytz) / "zoneinfo"
# Of ICU's own names, this is the one that the engine accepts.
EXTRA_LINKS = {"JST": "Asia/Tokyo"}


def vector(name: str, numbers: Iterable[int]) -> str:
    listed = ", ".join(map(str, numbers))
    return f"{name}:intvector {{ {listed} }}\n" if listed else ""


def seconds(text: str) -> int:
    parts = [abs(int(part)) for part in text.split(":")]
    total = sum(part * unit for part, unit in zip(parts, (3600, 60, 1), strict=False))
    return -total if text.startswith("-") else total


def change(text: str) -> list[int]:
    """A yearly change such as M3.2.0/2, as the first of some weekday from a day of the month."""
    date, _, clock = text.partition("/")
    month, week, weekday = map(int, date.removeprefix("M").split("."))
    time = seconds(clock or "2")
    days_later = 0 if time == DAY else time // DAY
    first = calendar.monthrange(2001, month)[1] - 6 if week == 5 else 7 * week - 6
    weekday = (weekday + days_later) % 7 + 1
    return [month - 1, first + days_later, -weekday, time - days_later * DAY, 0]


def yearly_rule(footer: str) -> tuple[int, list[int]]:
    """The standard offset and ICU's rule, for text such as EST5EDT,M3.2.0,M11.1.0."""
    names, start, end = footer.split(",")
    offsets = [-seconds(text) for text in re.findall(r"-?[\d:]+", re.sub("<.*?>", "X", names))]
    standard = offsets[0]
    other = offsets[1] if len(offsets) > 1 else standard + 3600
    # ICU has no daylight saving that sets the clocks back, as Ireland's does.
    if other < standard:
        standard, other, start, end = other, standard, end, start
    return standard, [*change(start), *change(end), other - standard]


def read_zone(name: str) -> tuple[list[int], list[tuple[int, int]], str]:
    """The times of the changes, the offset and saving before and after each, and the footer."""
    data = (ZONES / name).read_bytes()
    data = data[data.index(b"TZif", 4) :]
    count, kind_count = struct.unpack_from(">2i", data, 32)
    times = list(struct.unpack_from(f">{count}q", data, 44))
    kinds_at = 44 + 9 * count
    kinds = list(struct.iter_unpack(">i?x", data[kinds_at : kinds_at + 6 * kind_count]))
    periods = []
    standard = kinds[0][0]
    for kind in [0, *data[kinds_at - count : kinds_at]]:
        offset, saves = kinds[kind]
        if not saves or offset <= standard:
            standard = offset
        periods.append((standard, offset - standard))
    return times, periods, data.split(b"\n")[-2].decode()


def zone_table(name: str, rules: dict[str, list[int]]) -> str:
    times, periods, footer = read_zone(name)
    kinds = list(dict.fromkeys(periods))

    def halves(chosen: Iterable[int]) -> list[int]:
        return [half for time in chosen for half in struct.unpack(">2i", struct.pack(">q", time))]

    text = vector("transPre32", halves(time for time in times if time < -(2**31)))
    text += vector("trans", (time for time in times if -(2**31) <= time < 2**31))
    text += vector("transPost32", halves(time for time in times if time >= 2**31))
    text += vector("typeOffsets", (part for kind in kinds for part in kind))
    if times:
        text += f'typeMap:bin {{ "{bytes(map(kinds.index, periods[1:])).hex()}" }}\n'
    if "," in footer:
        rule = f"Rule{len(rules)}"
        standard, rules[rule] = yearly_rule(footer)
        # pytz lists each year whole, up to the last that it has.
        year = datetime.datetime.fromtimestamp(times[-1], datetime.UTC).year + 1
        text += f'finalRule {{ "{rule}" }} finalRaw:int {{ {standard} }} finalYear:int {{ {year} }}'
    return text


def resource_text() -> str:
    lines = [line.split() for line in (ZONES / "tzdata.zi").read_text().splitlines()]
    targets = {words[1]: words[1] for words in lines if words[0] == "Z"}
    targets |= {words[2]: words[1] for words in lines if words[0] == "L"} | EXTRA_LINKS
    names = sorted(targets)
    rules: dict[str, list[int]] = {}
    zones = []
    for name in names:
        if targets[name] != name:
            zones.append(f":int {{ {names.index(targets[name])} }}")
            continue
        links = [place for place, other in enumerate(names) if targets[other] == name]
        zones.append(f":table {{ {zone_table(name, rules)} {vector('links', links)} }}")
    return f"""{RESOURCE}:table(nofallback) {{
        TZVersion {{ "{pytz.OLSON_VERSION}" }}
        Zones:array {{ {" ".join(zones)} }}
        Names {{ {", ".join(f'"{name}"' for name in names)} }}
        Rules {{ {"".join(vector(name, rule) for name, rule in rules.items())} }}
        Regions:array {{ {", ".join('"001"' for _ in names)} }}
    }}"""


def compile_resource() -> bytes:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, f"{RESOURCE}.txt").write_text(resource_text())
        subprocess.run(["genrb", "--quiet", f"{RESOURCE}.txt"], cwd=folder, check=True)
        return Path(folder, f"{RESOURCE}.res").read_bytes()


def with_resource(package: bytes, resource: bytes) -> bytes:
    """A package has a header, a table of its items' names and places, and then the items."""
    (table,) = struct.unpack_from("<H", package)
    (count,) = struct.unpack_from("<I", package, table)
    name, place = struct.unpack_from("<2I", package, table + 8 * count - 4)
    if not package[table + name :].partition(b"\0")[0].endswith(f"/{RESOURCE}.res".encode()):
        raise ValueError(f"{RESOURCE} is not the last item of the engine's ICU data")
    return package[: table + place] + resource


def main() -> None:
    declaration, _, numbers = Path(sys.argv[1]).read_text().rpartition("{")
    package = bytes(map(int, numbers.partition("}")[0].split(",")))
    renewed = with_resource(package, compile_resource())
    Path(sys.argv[2]).write_text(f"{declaration}{{{','.join(map(str, renewed))}}};\n")


if __name__ == "__main__":
    main()
