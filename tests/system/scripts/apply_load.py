#!/usr/bin/env python3
"""Measures `kv apply` on a new local cluster. See docs/performance.md.

Prints one JSON object. Fails if the backup differs from the cluster, or if keys of a transaction are missing.
"""

import argparse
import collections
import json
import random
import threading
import time

from delay_proxy import start_proxy
from local_cluster import add_cluster_options, get_percentile, start_cluster

REGION_COUNT = 1200


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    parser.add_argument("--clients", type=int, default=6)
    parser.add_argument("--concurrency", type=int, default=1000)
    parser.add_argument("--rate", type=float, help="transactions a second for each client; default: as many as it reads")
    parser.add_argument("--round-trip-ms", type=float, help="the delay between the clients and the cluster")
    parser.add_argument("--shared-keys", type=int, default=20, help="each transaction writes one of them")
    parser.add_argument("--random-keys", type=int, default=5, help="other keys in each transaction")
    parser.add_argument("--one-group", action="store_true", help="put the random keys in one region")
    parser.add_argument("--count", type=int, help="transactions per client, instead of --seconds")
    parser.add_argument("--warm-up-seconds", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=20)
    return parser.parse_args()


def create_line(options, sequence):
    keys = [
        f"{0 if options.one_group else random.randrange(REGION_COUNT):04d}/{random.getrandbits(64):x}"
        for _ in range(options.random_keys)
    ]
    shared_index = sequence % options.shared_keys if options.shared_keys else 0
    if options.shared_keys:
        keys.append(f"{shared_index:04d}/shared-account-balance")
    line_id = {"shared_index": shared_index, "start_time": time.time()}
    return json.dumps({"id": line_id, "puts": [{"key": key, "value": "v" * 40} for key in keys]}) + "\n"


def write_lines(options, client, stopped):
    sequence = 0
    try:
        while not stopped.is_set() and sequence != options.count:
            client.stdin.write(create_line(options, sequence))
            sequence += 1
            if options.rate:
                client.stdin.flush()
                time.sleep(random.expovariate(options.rate))
        client.stdin.close()
    except BrokenPipeError:
        pass


def read_outcomes(client, outcomes):
    for line in client.stdout:
        if line.endswith("\n"):
            outcomes.append({**json.loads(line), "end_time": time.time()})


def check_keys(options, cluster, outcomes):
    committed_count = sum(outcome["outcome"] == "committed" for outcome in outcomes)
    random_key_count = cluster.compute_checksum()["key_count"] - options.shared_keys
    if random_key_count % options.random_keys or random_key_count < committed_count * options.random_keys:
        raise RuntimeError(f"{committed_count} transactions committed, but there are {random_key_count} random keys")


def measure_load(options, cluster):
    outcomes, lags, stopped = [], [], threading.Event()
    for client in cluster.clients:
        threading.Thread(target=write_lines, args=(options, client, stopped), daemon=True).start()
        threading.Thread(target=read_outcomes, args=(client, outcomes), daemon=True).start()
    time.sleep(0 if options.count else options.warm_up_seconds)
    start_time, start_cpu_seconds = time.time(), cluster.read_node_cpu_seconds()
    while any(c.poll() is None for c in cluster.clients) and (options.count or time.time() < start_time + options.seconds):
        cluster.sample_lag(lags)
    stopped.set()
    seconds, cpu_seconds = time.time() - start_time, cluster.read_node_cpu_seconds() - start_cpu_seconds
    measured = [outcome for outcome in list(outcomes) if outcome["end_time"] >= start_time]
    cluster.stop_clients()
    check_keys(options, cluster, list(outcomes))
    commits = [outcome for outcome in measured if outcome["outcome"] == "committed"]
    commits_by_key = collections.Counter(commit["id"]["shared_index"] for commit in commits)
    errors = [outcome["error"] for outcome in measured if outcome["outcome"] != "committed"]
    return {
        "seconds": round(seconds, 1),
        "committed": len(commits),
        "failed": len(errors),
        "first_error": errors[0][:120] if errors else None,
        "commits_per_s": round(len(commits) / seconds),
        "slowest_key_per_s": round(min(commits_by_key[i] for i in range(options.shared_keys or 1)) / seconds, 1),
        "commit_p99_s": get_percentile([commit["end_time"] - commit["id"]["start_time"] for commit in commits], 99),
        "node_cpu_ms_per_commit": round(1000 * cpu_seconds / max(1, len(commits)), 2),
        "lag_p99_s": get_percentile(lags, 99),
        "lag_max_s": get_percentile(lags, 100),
    }


def run_benchmark(options):
    with start_cluster(options, [f"{index:04d}" for index in range(1, REGION_COUNT)]) as cluster:
        launcher = []
        if options.round_trip_ms:
            launcher = ["env", "TIDEMARK_JAVA_OPTIONS=" + start_proxy(lambda: options.round_trip_ms / 1000)]
        for _ in range(options.clients):
            cluster.start_client("kv", "apply", "--concurrency", options.concurrency, launcher=launcher)
        return measure_load(options, cluster)


if __name__ == "__main__":
    print(json.dumps(run_benchmark(parse_options())))
