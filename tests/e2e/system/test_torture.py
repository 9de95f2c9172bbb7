"""A short seeded run of the history checker, and forged records that it must reject."""

import os
import signal
import subprocess
import sys
import time

import pytest

from harness.program import ROOT, wait_until
from support.forged_records import CORRECTED, QUERY, SEED, token
from support.forged_records import story as story
from torture.gauge import gauging
from torture.pair import PAIR
from torture.records import Recorder


@pytest.mark.release_only
def test_a_short_run_under_faults_keeps_every_promise(tmp_path):
    hosts = min(8, max(3, len(os.sched_getaffinity(0))))
    flags = [f"--seed={SEED}", "--seconds=25", f"--hosts={hosts}", "--think=0.05"]
    command = [sys.executable, "-m", "torture", *flags, f"--dir={tmp_path}"]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "faults of hosts" in done.stdout
    assert "publishes spread" in done.stdout
    assert "calls on the pair" in done.stdout
    assert "answers through a view" in done.stdout


@pytest.mark.release_only
def test_a_short_run_with_a_bucket_keeps_every_promise(tmp_path):
    flags = [f"--seed={SEED}", "--seconds=25", "--hosts=3", "--think=0.05", "--bucket"]
    command = [sys.executable, "-m", "torture", *flags, f"--dir={tmp_path}"]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "bucket_fault" in (tmp_path / "records/bucket.jsonl").read_text()


def test_the_gauge_records_a_process_that_gets_no_time(tmp_path):
    recorder = Recorder(tmp_path, "gauge")
    with gauging(tmp_path, "here", tmp_path) as gauge:
        wait_until(lambda: (tmp_path / "gauge").exists() and (tmp_path / "gauge").read_text(), "it")
        gauge.send_signal(signal.SIGSTOP)
        time.sleep(1)
        gauge.send_signal(signal.SIGCONT)
        wait_until(lambda: any(s["time"] - s["began"] > 0.8 for s in recorder.so_far()), "a stall")


def test_refusals_and_losses_with_a_cause_pass(story):
    story.answer(10, 1)
    story.answer(25, 2, fetched=100)
    story.fault("cut", 30, 40)
    story.refusal(31)
    story.answer(32, 2, at=token(2), held_only=True)
    story.fault("empty_disk", 50, 51)
    story.answer(60, 2, release=1, fetched=100)
    story.fault("kill", 70, 80, "origin-0", "origin-1", "origin-2")
    story.refusal(71)
    story.add("stall", 104, machine="here", began=100)
    story.refusal(100)
    assert story.broken_rules() == []


def test_a_killed_worker_says_nothing_of_what_is_held(story):
    story.answer(25, 2)
    story.fault("kill_workers", 30, 40)
    story.refusal(31, "missing", "worker_lost", at=token(2), held_only=True)
    assert story.broken_rules() == []


def test_holes_that_the_budget_made_pass(story):
    story.probe_on_small_budget(15, evicted=4800)
    story.answer(30, 2, at=token(2), probe="p", host="host-1")
    assert story.broken_rules() == []


def test_twins_within_the_target_pass(story):
    story.twins(lambda _, without: 1.1 * without + 0.04)
    assert story.broken_rules() == []


def test_whole_commits_across_tables_pass(story):
    story.commit_together(30)
    story.counts(29, 1, trades=2, quotes=1)
    story.counts(30, 2, quotes=1)
    story.counts(31, 3, trades=3)
    story.counts(32, 4, quotes=2, trades=3)
    assert story.broken_rules() == []


def test_tags_times_and_drops_pass(story):
    story.steward()
    story.ask_aside(25, 2)
    story.ask_aside(25, 1, tag="old")
    story.ask_aside(25, 1, moment_ms=19_999)
    story.ask_aside(25, 2, moment_ms=20_000)
    story.add("drop", 40, table="orders", began=30, applied=31, lifting=39)
    story.ask_aside(35, 2)["reply"] = {"error": "not_found", "reason": "table_dropped"}
    assert story.broken_rules() == []


def test_pins_watches_and_backups_pass(story):
    story.pair()
    story.call_pair(15, "pin", bids=1, asks=1)
    story.call_pair(21, "watch", since=1, bids=2)
    story.call_pair(22, "since", since=1, bids=2)
    story.call_pair(23, "pin", bids=2)
    story.call_pair(24, "read pin", bids=1, asks=1)
    story.add("pair_backup", 25, sent=19, tokens=[token(1, table) for table in PAIR])
    story.fault("empty_disk", 30, 31)
    story.call_pair(40, "read pin", bids=2)["reply"] = {"reason": "no_such_tag"}
    assert story.broken_rules() == []


