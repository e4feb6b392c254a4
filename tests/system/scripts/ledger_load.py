#!/usr/bin/env python3
"""Measures `workload ledger` on a new local cluster, with clients on cores of their own. See docs/performance.md.

Prints one JSON object. Fails unless the cluster and the backup have the state of the clients' histories.
"""

import argparse
import json
import time

from local_cluster import add_cluster_options, get_percentile, start_cluster

REGION_COUNT = 1200


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--client-cores", required=True, help="a list for taskset; the cluster has the cores of this script")
    parser.add_argument("--rate", type=int, required=True, help="writes a second of all clients together")
    parser.add_argument("--ramp-up-seconds", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--burst-seconds", type=int)
    parser.add_argument("--shared-keys", type=int, default=0)
    return parser.parse_args()


def start_clients(options, cluster):
    history_paths = [cluster.directory / f"{index}.history" for index in range(options.clients)]
    for seed, history_path in enumerate(history_paths):
        cluster.start_client(
            "workload", "ledger", "--json", "--history", history_path, "--seed", seed,
            "--processes", options.clients, "--rate", options.rate // options.clients,
            "--ramp-up", f"{options.ramp_up_seconds}s", "--duration", f"{options.seconds}s",
            "--shared-keys", options.shared_keys,
            *([f"--burst={options.burst_seconds}s"] if options.burst_seconds else []),
            launcher=["taskset", "--cpu-list", options.client_cores])
    return history_paths


def measure_load(options, cluster):
    history_paths, lags = start_clients(options, cluster), []
    time.sleep(options.ramp_up_seconds)
    end_time, start_cpu_seconds = time.time() + options.seconds, cluster.read_node_cpu_seconds()
    while time.time() < end_time:
        cluster.sample_lag(lags)
    cpu_seconds = cluster.read_node_cpu_seconds() - start_cpu_seconds
    results = [json.load(client.stdout) for client in cluster.clients]
    state = cluster.compute_checksum()
    cluster.run_command("workload", "checksum", "--at", state["read_ts"], "--compare", state["checksum"],
                        *[f"--history={path}" for path in history_paths])
    summed_fields = ["offered_writes_per_second", "committed_writes_per_second", "commits_per_shared_key_per_second",
                     "committed_count", "retry_count", "aborted_count", "dropped_count"]
    latency_fields = ["commit_latency_p50_seconds", "commit_latency_p99_seconds"]
    return {
        **{field: round(sum(result[field] for result in results), 1) for field in summed_fields},
        **{field: round(max(result[field] for result in results), 3) for field in latency_fields},
        "node_cores": round(cpu_seconds / options.seconds, 2),
        "lag_p99_s": get_percentile(lags, 99),
        "lag_max_s": get_percentile(lags, 100),
    }


def run_benchmark(options):
    split_keys = [f"a/{(index << 32) // REGION_COUNT:08x}" for index in range(1, REGION_COUNT)]
    with start_cluster(options, split_keys) as cluster:
        return measure_load(options, cluster)


if __name__ == "__main__":
    print(json.dumps(run_benchmark(parse_options())))
