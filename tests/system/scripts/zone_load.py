#!/usr/bin/env python3
"""Offers an open-loop load to `kv apply` clients on a local cluster with the delays of a large one.

Optionally pauses a third of the nodes, as in the loss of a zone. Needs JAVA_HOME. Prints one JSON object. Fails if the backup differs
from the cluster, or if a key does not have the value of its last commit. See docs/performance.md.
"""

import argparse
import collections
import json
import os
import random
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from delay_proxy import start_proxy
from local_cluster import LocalCluster, add_cluster_options, get_percentile, start_cluster

REGION_COUNT = 600
ZONE_COUNT = 3

Outcome = dict[str, Any]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    parser.add_argument("--clients", type=int, default=36)
    parser.add_argument("--concurrency", type=int, default=6)
    parser.add_argument("--rate", type=float, default=100, help="transactions a second, of all clients together")
    parser.add_argument("--hot-keys", type=int, default=4)
    parser.add_argument("--hot-rate", type=float, default=14, help="transactions a second for each hot key")
    parser.add_argument("--private-keys", action="store_true", help="each hot key has only one client")
    parser.add_argument("--node-round-trip-ms", type=float, default=25, help="determines the time of a Raft round")
    parser.add_argument("--client-round-trip-ms", type=float, default=10)
    parser.add_argument("--churn-per-minute", type=int, default=0)
    parser.add_argument("--lose-zone", action="store_true", help="measure from 10 s after the loss")
    parser.add_argument("--outage-delay-ms", type=float, default=0, help="added to the nodes' round trip at the loss")
    parser.add_argument("--warm-up-seconds", type=int, default=25)
    parser.add_argument("--seconds", type=int, default=20)
    return parser.parse_args()


def offer_lines(options: argparse.Namespace, driver: subprocess.Popen, arrivals: list[float],
                stopped: threading.Event) -> None:
    """Raises the rate evenly during the first half of the warm-up."""
    start_time = arrival_time = time.time()
    while not stopped.is_set():
        arrival_time += random.expovariate(options.rate)
        time.sleep(max(0.0, arrival_time - time.time()))
        if random.random() > 2 * (arrival_time - start_time) / options.warm_up_seconds:
            continue
        keys = [f"{random.randrange(REGION_COUNT):04d}/{random.getrandbits(64):x}" for _ in range(6)]
        client_index, hot_key = random.randrange(options.clients), None
        if random.random() < options.hot_keys * options.hot_rate / options.rate:
            hot_index = random.randrange(options.hot_keys)
            hot_key = keys[0] = f"{hot_index:04d}/merchant-account-balance"
            client_index = hot_index % options.clients if options.private_keys else client_index
        line_id = {"hot_key": hot_key, "start_time": arrival_time}
        arrivals.append(arrival_time)
        line = {"id": line_id, "puts": [{"key": key, "value": repr(arrival_time)} for key in keys]}
        print(client_index, json.dumps(line), file=driver.stdin, flush=True)
    driver.stdin.close()


def read_outcomes(driver: subprocess.Popen, outcomes: list[Outcome]) -> None:
    for line in driver.stdout:
        outcomes.append({**json.loads(line), "end_time": time.time()})


def check_state(cluster: LocalCluster, commits: list[Outcome], key_count: int) -> None:
    """Checks the number of keys, and that each hot key has the value of the commit with the highest timestamp."""
    commits_by_key = collections.defaultdict(dict)
    for commit in commits:
        if hot_key := commit["id"]["hot_key"]:
            if commits_by_key[hot_key].setdefault(int(commit["commit_ts"]), commit) is not commit:
                raise RuntimeError(f"key {hot_key} has two commits at {commit['commit_ts']}")
    for key, commits_by_ts in commits_by_key.items():
        expected = repr(commits_by_ts[max(commits_by_ts)]["id"]["start_time"])
        if (actual := cluster.run_command("kv", "get", key)["value"]) != expected:
            raise RuntimeError(f"key {key} has the value {actual}; expected {expected}")
    expected_count = len(commits_by_key) + sum(5 if commit["id"]["hot_key"] else 6 for commit in commits)
    if key_count != expected_count:
        raise RuntimeError(f"the cluster has {key_count} keys; expected {expected_count}")