def test_rows_since_may_fail_only_for_a_rollback_and_an_expiry(story):
    story.since_lacks_a_version("rollback", dropped=True)
    assert story.broken_rules() == []


@pytest.mark.parametrize(("step", "dropped"), [("compact", True), ("rollback", False)])
def test_rows_since_may_not_fail_with_only_one_of_them(story, step, dropped):
    story.since_lacks_a_version(step, dropped)
    assert [rule.split(":")[0] for rule in story.broken_rules()] == ["progress", "1"]


def a_pin_with_half_of_a_commit(story):
    story.pair()
    story.call_pair(15, "pin", bids=1, asks=1)
    story.call_pair(21, "pin", bids=2)
    story.call_pair(22, "read pin", bids=2, asks=1)


def a_pin_that_moved_on_by_itself(story):
    story.pair()
    story.call_pair(15, "pin", bids=1)
    story.call_pair(22, "read pin", bids=2)


def a_pin_that_a_crash_lost(story):
    story.pair()
    story.call_pair(15, "pin", bids=1)
    story.fault("kill", 16, 17)
    story.call_pair(22, "read pin", bids=1)["reply"] = {"reason": "no_such_tag"}


def a_pin_that_went_with_the_database(story):
    story.pair()
    story.call_pair(15, "pin", bids=1)
    story.fault("damage_database", 16, 17)
    story.call_pair(22, "read pin", bids=1)["reply"] = {"reason": "no_such_tag"}


def a_watch_that_goes_back(story):
    story.pair()
    story.call_pair(21, "latest", bids=2)
    story.call_pair(22, "watch", since=2, bids=1)


def a_watch_of_origins_that_went_back(story):
    story.answer(25, 2)
    story.add("rewind", 950, table="trades", lost=2)
    story.add("watch", 960, host="host-0", reply={"version": token(1)})


def old_rows_in_rows_since(story):
    story.pair()
    story.call_pair(22, "since", since=1, bids=2)["reply"]["rows"] = [[[0, 1]]]


def rows_of_the_other_table(story):
    story.pair()
    story.call_pair(22, "latest", bids=2)["reply"]["rows"] = [[[0, 0, 1, 1]]]


def a_backup_with_half_of_a_commit(story):
    story.pair()
    story.add("pair_backup", 25, sent=19, tokens=[token(1, "bids"), token(2, "asks")])


def a_restore_that_lacks_a_version(story):
    story.pair()
    tokens, answers = [token(2, "bids")], {token(1, "bids"): None}
    story.add("pair_restore", 900, saved=tokens, restored=tokens, answers=answers, error="")


def a_tag_that_moved(story):
    story.steward()
    story.ask_aside(25, 2, tag="old")


def a_tagged_version_that_expired(story):
    story.steward()[0]["expired"] = True


def a_commit_dated_before_a_time_that_was_answered(story):
    story.steward()
    story.ask_aside(19, 1, moment_ms=20_000)


def a_deletion_that_left_rows(story):
    story.steward()
    story.ask_aside(25, 2)["reply"]["rows"] = [[1, 0]]


def an_answer_from_a_dropped_table(story):
    story.steward()
    story.add("drop", 40, table="orders", began=30, applied=31, lifting=39)
    story.ask_aside(35, 2)


def a_query_refused_for_its_size(story):
    story.refusal(25, "missing", "over_budget")


def half_of_a_commit_in_one_answer(story):
    story.commit_together(30)
    story.counts(30, 1, trades=3, quotes=1)


def the_other_half_from_before_the_commit(story):
    story.commit_together(30)
    story.counts(30, 1, trades=3)
    story.counts(29.9, 2, took=0.5, quotes=1)


def half_of_a_commit_in_the_logs(story):
    story.commit_together(30, in_logs=["trades"])


def rows_of_another_version(story):
    story.answer(25, 2)["reply"]["rows"] = story.rows(1)


def a_token_that_nobody_published(story):
    story.answer(25, 2)["reply"]["versions"]["trades"] = "trades@2-" + "f" * 64


def another_version_than_was_named(story):
    story.answer(25, 2, at="trades@1")


def an_error_in_place_of_a_refusal(story):
    story.fault("full_disk", 24, 26)
    story.ask(25, {"error": "internal", "reason": "io"})


def damage_after_a_crash(story):
    story.fault("kill", 24, 25)
    found = {"files": 1, "chunks_checked": 4, "damaged_chunks": 1, "database_rebuilt": False}
    story.add("verify", 31, host="host-0", sent=30, reply=found)


def an_older_latest_after_a_restart(story):
    story.answer(19.2, 2)
    story.fault("kill", 19.4, 19.5)
    story.answer(19.6, 1, release=1)


def an_overtaken_query_that_is_released(story):
    story.answer(19.5, 2, release=1)
    story.answer(19, 1, release=2, took=0.8)


