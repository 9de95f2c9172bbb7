"""Sums a table on one Dask worker for each host: python dask_study.py CONFIG...

It runs in .conda-dask. The first host only splits.
"""

import json
import sys

from distributed import Client, LocalCluster, get_worker

import lacuna

CONFIGS = sys.argv[2:]


def study(part, configs):
    result = part.on(lacuna.connect(configs[get_worker().name])).sql()
    return sum(result.to_arrow()["noise"].to_pylist()), result.stats["bytes_fetched"]


if __name__ == "__main__":
    options = {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0", "threads_per_worker": 1}
    with LocalCluster(n_workers=len(CONFIGS), **options) as workers, Client(workers) as client:
        addresses = {str(name): one.worker_address for name, one in workers.workers.items()}
        for _ in range(2):
            parts = lacuna.connect(sys.argv[1]).snapshot("t").split("t", 6, by="ts")
            tasks = [
                client.submit(
                    study, part, CONFIGS, workers=addresses[part.place(addresses)], pure=False
                )
                for part in parts
            ]
            print(json.dumps(client.gather(tasks)))