def signal_zone(cluster: LocalCluster, signal_number: int) -> None:
    for pid in cluster.node_pids[ZONE_COUNT - 1::ZONE_COUNT]:
        os.kill(pid, signal_number)


def summarize_commits(commits: list[Outcome], offered_count: int, seconds: float) -> dict[str, Any]:
    hot_counts = collections.Counter(commit["id"]["hot_key"] for commit in commits if commit["id"]["hot_key"])
    latencies = [commit["end_time"] - commit["id"]["start_time"] for commit in commits]
    other_latencies = [latency for latency, commit in zip(latencies, commits) if not commit["id"]["hot_key"]]
    return {
        "committed_percent": round(100 * len(commits) / offered_count, 1),
        "slowest_key_per_s": round(min(hot_counts.values(), default=0) / seconds, 1),
        "commit_p50_s": get_percentile(latencies, 50),
        "commit_p99_s": get_percentile(latencies, 99),
        "other_p50_s": get_percentile(other_latencies, 50),
        "other_p99_s": get_percentile(other_latencies, 99),
    }


def measure_load(options: argparse.Namespace, cluster: LocalCluster, driver: subprocess.Popen) -> dict[str, Any]:
    outcomes, arrivals, stopped = [], [], threading.Event()
    for index in range(options.clients):
        print(index, "{}", file=driver.stdin, flush=True)
        driver.stdout.readline()
    reader = threading.Thread(target=read_outcomes, args=(driver, outcomes), daemon=True)
    reader.start()
    threading.Thread(target=offer_lines, args=(options, driver, arrivals, stopped), daemon=True).start()
    time.sleep(options.warm_up_seconds)
    try:
        if options.lose_zone:
            signal_zone(cluster, signal.SIGSTOP)
            options.node_round_trip_ms += options.outage_delay_ms
            time.sleep(10)
        start_time = time.time()
        time.sleep(options.seconds)
    finally:
        signal_zone(cluster, signal.SIGCONT)
    stopped.set()
    reader.join()
    commits = [outcome for outcome in outcomes if outcome["outcome"] == "committed"]
    if all(outcome["outcome"] != "unknown" for outcome in outcomes):
        check_state(cluster, commits, cluster.compute_checksum()["key_count"])
    end_time = start_time + options.seconds
    summary = summarize_commits([commit for commit in commits if start_time <= commit["end_time"] < end_time],
                                sum(start_time <= arrival < end_time for arrival in arrivals), options.seconds)
    latencies_by_period = collections.defaultdict(list)
    for commit in commits:
        arrival_time = commit["id"]["start_time"]
        latencies_by_period[(arrival_time - arrivals[0]) // 5].append(commit["end_time"] - arrival_time)
    summary["p50_s_by_5_s"] = [get_percentile(latencies, 50) for _, latencies in sorted(latencies_by_period.items())]
    return {**summary, "outcomes": collections.Counter(outcome["outcome"] for outcome in outcomes)}


def start_driver(options: argparse.Namespace) -> subprocess.Popen:
    root_directory = Path(options.executable).resolve().parent.parent
    command = [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx2g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC",
               "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
               *start_proxy(lambda: options.client_round_trip_ms / 1000).split(),
               "--class-path", f"{root_directory}/lib/*:{root_directory}/tools/cli/target/lib/*",
               Path(__file__).with_name("ManyApplyClients.java"), str(options.clients),
               "kv", "apply", f"--concurrency={options.concurrency}"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def run_benchmark(options: argparse.Namespace) -> dict[str, Any]:
    node_proxy_options = start_proxy(lambda: options.node_round_trip_ms / 1000).split()
    options.cluster_options += [f"--jvm-option=node:{option}" for option in node_proxy_options]
    with start_cluster(options, [f"{index:04d}" for index in range(1, REGION_COUNT)]) as cluster:
        driver = start_driver(options)
        cluster.clients.append(driver)
        if options.churn_per_minute:
            cluster.start_client("workload", "churn", "--per-minute", options.churn_per_minute, "--duration", "1h")
        return measure_load(options, cluster, driver)


if __name__ == "__main__":
    print(json.dumps(run_benchmark(parse_options())))
