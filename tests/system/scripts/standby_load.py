#!/usr/bin/env python3
"""Measures a standby under `workload ledger`, with two new local clusters. See docs/performance.md.

Prints one JSON object for each step: following, the catch-up after a pause, a switchover, a rewind, and a promotion
after the loss of the source. Fails if a promoted cluster does not have the checksum of its source.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster, get_percentile

CAUGHT_UP_LAG_SECONDS = 3


def read_metric(process: dict[str, Any], name: str) -> float:
    with urllib.request.urlopen(f"http://{process['http_address']}/metrics", timeout=5) as response:
        match = re.search(rf"(?m)^{name}(?:\{{.*\}})? (\S+)", response.read().decode())
    return float(match[1]) if match else 0


def print_figures(**figures: float) -> None:
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)


class Site(LocalCluster):
    def start_servers(self, *arguments: object) -> None:
        self.run_command("cluster", "up", "--directory", self.directory, "--coordinators=1", *arguments)
        self.status = self.run_command("cluster", "status", "--directory", self.directory)
        self.cluster_option = f"--cluster={self.status['config_path']}"
        self.node_pids = [node["pid"] for node in self.list_processes("node")]

    def list_processes(self, role: str) -> list[dict[str, Any]]:
        return [process for process in self.status["processes"] if process["role"] == role]

    def read_standby_lag(self) -> float:
        return read_metric(self.list_processes("coordinator")[0], "tidemark_standby_lag_seconds")

    def read_written_record_count(self) -> float:
        return sum(read_metric(node, "tidemark_standby_written_records_total") for node in self.list_processes("node"))

    def read_checksum(self) -> str:
        return self.run_command("kv", "checksum", self.cluster_option)["checksum"]

    def start_probe(self) -> list[float]:
        """Deletes an absent key every 30 ms until `stop_clients`. The returned list receives each commit's time."""
        self.start_client("kv", "apply", self.cluster_option)
        client, commit_times = self.clients[-1], []

        def send_deletes() -> None:
            with contextlib.suppress(BrokenPipeError):
                while client.poll() is None:
                    print('{"id":"1","deletes":["probe"]}', file=client.stdin, flush=True)
                    if '"committed"' in client.stdout.readline():
                        commit_times.append(time.time())
                    time.sleep(0.03)

        threading.Thread(target=send_deletes, daemon=True).start()
        return commit_times


@contextlib.contextmanager
def start_site(options: argparse.Namespace, directory: Path, *arguments: object) -> Iterator[Site]:
    site = Site(options, directory)
    try:
        site.start_servers(*arguments)
        yield site
    finally:
        site.stop_clients()
        site.run_command("cluster", "down", "--directory", directory)


def measure_following(standby: Site, duration_seconds: int) -> None:
    start_time, lags = time.time(), []
    start_cpu_seconds, start_count = standby.read_node_cpu_seconds(), standby.read_written_record_count()
    while time.time() < start_time + duration_seconds:
        lags.append(standby.read_standby_lag())
        time.sleep(0.2)
    record_count = standby.read_written_record_count() - start_count
    print_figures(records_per_s=record_count / (time.time() - start_time), lag_p50_s=get_percentile(lags, 50),
                  lag_p99_s=get_percentile(lags, 99), lag_max_s=max(lags),
                  node_us_per_record=(standby.read_node_cpu_seconds() - start_cpu_seconds) / record_count * 1e6)


def measure_catch_up(standby: Site, pause_seconds: int) -> None:
    start_cpu_seconds, start_count = standby.read_node_cpu_seconds(), standby.read_written_record_count()
    try:
        for pid in standby.node_pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(pause_seconds)
    finally:
        for pid in standby.node_pids:
            os.kill(pid, signal.SIGCONT)
    start_time = time.time()
    time.sleep(0.5)
    while standby.read_standby_lag() > CAUGHT_UP_LAG_SECONDS:
        time.sleep(0.2)
    elapsed_seconds, record_count = time.time() - start_time, standby.read_written_record_count() - start_count
    print_figures(catch_up_s=elapsed_seconds, rate_ratio=1 + pause_seconds / elapsed_seconds, record_count=record_count,
                  node_us_per_record=(standby.read_node_cpu_seconds() - start_cpu_seconds) / record_count * 1e6)