def a_quick_query_that_gives_up_after_two_runs(story):
    story.answer(19.1, 1)
    story.answer(19.5, 2)
    story.refusal(19, reason="overtaken", took=1)


def a_late_answer_with_an_early_release_number(story):
    story.answer(21, 2, release=2)
    story.answer(19, 1, release=1, took=9)


def a_forked_history_that_is_accepted(story):
    story.answer(25, 2)
    story.add("rewind", 950, table="trades", lost=2)
    story.answer(960, 2)


def the_latest_while_cut_off(story):
    story.fault("cut", 30, 40)
    story.answer(31, 2)


def a_late_refusal_while_cut_off(story):
    story.fault("cut", 30, 50)
    story.refusal(31, took=10)


def part_of_a_refused_fill(story):
    story.fault("cut", 30, 38)
    story.probe(4, 6)
    story.refusal(30, "missing", "timeout", at=token(2), probe="p")


def part_of_a_fill_after_a_crash(story):
    story.fault("kill", 30, 31)
    story.probe(4, 6)
    story.ask(30, {"broken": "reset"}, at=token(2), probe="p")


def a_head_from_before_a_confirmed_publish(story):
    story.answer(25, 1)


def a_confirmed_publish_that_is_lost(story):
    story.finals["trades"]["log"].pop()


def a_publish_confirmed_with_two_copies(story):
    story.add("copies", 20, id=f"commit {CORRECTED}", copies={"root": 3, "file": 2})


def a_version_that_cannot_be_read(story):
    story.fault("cut", 900, 910, "host-1")
    story.audits[0]["reply"] = {"refused": "missing", "reason": "not_here"}


def two_versions_with_one_number(story):
    story.add("intent", 30, id="x", table="trades", command="publish")
    story.version(31, "trades", 2, "trades@2-" + "f" * 64, "x")


def an_expiry_that_nobody_asked_for(story):
    story.finals["trades"]["log"][0]["expired"] = True


def an_answer_that_leaves_holes(story):
    story.probe(4, 15)
    story.answer(30, 2, at=token(2), probe="p")


def held_chunks_that_are_gone_after_a_crash(story):
    story.answer(25, 2)
    story.fault("kill", 26, 27)
    story.refusal(40, "missing", "fetch_limit", at=token(2), held_only=True)


def held_chunks_that_are_fetched_again(story):
    story.answer(25, 2)
    story.answer(26, 2, fetched=100)


def a_refusal_with_three_origins_to_ask(story):
    story.fault("kill", 20, 40, "origin-0", "origin-1")
    story.refusal(25)


def a_refusal_while_two_origins_are_repaired(story):
    story.add("repair", 40, targets=["origin-0", "origin-3"], began=20)
    story.fault("kill", 25, 26, "origin-4")
    story.refusal(25, "missing", "origins_unreachable")


def a_refusal_long_after_the_fault(story):
    story.fault("cut", 20, 30)
    story.refusal(40)


def a_query_that_hangs_on_after_a_short_fault(story):
    story.fault("clock_jump", 24, 27)
    story.ask(25, {"broken": "TimeoutError"}, took=150)


def a_refusal_because_of_a_lying_peer(story):
    story.fault("lying_peer", 20, 40)
    story.refusal(25, "missing", "bad_reply")


def cold_queries_that_peers_hold_up(story):
    story.records[0]["peerless"] = ["host-1"]
    for sent in range(100, 200, 10):
        story.answer(sent, 2, fetched=1000, took=3, at=token(2))["sql"] += f" AND {sent} > 0"
        plain = story.answer(sent, 2, fetched=1000, at=token(2))
        plain.update(host="host-1", sql=f"{QUERY.sql} AND {sent} > 0")


def a_twin_that_peers_slow_by_a_tenth_of_a_second(story):
    story.twins(lambda _, without: without + 0.1)


def a_twin_that_peers_stall_now_and_then(story):
    story.twins(lambda pair, without: 0.9 if pair % 25 == 0 else without)


def a_lost_worker_that_nobody_killed(story):
    story.answer(25, 2)
    story.refusal(31, "missing", "worker_lost", at=token(2), held_only=True)


def holes_on_a_small_budget_that_evicted_nothing(story):
    story.probe_on_small_budget(15, fetched_ahead=4800)
    story.answer(30, 2, at=token(2), probe="p", host="host-1")


def part_of_a_refused_fill_on_a_follower_that_fetched_nothing(story):
    story.fault("cut", 30, 38, "host-1")
    story.probe_on_small_budget(6, evicted=4800)
    story.refusal(30, "missing", "timeout", at=token(2), probe="p", host="host-1")


def the_unread_half_of_a_lost_commit(story):
    story.answer(25, 2)
    story.add("rewind", 950, table="trades", lost=2)
    story.counts(960, 99, quotes=1)


