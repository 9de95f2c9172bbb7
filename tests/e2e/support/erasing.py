"""For tests that run `erase` beside staged lists or after refused publishes."""


def assert_done_but_for_staged_files(done):
    """The command has printed its token. If it failed, then only by reporting staged files."""
    places = done.stderr.partition("[could_not_tell]:")[2].strip().splitlines()
    reports_staged = done.returncode == 3 and len(places) == 1 and "--discard-staged" in places[0]
    assert done.stdout and (done.returncode == 0 or reports_staged), done.stderr
