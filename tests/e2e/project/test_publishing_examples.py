from support.manual import examples, run_script
from support.publishing import listing


def test_the_examples_in_the_manual_run(cluster, tmp_path):
    script = examples("docs/publishing.md", "sh")
    run_script(script, tmp_path, LACUNA_CONFIG=str(cluster.publisher_config))

    versions = listing(cluster, "log", "ticks")[::-1]
    assert [(version["operation"], version["rows"] // 8000) for version in versions] == [
        ("append", 7),
        ("replace", 7),
        ("append", 11),
        ("compact", 11),
    ]
    assert cluster.host.rows("SELECT count(DISTINCT seq) FROM ticks", at="ticks@4") == [[88000]]