def a_refusal_just_after_a_hosts_upgrade(story):
    story.fault("upgrade", 28, 29)
    story.refusal(30)
    story.add("upgraded", 100)


def a_node_that_crashes(story):
    story.add("crash", 30, node="origin-1", log="internal error")


@pytest.mark.parametrize(
    ("forge", "rule"),
    [
        (rows_of_another_version, "1, 7: an answer equals"),
        (a_token_that_nobody_published, "1: an answer names"),
        (another_version_than_was_named, "1: an answer names"),
        (an_error_in_place_of_a_refusal, "1: what is not answered"),
        (damage_after_a_crash, "2: every held chunk"),
        (an_older_latest_after_a_restart, "3: the latest is no older"),
        (an_overtaken_query_that_is_released, "3: a later release"),
        (a_late_answer_with_an_early_release_number, "3: the latest is no older"),
        (a_forked_history_that_is_accepted, "3: origins restored"),
        (the_latest_while_cut_off, "4: a host that is cut off"),
        (a_late_refusal_while_cut_off, "4: it refuses as stale"),
        (part_of_a_refused_fill, "5: a refused fill"),
        (part_of_a_fill_after_a_crash, "5: a fill cut short"),
        (a_head_from_before_a_confirmed_publish, "6: a latest query sees"),
        (a_confirmed_publish_that_is_lost, "6: a confirmed commit"),
        (a_publish_confirmed_with_two_copies, "6: a version's root"),
        (a_version_that_cannot_be_read, "6: every live version"),
        (two_versions_with_one_number, "6: a number names one"),
        (an_expiry_that_nobody_asked_for, "publishing: the newest and the kept"),
        (an_answer_that_leaves_holes, "8: an answered query"),
        (held_chunks_that_are_gone_after_a_crash, "4, 8: what was answered"),
        (held_chunks_that_are_fetched_again, "8: held chunks are not fetched"),
        (a_pin_with_half_of_a_commit, "9: a pin or a join"),
        (a_pin_that_moved_on_by_itself, "versions: a pin gives"),
        (a_pin_that_a_crash_lost, "versions: a pin lasts"),
        (a_pin_that_went_with_the_database, "versions: a pin lasts"),
        (a_watch_that_goes_back, "3: `watch`, pins and queries"),
        (a_watch_of_origins_that_went_back, "3: `watch` gives no version"),
        (old_rows_in_rows_since, "versions: `rows_since`"),
        (rows_of_the_other_table, "1: tables that share files"),
        (a_backup_with_half_of_a_commit, "backup: it has the tables"),
        (a_restore_that_lacks_a_version, "backup: a restore"),
        (a_tag_that_moved, "versions: a tag names"),
        (a_tagged_version_that_expired, "versions: a tagged version"),
        (a_commit_dated_before_a_time_that_was_answered, "versions: a time names"),
        (a_deletion_that_left_rows, "1: sorting, deleting"),
        (an_answer_from_a_dropped_table, "versions: a dropped table"),
        (a_quick_query_that_gives_up_after_two_runs, "progress: a query is answered"),
        (a_query_refused_for_its_size, "progress: a query is answered"),
        (half_of_a_commit_in_one_answer, "9: an answer has all"),
        (the_other_half_from_before_the_commit, "9: having shown part"),
        (half_of_a_commit_in_the_logs, "9: a commit across tables"),
        (a_refusal_with_three_origins_to_ask, "progress: a query is answered"),
        (a_refusal_while_two_origins_are_repaired, "progress: a query is answered"),
        (a_refusal_long_after_the_fault, "progress: a query is answered"),
        (a_query_that_hangs_on_after_a_short_fault, "progress: a query is answered"),
        (a_refusal_because_of_a_lying_peer, "progress: a query is answered"),
        (cold_queries_that_peers_hold_up, "10: a query waits"),
        (a_twin_that_peers_slow_by_a_tenth_of_a_second, "10: the same query"),
        (a_twin_that_peers_stall_now_and_then, "10: the same query"),
        (a_lost_worker_that_nobody_killed, "progress: a query is answered"),
        (holes_on_a_small_budget_that_evicted_nothing, "8: an answered query"),
        (part_of_a_refused_fill_on_a_follower_that_fetched_nothing, "5: a refused fill"),
        (the_unread_half_of_a_lost_commit, "9: so is the part"),
        (a_refusal_just_after_a_hosts_upgrade, "upgrade: a query is answered"),
        (a_node_that_crashes, "progress: no node ends"),
    ],
)
def test_a_forged_history_breaks_exactly_its_rule(story, forge, rule):
    forge(story)
    (broken,) = story.broken_rules()
    assert broken.startswith(rule)