def check_checksum(site: Site, expected_checksum: str) -> None:
    if (checksum := site.read_checksum()) != expected_checksum:
        raise RuntimeError(f"the promoted cluster has checksum {checksum}, expected {expected_checksum}")


def promote_standby(standby: Site, commit_times: list[float], *arguments: str) -> float:
    """Returns the seconds from the command's start to the first of the probe's `commit_times`."""
    start_time = time.time()
    standby.run_command("standby", "promote", "--yes", standby.cluster_option, *arguments)
    while not commit_times:
        time.sleep(0.1)
    standby.stop_clients()
    return commit_times[0] - start_time


def measure_switchover(source: Site, standby: Site) -> None:
    source_commit_times, standby_commit_times = source.start_probe(), standby.start_probe()
    time.sleep(8)
    elapsed_seconds = promote_standby(standby, standby_commit_times, "--source-cluster", source.status["config_path"])
    source.stop_clients()
    check_checksum(standby, source.read_checksum())
    print_figures(switchover_s=elapsed_seconds, without_writes_s=standby_commit_times[0] - source_commit_times[-1])


def measure_failback(old_source: Site, successor: Site, backup_options: list[str]) -> None:
    successor.run_command("task", "wait", "main", "--until=now", successor.cluster_option)
    start_time = time.time()
    old_source.run_command("standby", "start", *backup_options, "--rewind", "--save-changes",
                           old_source.directory.parent / "saved-changes", old_source.cluster_option)
    old_source.run_command("standby", "wait", "--until=now", old_source.cluster_option)
    print_figures(rewind_s=time.time() - start_time)
    commit_times = old_source.start_probe()
    time.sleep(6)
    expected_checksum = successor.read_checksum()
    cluster_id = re.search(r"cluster_id\s*=\s*.([\w-]+)", Path(successor.status["config_path"]).read_text())[1]
    for process in successor.status["processes"]:
        os.kill(process["pid"], signal.SIGKILL)
    elapsed_seconds = promote_standby(old_source, commit_times, "--lost-cluster", cluster_id)
    check_checksum(old_source, expected_checksum)
    print_figures(promotion_after_loss_s=elapsed_seconds)


def run_benchmark(options: argparse.Namespace, directory: Path) -> None:
    with start_site(options, directory / "source", "--base-port", options.base_port, "--nodes=3",
                    "--regions=300") as source:
        os.environ.update(source.status["environment"])
        with start_site(options, directory / "standby", "--base-port", options.base_port + 200,
                        "--nodes", options.nodes, "--regions", options.regions, "--no-object-store") as standby:
            storage_options = ["--storage", source.status["storage_url"]]
            backup_options = [*storage_options, "--task", "main"]
            source.run_command("task", "start", "main", *storage_options, source.cluster_option)
            source.run_command("task", "wait", "main", "--until=now", source.cluster_option)
            standby.run_command("standby", "start", *backup_options, standby.cluster_option)
            standby.run_command("standby", "wait", "--until=now", standby.cluster_option)
            source.start_client("workload", "ledger", "--json", "--rate", options.rate, "--ramp-up=15s",
                                "--duration=1h", source.cluster_option)
            time.sleep(25)
            measure_following(standby, options.seconds)
            measure_catch_up(standby, options.seconds)
            measure_switchover(source, standby)
            measure_failback(source, standby, backup_options)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", default="bin/tidemark")
    parser.add_argument("--base-port", type=int, default=19500)
    parser.add_argument("--nodes", type=int, default=3, help="of the standby")
    parser.add_argument("--regions", type=int, default=300, help="of the standby")
    parser.add_argument("--rate", type=int, default=10_000, help="writes a second")
    parser.add_argument("--seconds", type=int, default=60, help="duration of the lag samples, and of the pause")
    return parser.parse_args()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="tidemark-standby-") as directory_name:
        run_benchmark(parse_options(), Path(directory_name))
