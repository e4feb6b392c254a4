#!/usr/bin/env python3
"""Measures `kv apply` on a new local cluster with a backup task. See journal/hot-keys.md.

Every client process is fed as fast as it reads. Prints one JSON object.
"""

import argparse
import collections
import json
import os
import random
import subprocess
import tempfile
import threading
import time
from pathlib import Path

REGION_COUNT = 1200


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", default="bin/tidemark")
    parser.add_argument("--base-port", type=int, default=14600)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--clients", type=int, default=6)
    parser.add_argument("--concurrency", type=int, default=1000)
    parser.add_argument("--shared-keys", type=int, default=20, help="each transaction writes one of them")
    parser.add_argument("--random-keys", type=int, default=5, help="other keys in each transaction")
    parser.add_argument("--one-group", action="store_true", help="put the random keys in one region")
    parser.add_argument("--count", type=int, help="transactions per client, instead of --seconds")
    parser.add_argument("--warm-up-seconds", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("cluster_options", nargs="*", help="options for `cluster up`, after --")
    return parser.parse_args()


def run_command(options, *arguments):
    command = [options.executable, *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def create_line(options, sequence):
    keys = [
        f"{0 if options.one_group else random.randrange(REGION_COUNT):04d}/{random.getrandbits(48):x}"
        for _ in range(options.random_keys)
    ]
    shared_index = sequence % options.shared_keys if options.shared_keys else 0
    if options.shared_keys:
        keys.append(f"{shared_index:04d}/shared-account-balance")
    return json.dumps({"id": shared_index, "puts": [{"key": key, "value": "v" * 40} for key in keys]}) + "\n"


def write_lines(options, client, stopped):
    sequence = 0
    try:
        while not stopped.is_set() and sequence != options.count:
            client.stdin.write(create_line(options, sequence))
            sequence += 1
        client.stdin.close()
    except BrokenPipeError:
        pass


def read_outcomes(client, outcomes):
    for line in client.stdout:
        if line.endswith("\n"):
            outcomes.append((time.time(), json.loads(line)))


def read_cpu_seconds(pids):
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def read_lag_seconds(checkpoint_path):
    return time.time() - (int(json.loads(checkpoint_path.read_text())["checkpoint_ts"] or 0) >> 18) / 1000


def measure_load(options, clients, node_pids, checkpoint_path):
    outcomes, lags, stopped = [], [], threading.Event()
    for client in clients:
        threading.Thread(target=write_lines, args=(options, client, stopped), daemon=True).start()
        threading.Thread(target=read_outcomes, args=(client, outcomes), daemon=True).start()
    time.sleep(0 if options.count else options.warm_up_seconds)
    start_time, start_cpu_seconds = time.time(), read_cpu_seconds(node_pids)
    while any(c.poll() is None for c in clients) and (options.count or time.time() < start_time + options.seconds):
        time.sleep(0.1)
        lags.append(read_lag_seconds(checkpoint_path))
    stopped.set()
    seconds, cpu_seconds = time.time() - start_time, read_cpu_seconds(node_pids) - start_cpu_seconds
    measured = [outcome for end_time, outcome in list(outcomes) if end_time >= start_time]
    commits_by_key = collections.Counter(o["id"] for o in measured if o["outcome"] == "committed")
    errors = [outcome["error"] for outcome in measured if outcome["outcome"] != "committed"]
    lags.sort()
    return {
        "seconds": round(seconds, 1),
        "committed": commits_by_key.total(),
        "failed": len(errors),
        "first_error": errors[0][:120] if errors else None,
        "commits_per_s": round(commits_by_key.total() / seconds),
        "slowest_key_per_s": round(min(commits_by_key[i] for i in range(options.shared_keys or 1)) / seconds, 1),
        "node_cpu_ms_per_commit": round(1000 * cpu_seconds / max(1, commits_by_key.total()), 2),
        "lag_p99_s": round(lags[len(lags) * 99 // 100], 2),
        "lag_max_s": round(lags[-1], 2),
    }


def run_benchmark(options, directory):
    split_path, cluster_directory = directory / "split-keys", directory / "cluster"
    split_path.write_text("".join(f"{index:04d}".encode().hex() + "\n" for index in range(1, REGION_COUNT)))
    os.environ["TIDEMARK_CLUSTER"] = str(cluster_directory / "cluster.toml")
    clients = []
    try:
        run_command(options, "cluster", "up", "--directory", cluster_directory, "--no-object-store",
                    "--nodes", options.nodes, "--split-keys", split_path, "--base-port", options.base_port,
                    "--compactors=0", "--coordinators=1", "--metadata-servers=1", "--placement-servers=1",
                    *options.cluster_options)
        (directory / "backup").mkdir()
        task = run_command(options, "task", "start", "main", "--storage", (directory / "backup").as_uri())
        checkpoint_path = directory / "backup" / "main" / task["incarnation"] / "checkpoint.json"
        while not checkpoint_path.exists() or read_lag_seconds(checkpoint_path) > 3:
            time.sleep(0.2)
        processes = run_command(options, "cluster", "status", "--directory", cluster_directory)["processes"]
        for _ in range(options.clients):
            command = [options.executable, "kv", "apply", "--concurrency", str(options.concurrency)]
            clients.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        return measure_load(options, clients, [p["pid"] for p in processes if p["role"] == "node"], checkpoint_path)
    finally:
        for client in clients:
            client.kill()
        run_command(options, "cluster", "down", "--directory", cluster_directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="tidemark-apply-load-") as work_directory:
        print(json.dumps(run_benchmark(parse_options(), Path(work_directory))))
