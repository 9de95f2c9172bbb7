"""Help, usage errors and the config file."""

import os
import re
import shlex
import subprocess

import pytest

from harness.program import LACUNA, run
from support.publishing import names, write


def help_pages(*command):
    """Of each command that is not a group."""
    page = run(*command, "--help").stdout
    children = re.findall(r"^  ([a-z][\w-]*)", page.partition("SUBCOMMANDS:")[2], re.M)
    if not children:
        yield command, page
    for child in children:
        yield from help_pages(*command, child)


def test_every_command_has_examples_that_use_its_own_flags():
    pages = dict(help_pages())
    assert {("query",), ("cluster", "up"), ("cert", "issue")} <= pages.keys()
    for command, page in pages.items():
        options, _, examples = page.partition("Examples:")
        start = f"lacuna {' '.join(command)}"
        lines = [line[line.index(start) :] for line in examples.splitlines() if start in line]
        assert lines, command
        words = (word for line in lines for word in shlex.split(line.split(" | lacuna")[0]))
        flags = {word.split("=")[0] for word in words if word.startswith("--")}
        assert flags <= set(re.findall(r"--[\w-]+", options)), command


@pytest.mark.parametrize(
    ("arguments", "meant"),
    [
        (["qeury"], "query"),
        (["cluster", "staus"], "status"),
        (["query", "SELECT 1", "--fromat=csv"], "--format"),
    ],
)
def test_a_mistyped_command_or_flag_names_the_nearest(arguments, meant):
    done = run(*arguments, check=False)
    assert done.returncode == 2 and f"did you mean '{meant}'?" in done.stderr


def test_no_command_takes_an_empty_value_for_the_default():
    tried = 0
    for command, page in help_pages():
        usage, _, rest = page.partition("OPTIONS:")
        required = re.findall(r"^  [A-Z_]+ .*REQUIRED", usage, re.M)
        given = [f"{flag}=host" for flag in re.findall(r"^ +(--[\w-]+) .*REQUIRED", rest, re.M)]
        if "--config FILE" not in rest:
            continue
        # Were the empty value taken, this config would stop the command before it did anything.
        start = [*command, *["x"] * len(required), *given, "--config=/no/such/file"]
        for flag in re.findall(r"^ +(--[\w-]+) (?:TEXT|PATH|VERSION|SQL)\b", rest, re.M):
            done = run(*start, flag, "", check=False)
            assert done.returncode == 2, (command, flag, done.stderr)
            tried += 1
    assert tried > 100


@pytest.mark.parametrize(
    "words",
    [
        ["export", "t", "out", "--at", ""],
        ["export", "t", "out", "--where="],
        ["export", "t", ""],
        ["files", "t", "--prefix", ""],
        ["tables", "--config", ""],
        ["query", "FROM t", "--at", ""],
        ["evict", ""],
    ],
)
def test_an_empty_value_is_named(words, tmp_path):
    done = run(*words, check=False, cwd=tmp_path)
    assert done.returncode == 2 and "must not be empty" in done.stderr


def test_a_mistyped_table_or_column_names_the_nearest(cluster, tmp_path):
    cluster.publish("ticks", write(tmp_path / "a.parquet", price=[1], size=[2]))
    for node, arguments, meant in [
        (cluster.host, ["query", "FROM tiks"], "'ticks'"),
        (cluster.host, ["query", "FROM ticks", "--at=tiks@1"], "'ticks'"),
        (cluster.host, ["query", "SELECT prise FROM ticks"], '"price"'),
        (cluster, ["log", "tiks"], "'ticks'"),
        (cluster, ["files", "ticks", "--where=prise > 1"], '"price"'),
        (cluster, ["publish", "ticks", "--drop-column=prise"], "'price'"),
    ]:
        done = node.run(*arguments, check=False)
        assert done.returncode == 1 and meant in done.stderr


