from support.manual import examples, run_script
from support.publishing import heads


def test_the_late_retry_in_the_manual_drops_no_new_table(shared_cluster, tmp_path):
    script = examples("docs/retries.md", "sh")
    run_script(script, tmp_path, LACUNA_CONFIG=str(shared_cluster.publisher_config))
    assert heads(shared_cluster)["nightly_load"].startswith("nightly_load@2-")