@pytest.mark.parametrize("command", ["status", "host"])
@pytest.mark.parametrize(
    ("line", "message"),
    [
        ('disk_bugdet = "1G"', "unknown key 'disk_bugdet'; did you mean 'disk_budget'?"),
        ('disk-budget = "1G"', "unknown key 'disk-budget'; did you mean 'disk_budget'?"),
        ('sokcet = "s"', "unknown key 'sokcet'; did you mean 'socket'?"),
        ("colour_scheme = 1", "unknown key 'colour_scheme'"),
        ("[host]", "'host' starts a section"),
        ("disk_budget = 500G", 'as in disk_budget = "500G"'),
        ('socket = ""', "must not be empty"),
    ],
)
def test_a_bad_config_line_is_named(tmp_path, command, line, message):
    config = tmp_path / "config.toml"
    config.write_text(f'data = "data"\n{line}\n')
    done = run(command, config=config, check=False)
    assert done.returncode == 1 and f"{config}: line 2: " in done.stderr and message in done.stderr


def test_a_config_may_be_a_pipe_but_not_a_folder_or_endless(tmp_path):
    piped = run("status", config="/dev/stdin", input=f'socket = "{tmp_path}/x.sock"', check=False)
    assert "x.sock" in piped.stderr
    assert "Is a directory" in run("status", config=tmp_path, check=False).stderr
    assert "has more than" in run("status", config="/dev/zero", check=False).stderr


def test_a_missing_setting_names_the_file_that_was_read(tmp_path):
    config = tmp_path / ".config/lacuna/config.toml"
    config.parent.mkdir(parents=True)
    config.write_text('origins = ["127.0.0.1:7700"]\n')
    environment = os.environ | {"HOME": str(tmp_path), "LACUNA_CONFIG": ""}
    assert f"{config}: 'socket' is not set" in run("status", env=environment, check=False).stderr


@pytest.mark.parametrize(
    ("words", "shown"),
    [("", "publish"), ("help", "publish"), ("cert", "revoke"), ("query SELECT 1", "in quotes")],
)
def test_wrong_usage_says_what_would_do(words, shown):
    done = run(*words.split(), check=False)
    assert done.returncode == 2 and shown in done.stderr


def test_a_flag_beats_the_named_file_which_beats_the_default_one(tmp_path):
    def socket_tried(*flags, **variables):
        environment = os.environ | {"HOME": str(tmp_path), "LACUNA_CONFIG": ""} | variables
        errors = run("status", *flags, env=environment, check=False, cwd=tmp_path).stderr
        return re.search(r"(\w+)\.sock", errors)[1]

    (tmp_path / ".config/lacuna").mkdir(parents=True)
    for name, path in [("home", ".config/lacuna/config.toml"), ("named", "a"), ("given", "b")]:
        (tmp_path / path).write_text(f'\ufeffsocket = "{name}.sock"\r\n')
    assert socket_tried() == "home"
    assert socket_tried(LACUNA_CONFIG="a") == "named"
    assert socket_tried("--config=b", LACUNA_CONFIG="a") == "given"
    assert socket_tried("--config=b", "--socket=flag.sock") == "flag"


@pytest.mark.parametrize(
    ("encoding", "end"), [("utf-8-sig", "\r\n"), ("utf-16", "\r\n"), ("utf-8", "\r")]
)
def test_a_remove_list_is_read_however_it_was_saved(shared_cluster, tmp_path, encoding, end):
    table = encoding.replace("-", "_")
    files = [write(tmp_path / name, x=[name]) for name in ("é 1.parquet", "b.parquet", "c.parquet")]
    shared_cluster.publish(table, *files)
    listed = tmp_path / "old.txt"
    listed.write_bytes(end.join(["é 1.parquet", " ", "b.parquet \t", ""]).encode(encoding))
    shared_cluster.publish(table, "--remove-list", listed)
    assert names(shared_cluster, table) == ["c.parquet"]


def test_a_remove_list_takes_no_other_file_for_a_name_that_ends_in_a_blank(cluster, tmp_path):
    files = [write(tmp_path / name, x=[name]) for name in ("a.parquet", "a.parquet ")]
    cluster.publish("t", *files)
    (tmp_path / "old.txt").write_text("a.parquet \n")
    done = cluster.run("publish", "t", "--remove-list", tmp_path / "old.txt", check=False)
    assert done.returncode == 1 and "give the name to --remove" in done.stderr
    cluster.publish("t", "--remove", "a.parquet ")
    assert names(cluster, "t") == ["a.parquet"]


@pytest.mark.release_only
def test_the_thin_client_loads_neither_the_engine_nor_arrow():
    libraries = subprocess.check_output(["ldd", LACUNA], text=True)
    assert "libc.so" in libraries
    assert not re.search("libduckdb|libarrow", libraries)
